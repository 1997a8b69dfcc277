package dev.tern.chassis.session;

import dev.tern.chassis.seat.MapWatch;
import dev.tern.chassis.table.Delta;
import dev.tern.node.Link;
import dev.tern.openflow.Reply;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of one connection, on the driver's loop. Reads and resyncs start at once. An advance
 * waits for a place in a {@link BundleWindow}, and takes in every extension that comes meanwhile.
 * One that comes while a bundle is out forms the next bundle.
 *
 * <p>Each extension starts at the version where the one before it ends, and every bundle checks its
 * version. Dropping extensions after a failure therefore only saves bundles that would be refused.
 */
final class JobQueue implements BundleWindow.Holder {
  private final Driver driver;
  private final Link link;
  private final @Nullable MapWatch map;
  private final int switchKey;
  private final Session.Listener listener;
  private final Consumer<Runnable> toCompute;
  private final Accepted accepted = new Accepted();
  private final Nudges.Wait answer;

  private @Nullable JobRun run;
  private Job.@Nullable Advance waiting;
  private long dueAt;
  private BundleWindow.@Nullable Ticket ticket;
  private BundleWindow.@Nullable Place place;
  private long admittedAt;
  private long fastestNanos = Long.MAX_VALUE;
  private boolean extensible;
  private boolean closed;
  private boolean chunkQueued;
  private boolean started;
  private int nextXid;
  private volatile boolean awaitsSwitch;

  JobQueue(
      Driver driver,
      Link link,
      @Nullable MapWatch map,
      int switchKey,
      Session.Listener listener,
      Consumer<Runnable> toCompute) {
    this.driver = driver;
    this.link = link;
    this.answer = driver.nudges().new Wait(link);
    this.map = map;
    this.switchKey = switchKey;
    this.listener = listener;
    this.toCompute = toCompute;
  }

  void run(Job job) {
    if (closed) {
      return;
    }
    if (job instanceof Job.Advance advance) {
      extensible = true;
      extend(advance);
    } else {
      start(job);
    }
  }

  void extend(Job.Advance next) {
    if (!extensible) {
      return;
    }
    Job.Advance before = waiting;
    waiting = before == null ? next : before.then(next);
    long nextDueAt = driver.loop().nanoTime() + next.slackNanos();
    boolean sooner = before == null || nextDueAt - dueAt < 0;
    dueAt = sooner ? nextDueAt : dueAt;
    boolean grewBulky = waiting.bulky() && (before == null || !before.bulky());
    if (place == null && (sooner || grewBulky)) {
      standInLine(waiting);
    }
  }

  /** Ends an advance that still stands in line, with nothing sent. */
  void withdraw() {
    if (ticket != null) {
      var outcome = Job.Outcome.holding(Objects.requireNonNull(waiting).from());
      dropExtensions();
      toCompute.accept(() -> listener.done(outcome));
    }
  }

  private void standInLine(Job.Advance advance) {
    leaveLine();
    ticket = driver.window(advance.bulky()).join(this, dueAt);
  }

  private void leaveLine() {
    if (ticket != null) {
      ticket.cancel();
      ticket = null;
    }
  }

  @Override
  public long fastestNanos() {
    return fastestNanos == Long.MAX_VALUE ? 0 : fastestNanos;
  }

  @Override
  public void admitted(BundleWindow.Place taken) {
    ticket = null;
    place = taken;
    admittedAt = driver.loop().nanoTime();
    if (Objects.requireNonNull(waiting).bulky()) {
      driver.bulk().addLast(this::startBulky);
    } else {
      start(takeWaiting());
    }
  }

  private void startBulky() {
    if (!closed) {
      start(takeWaiting());
    }
  }

  private Job.Advance takeWaiting() {
    Job.Advance taken = Objects.requireNonNull(waiting);
    waiting = null;
    return taken;
  }

  private void start(Job job) {
    nextXid = nextXid % (1 << 30) + 2;
    started = true;
    awaitsSwitch = true;
    driver.countJobs(1);
    answer.begin();
    run =
        new JobRun(
            driver.loop(),
            link,
            map,
            accepted,
            switchKey,
            job,
            nextXid,
            (work, then) -> aside(job, work, then));
    run.start();
    queueChunk();
  }

  private void aside(Job job, Supplier<Delta> work, Function<Delta, Job.@Nullable Outcome> then) {
    JobRun asking = Objects.requireNonNull(run);
    awaitsSwitch = false;
    driver.aside(
        job,
        work,
        delta -> {
          if (asking.equals(run)) {
            awaitsSwitch = true;
            goOn(asking, then.apply(delta));
          }
        });
  }

  void anotherReplicaWrote() {
    if (run != null) {
      run.anotherReplicaWrote();
    }
  }

  /** Returns whether the reply ended a run. */
  boolean handle(Reply reply) {
    JobRun current = run;
    if (current == null) {
      return false;
    }
    Job.Outcome outcome = current.handle(reply);
    goOn(current, outcome);
    return outcome != null;
  }

  private void goOn(JobRun current, Job.@Nullable Outcome outcome) {
    if (outcome != null) {
      ended(current.advanced(), outcome);
    }
    queueChunk();
  }

  private void ended(Job.@Nullable Advance advanced, Job.Outcome outcome) {
    endRun();
    if (advanced != null) {
      fastestNanos = Math.min(fastestNanos, driver.loop().nanoTime() - admittedAt);
      toCompute.accept(() -> listener.advanced(advanced));
    } else {
      dropExtensions();
      toCompute.accept(() -> listener.done(outcome));
    }
    Job.Advance next = waiting;
    if (next != null) {
      standInLine(next);
    }
    givePlaceBack();
    if (next != null) {
      driver.window(next.bulky()).call();
    }
  }

  private void endRun() {
    if (run != null) {
      run = null;
      awaitsSwitch = false;
      driver.countJobs(-1);
      answer.end();
    }
  }

  private void dropExtensions() {
    waiting = null;
    extensible = false;
    leaveLine();
  }

  private void givePlaceBack() {
    BundleWindow.Place held = place;
    place = null;
    if (held != null) {
      held.giveBack();
    }
  }

  /** A bundle that has begun goes before bulk work that has not. */
  void queueChunk() {
    if (!chunkQueued && run != null && run.hasChunk()) {
      chunkQueued = true;
      driver.bulk().addFirst(this::sendChunk);
    }
  }

  private void sendChunk() {
    chunkQueued = false;
    if (run != null) {
      run.sendChunk();
      queueChunk();
    }
  }

  /** Any thread may call this. */
  boolean awaitsSwitch() {
    return awaitsSwitch;
  }

  boolean running() {
    return run != null;
  }

  /** The flow-mods in the bundle that is out. */
  int runningSize() {
    return run == null ? 0 : run.size();
  }

  /** Whether a run has started since the last call, or has yet to send the switch anything. */
  boolean takeStarted() {
    boolean before = started || (run != null && run.merging());
    started = false;
    return before;
  }

  void close() {
    closed = true;
    endRun();
    dropExtensions();
    givePlaceBack();
  }
}
