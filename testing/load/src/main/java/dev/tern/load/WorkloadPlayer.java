package dev.tern.load;

import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one {@link Workload} on one event loop. A change goes out when it is due, whatever is still
 * unanswered, except that it waits for the answer to an earlier change of the same subject.
 */
final class WorkloadPlayer {
  /** Past this many unanswered requests, new changes are recorded as never sent. */
  private static final int MAX_OPEN = 100_000;

  private static final int POPULATE_WINDOW = 8;
  private static final long POPULATE_PATIENCE_US = 120_000_000;

  private final EventLoop loop;
  private final LoadOptions options;
  private final Workload workload;
  private final String source;
  private final Courier courier;
  private final Consumer<Exchange> record;
  private final SplittableRandom sampler;

  /** For each subject with a change under way, the changes behind it. */
  private final Map<String, ArrayDeque<PendingRequest>> waiting = new HashMap<>();

  private long sequence;
  private int open;
  private Runnable afterOutcome = () -> {};
  private volatile long saved;
  private volatile double endSeconds;

  WorkloadPlayer(
      EventLoop loop,
      LoadOptions options,
      Workload workload,
      String source,
      Courier courier,
      Consumer<Exchange> record) {
    this.loop = loop;
    this.options = options;
    this.workload = workload;
    this.source = source;
    this.courier = courier;
    this.record = record;
    endSeconds = options.warmUpSeconds() + options.measuredSeconds();
    sampler = new SplittableRandom(options.seed);
  }

  /** How many changes have been acknowledged so far. Any thread may ask. */
  long saved() {
    return saved;
  }

  long sent() {
    return courier.sent.sum();
  }

  /** Creates the tenants, a few at a time. Fails if any is refused. */
  CompletableFuture<Void> populate() {
    var done = new CompletableFuture<Void>();
    Iterator<Edit> edits = workload.populate().iterator();
    Consumer<@Nullable Attempt> mustSave =
        outcome -> {
          if (outcome == null || outcome.status() != 200) {
            String why = outcome == null ? "the cluster does not answer" : outcome.answer();
            done.completeExceptionally(new IllegalStateException("cannot create a tenant: " + why));
          }
        };
    whenRoom(
        () -> {
          while (open < POPULATE_WINDOW && edits.hasNext() && !done.isDone()) {
            submit(edits.next(), false, WallClock.micros(), POPULATE_PATIENCE_US, mustSave);
          }
          if (open == 0) {
            done.complete(null);
          }
        });
    return done;
  }

  /** Plays the warm-up and the measured time, and completes when every request is recorded. */
  CompletableFuture<Void> run(long startUs) {
    var done = new CompletableFuture<Void>();
    loop.execute(() -> play(workload.next(endSeconds), startUs, done));
    return done;
  }

  /** Schedules changes until {@link #finishEarly}. */
  void goOn() {
    endSeconds = TimeUnit.DAYS.toSeconds(1);
  }

  /** Schedules nothing more. Any thread may call it. */
  void finishEarly() {
    endSeconds = 0;
  }

  private void play(Workload.Due first, long startUs, CompletableFuture<Void> done) {
    // A bounded turn, so that a lane that is behind still reads its answers.
    Workload.Due due = first;
    for (int turn = 0; turn < 64 && dueUs(due, startUs) <= WallClock.micros(); turn++) {
      if (due.edits().isEmpty()) {
        whenRoom(() -> finishIfIdle(done));
        return;
      }
      for (Edit edit : due.edits()) {
        boolean measured = due.seconds() >= options.warmUpSeconds();
        submit(edit, measured, dueUs(due, startUs), options.retryFor.toMillis() * 1000, _ -> {});
      }
      workload.unanswered = open;
      due = workload.next(endSeconds);
    }
    Workload.Due next = due;
    long delayUs = dueUs(next, startUs) - WallClock.micros();
    loop.schedule(() -> play(next, startUs, done), delayUs, TimeUnit.MICROSECONDS);
  }

  private void finishIfIdle(CompletableFuture<Void> done) {
    if (open == 0) {
      loop.execute(
          () -> {
            courier.hangUp();
            done.complete(null);
          });
    }
  }

  private static long dueUs(Workload.Due due, long startUs) {
    return startUs + (long) (due.seconds() * 1e6);
  }

  private void whenRoom(Runnable action) {
    loop.execute(
        () -> {
          afterOutcome = action;
          action.run();
        });
  }

  private void submit(
      Edit edit,
      boolean measured,
      long dueUs,
      long patienceUs,
      Consumer<@Nullable Attempt> onOutcome) {
    boolean populating = edit.kind() == ChangeKind.POPULATE;
    boolean wait = !populating && (options.waitForAll || options.waitForReachable || sampled());
    String until = options.waitForReachable ? "reachable" : "installed";
    String readPath = sampled() ? edit.readPath() : null;
    var request =
        new PendingRequest(
            wait ? "/v1/changes?wait=" + until : "/v1/changes",
            new ChangeId(source, sequence++, edit.kind(), measured).key(),
            Json.MAPPER.writeValueAsString(Map.of("ops", edit.ops())),
            edit.tenant(),
            dueUs,
            dueUs + patienceUs,
            outcome -> {
              onOutcome.accept(outcome);
              changeDecided(edit, outcome, readPath);
            });
    request.needed = populating;
    if (open >= MAX_OPEN && !options.peak.outage()) {
      record.accept(request.exchange());
      return;
    }
    open++;
    ArrayDeque<PendingRequest> behind = waiting.get(edit.subject());
    if (behind == null) {
      waiting.put(edit.subject(), new ArrayDeque<>(0));
      courier.send(request);
    } else {
      behind.add(request);
    }
  }

  private boolean sampled() {
    return sampler.nextDouble() < options.sample;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  private void changeDecided(Edit edit, @Nullable Attempt outcome, @Nullable String readPath) {
    if (outcome != null && outcome.status() == 200) {
      saved++;
      if (readPath != null) {
        long nowUs = WallClock.micros();
        long giveUpUs = nowUs + options.retryFor.toMillis() * 1000;
        open++;
        courier.send(
            new PendingRequest(
                readPath, null, null, edit.tenant(), nowUs, giveUpUs, _ -> closeOne()));
      }
    }
    ArrayDeque<PendingRequest> behind = waiting.get(edit.subject());
    if (behind == null || behind.isEmpty()) {
      waiting.remove(edit.subject());
    } else {
      courier.send(behind.remove());
    }
    closeOne();
  }

  private void closeOne() {
    open--;
    afterOutcome.run();
  }
}
