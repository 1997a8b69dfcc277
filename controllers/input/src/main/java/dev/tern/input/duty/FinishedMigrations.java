package dev.tern.input.duty;

import static java.util.Objects.requireNonNull;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.SwitchFitness;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.OwnChanges;
import dev.tern.input.waits.InstallWaits;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Tenant;
import dev.tern.node.Json;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Clears each port's {@code migrated_from} once every switch knows where the port is, so that the
 * switch that it left may drop the tenant. The member on duty does so by an ordinary change.
 */
public final class FinishedMigrations implements Consumer<Group> {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** For packets that were still on their way when the last switch learnt of the move. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * After this, late switches are not waited for if the one that the port left is out of reach. It
   * may well be switched off. While it runs, it relays for as long as any sender needs that.
   */
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int MOST_AT_ONCE = 100;

  /**
   * A port as it was after a group.
   *
   * @param due null until its migration may end
   */
  private record Moved(Port port, long group, long since, @Nullable Due due) {
    Moved(Port port, long group, long since) {
      this(port, group, since, null);
    }
  }

  /**
   * @param staying the sources that go on relaying
   */
  private record Due(long from, List<Port.Binding> staying) {}

  private final LongSupplier clockNanos;
  private final NavigableMap<Integer, Moved> byKey = new ConcurrentSkipListMap<>();

  private volatile boolean complete;
  private long lastGroup = -1;

  /** Reviews go round, so that ports which wait for a dead switch keep no others waiting. */
  private int lastReviewed = Integer.MIN_VALUE;

  private final Attempts attempts = new Attempts("the ending of migrations");

  public FinishedMigrations(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Called on the apply thread. A gap means that a snapshot was loaded. */
  @Override
  public void accept(Group group) {
    long number = group.position().group();
    if (number != lastGroup + 1) {
      complete = false;
    }
    lastGroup = number;
    for (ConfigRecord record : group.records()) {
      if (record instanceof ConfigRecord.Put(Port port) && port.migratedFrom() != null) {
        byKey.put(port.key(), new Moved(port, number, clockNanos.getAsLong()));
      } else if (record.kind() == Kind.PORT && !byKey.isEmpty()) {
        byKey.remove(record.key());
      }
    }
  }

  public void addTo(
      Duties duties, Configuration configuration, InstallWaits waits, Executor worker) {
    var changes = new OwnChanges(configuration::submit, clockNanos);
    duties.every(PERIOD_NANOS, () -> review(configuration, waits, changes, worker, duties.loop()));
  }

  /** A full review that has got somewhere is followed by the next at once. */
  private void review(
      Configuration configuration,
      InstallWaits waits,
      OwnChanges changes,
      Executor worker,
      Executor loop) {
    if (!attempts.idle()) {
      return;
    }
    if (!complete) {
      complete = true;
      attempts.add(CompletableFuture.runAsync(() -> findAll(configuration.current()), worker));
      return;
    }
    List<Moved> some = nextInTurn();
    if (!some.isEmpty()) {
      CompletableFuture<?> attempt =
          waits
              .health()
              .ifOnDuty(
                  () ->
                      lostSwitches(some, waits)
                          .thenCompose(
                              lost ->
                                  CompletableFuture.allOf(
                                      some.stream()
                                          .map(
                                              moved ->
                                                  review(
                                                      moved,
                                                      lost,
                                                      configuration,
                                                      waits,
                                                      changes,
                                                      worker))
                                          .toArray(CompletableFuture[]::new))));
      var _ =
          attempts
              .add(attempt)
              .thenAcceptAsync(
                  _ -> {
                    if (some.size() == MOST_AT_ONCE && some.stream().anyMatch(this::hasGoneOn)) {
                      review(configuration, waits, changes, worker, loop);
                    }
                  },
                  loop);
    }
  }

  private boolean hasGoneOn(Moved moved) {
    return !moved.equals(byKey.get(moved.port.key()));
  }

  private CompletableFuture<IntPredicate> lostSwitches(List<Moved> some, InstallWaits waits) {
    if (some.stream().noneMatch(this::overdue)) {
      return CompletableFuture.completedFuture(_ -> false);
    }
    var status = new CompletableFuture<InstallStatus>();
    waits.installs().status(status::complete);
    return status.thenApply(now -> key -> SwitchFitness.of(key, now) == SwitchFitness.LOST);
  }

  private List<Moved> nextInTurn() {
    long now = clockNanos.getAsLong();
    List<Moved> some =
        Stream.concat(
                byKey.tailMap(lastReviewed, false).values().stream(),
                byKey.headMap(lastReviewed, true).values().stream())
            .filter(moved -> moved.due == null || now - moved.due.from >= 0)
            .limit(MOST_AT_ONCE)
            .toList();
    lastReviewed = some.isEmpty() ? lastReviewed : some.getLast().port.key();
    return some;
  }

  private CompletableFuture<?> review(
      Moved moved,
      IntPredicate lost,
      Configuration configuration,
      InstallWaits waits,
      OwnChanges changes,
      Executor worker) {
    Due due = moved.due;
    if (due == null) {
      List<Port.Binding> sources = moved.port.sources();
      List<Port.Binding> running =
          sources.stream().filter(at -> !(overdue(moved) && lost.test(at.switchKey()))).toList();
      return waits
          .confirmed(new ChangeScope(moved.group, List.of(moved.port.tenant()), List.of()), worker)
          .thenAccept(
              everywhere -> {
                if (everywhere || !running.equals(sources)) {
                  var found =
                      new Due(
                          clockNanos.getAsLong() + GRACE_NANOS, everywhere ? List.of() : running);
                  byKey.replace(
                      moved.port.key(),
                      moved,
                      new Moved(moved.port, moved.group, moved.since, found));
                }
              });
    }
    String task =
        "the end of the migration of port " + moved.port.name() + " (" + moved.port.key() + ")";
    if (changes.resting(task)) {
      return CompletableFuture.completedFuture(false);
    }
    return configuration
        .peek(machine -> clearing(machine, moved, due.staying))
        .thenCompose(
            command ->
                command
                    .map(found -> changes.submit(task, found))
                    .orElse(CompletableFuture.completedFuture(null)));
  }

  private Optional<Command> clearing(
      ConfigMachine machine, Moved moved, List<Port.Binding> staying) {
    Port port = moved.port;
    if (!(machine.find(Kind.PORT, port.key()) instanceof Port now
        && now.migratedFrom() != null
        && machine.find(Kind.TENANT, port.tenant()) instanceof Tenant tenant)) {
      byKey.remove(port.key(), moved);
      return Optional.empty();
    }
    if (!now.equals(port)) {
      byKey.put(now.key(), new Moved(now, machine.position().group(), clockNanos.getAsLong()));
      return Optional.empty();
    }
    ObjectNode body =
        Json.MAPPER.createObjectNode().put("if_revision", port.revision()).putNull("migrated_from");
    if (!staying.isEmpty()) {
      List<String> names =
          staying.stream()
              .map(at -> requireNonNull(machine.find(Kind.SWITCH, at.switchKey())).name())
              .toList();
      body.put("migrated_from", names.getFirst());
      names.stream().skip(1).forEach(body.putArray("earlier_sources")::add);
    }
    Operation op =
        OperationParser.single(Operation.Verb.PATCH, Kind.PORT, tenant.name(), port.name(), body);
    return Optional.of(
        new Command.Resubmit(
            Command.Resubmit.AT_ONCE,
            new Command.Submit(Caller.OPERATOR, new Change(List.of(op), null))));
  }

  private void findAll(Catalog catalog) {
    catalog
        .all(Resource.SYSTEM_TENANT, Kind.SWITCH)
        .flatMap(node -> catalog.portsThatLeft(node.key()))
        .forEach(
            port ->
                byKey.putIfAbsent(
                    port.key(),
                    new Moved(port, catalog.position().group(), clockNanos.getAsLong())));
  }

  private boolean overdue(Moved moved) {
    return clockNanos.getAsLong() - moved.since >= PATIENCE_NANOS;
  }
}
