package dev.tern.input.waits;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.command.Command;
import dev.tern.confirm.Installs;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.InstalledSpan;
import dev.tern.input.clock.Duties;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import dev.tern.node.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Saves in the log that changes are installed, before anybody is told so. All that one report
 * confirms share a command, which waits for no earlier one. Any thread may call it.
 */
public final class InstallRecorder {
  /** Time for the log to get a new leader, and then for the client to try another member. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(10);

  private static final int MOST_UNDER_WAY = 8;

  /** Fewer are not worth joining: as a rule all switches pass them in a moment. */
  private static final int FEW_SPANS = 4;

  private record Claim(
      List<InstalledSpan> spans, CompletableFuture<Boolean> saved, BooleanSupplier givesUp) {}

  private final Installs installs;
  private final Configuration configuration;
  private final Loop loop;
  private final Function<ChangeScope, CompletableFuture<Boolean>> confirmed;
  private List<Claim> claims = new ArrayList<>();
  private int underWay;
  private boolean saveQueued;
  private long lastFrontier;

  InstallRecorder(
      Installs installs,
      Configuration configuration,
      Loop loop,
      Function<ChangeScope, CompletableFuture<Boolean>> confirmed) {
    this.installs = installs;
    this.configuration = configuration;
    this.loop = loop;
    this.confirmed = confirmed;
  }

  /** Records how far all switches have come, unless another member or a claim soon does. */
  public void addTo(Duties duties) {
    duties.every(
        MILLISECONDS.toNanos(250),
        () -> {
          saveThrough(lastFrontier);
          lastFrontier = frontier();
        });
  }

  /** As {@link #through}, and has the log catch up with the switches for the next call. */
  public long hasten() {
    loop.execute(() -> saveThrough(frontier()));
    return through();
  }

  private void saveThrough(long group) {
    if (logTakesIt()
        && configuration.ready()
        && configuration.installed().through() < group
        && underWay == 0) {
      saveSoon();
    }
  }

  private boolean logTakesIt() {
    return configuration.levels().has(Feature.LOGGED_INSTALLS);
  }

  /** Whoever reads it takes it as proof that no switch holds rules of a lost history. */
  private long frontier() {
    return installs.trustedHistory() == Installs.NO_HISTORY
        ? 0
        : Math.min(installs.installedThrough(), configuration.group());
  }

  /** The group through which every change may be called installed. */
  public long through() {
    long heard = installs.installedThrough();
    return logTakesIt() ? Math.min(heard, configuration.installed().through()) : heard;
  }

  /** Whether anybody can have been told that it is installed, as far as this member has applied. */
  public boolean mayBeCalledInstalled(ChangeScope reach) {
    AwaitedChange change = installs.marked(reach.awaited());
    return !logTakesIt()
        || InstalledSpan.of(change).isEmpty()
        || configuration.installed().covers(change);
  }

  /**
   * Call once the switches have confirmed a change. Gives false if that is not saved in time.
   *
   * @param givesUp is asked after each try that fails
   */
  CompletableFuture<Boolean> record(ChangeScope reach, BooleanSupplier givesUp) {
    return mayBeCalledInstalled(reach) ? completedFuture(true) : claim(reach, givesUp);
  }

  /** The same, even if other records cover the change. */
  public CompletableFuture<Boolean> claim(ChangeScope reach, BooleanSupplier givesUp) {
    if (!logTakesIt()) {
      return completedFuture(true);
    } else if (reach.group() > configuration.group()) {
      return completedFuture(false); // It would vouch for whatever that group comes to hold.
    }
    List<InstalledSpan> spans = InstalledSpan.of(installs.marked(reach.awaited()));
    var saved = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          claims.add(new Claim(spans, saved, givesUp));
          saveSoon();
        });
    return saved.completeOnTimeout(false, PATIENCE_NANOS, NANOSECONDS);
  }

  private void saveSoon() {
    if (!saveQueued && underWay < MOST_UNDER_WAY) {
      saveQueued = true;
      underWay++;
      loop.execute(this::save); // After the other claims of the same report.
    }
  }

  private void save() {
    saveQueued = false;
    List<Claim> batch = claims;
    claims = new ArrayList<>();
    long through = Math.max(frontier(), configuration.installed().through());
    var _ =
        spansOf(batch, through)
            .thenCompose(spans -> submit(new Command.Installed(through, spans), !batch.isEmpty()))
            .thenRun(() -> batch.forEach(claim -> claim.saved.complete(true)))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    goOn();
                  } else {
                    batch.stream()
                        .filter(claim -> claim.givesUp.getAsBoolean())
                        .forEach(claim -> claim.saved.complete(false));
                    claims.addAll(batch);
                    loop.schedule(RETRY_NANOS, this::goOn);
                  }
                },
                loop);
  }

  private CompletableFuture<?> submit(Command record, boolean awaited) {
    return configuration.prepare(record, record.encode(), awaited).apply(0);
  }

  private void goOn() {
    claims.removeIf(claim -> claim.saved.isDone());
    underWay--;
    if (!claims.isEmpty()) {
      saveSoon();
    }
  }

  /** Those that are claimed, and the gaps between a subject's spans that are confirmed too. */
  private CompletableFuture<List<InstalledSpan>> spansOf(List<Claim> batch, long through) {
    List<CompletableFuture<List<InstalledSpan>>> parts = new ArrayList<>();
    batch.stream()
        .flatMap(claim -> claim.spans.stream())
        .filter(span -> span.through() > through)
        .collect(Collectors.groupingBy(InstalledSpan::subject))
        .forEach(
            (subject, claimed) -> {
              parts.add(completedFuture(claimed));
              List<InstalledSpan> all =
                  InstalledSpan.join(configuration.installed().spansOf(subject), claimed);
              for (int i = 1; all.size() > FEW_SPANS && i < all.size(); i++) {
                parts.add(
                    ifConfirmed(
                        new InstalledSpan(
                            subject, all.get(i - 1).through() + 1, all.get(i).from())));
              }
            });
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> parts.stream().flatMap(part -> part.join().stream()).toList());
  }

  private CompletableFuture<List<InstalledSpan>> ifConfirmed(InstalledSpan gap) {
    if (gap.through() > configuration.group()) {
      return completedFuture(List.of()); // Below level 9, the log may have a span to come.
    }
    return confirmed
        .apply(new ChangeScope(gap.through(), gap.tenants(), gap.switches(), gap.from(), true))
        .thenApply(yes -> yes ? List.of(gap) : List.<InstalledSpan>of())
        .exceptionally(_ -> List.of());
  }
}
