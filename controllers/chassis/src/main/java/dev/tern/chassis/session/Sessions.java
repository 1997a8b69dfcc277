package dev.tern.chassis.session;

import dev.tern.node.Loop;
import dev.tern.node.Tls;
import dev.tern.openflow.ListedRules;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the sessions of one loop share. */
public final class Sessions {
  /**
   * The threads of a driver, which a node's replicas share.
   *
   * @param merger for large advances' deltas, which would hold up the main loop's other switches
   * @param comparer likewise for resyncs, which take far longer and seldom hold up a change
   */
  public record Loops(Loop main, Loop merger, Loop comparer, EarlyDials dials) {
    public Loops(Loop main, Loop merger, Loop comparer) {
      this(main, merger, comparer, new EarlyDials(main));
    }
  }

  final Loop loop;
  final BulkWork bulk;
  final LateAnswerProbes nudges;
  final ListedRules listed = new ListedRules();
  final ListedDigests digests = new ListedDigests();
  final @Nullable Tls keys;
  private final Loops loops;

  int runningJobs;
  int bundles;

  public Sessions(Loops loops, @Nullable Tls keys) {
    this.keys = keys;
    this.loops = loops;
    this.loop = loops.main;
    this.bulk = new BulkWork(loop);
    this.nudges = new LateAnswerProbes(loop);
  }

  /** Dials the switch once. */
  public Session open(SwitchPut record, Session.Listener listener) {
    var session = new Session(this, record, listener);
    loops.dials.connect(record.address(), session);
    return session;
  }

  /** Whether no job is running. */
  public boolean idle() {
    return runningJobs == 0;
  }

  /** Runs the task in a slice of {@link BulkWork}, after what is there. */
  public void inBulk(Runnable task) {
    bulk.addLast(task);
  }

  /** Does a job's slow work on another loop, and takes its result as bulk work. */
  <T> void aside(Job job, Supplier<T> slow, Consumer<T> then) {
    aside(job instanceof Job.Advance ? loops.merger : loops.comparer, slow, then);
  }

  /** The same for work that no change waits for. */
  <T> void atLeisure(Supplier<T> slow, Consumer<T> then) {
    aside(loops.comparer, slow, then);
  }

  private <T> void aside(Loop other, Supplier<T> slow, Consumer<T> then) {
    other.execute(
        () -> {
          T result = slow.get();
          loop.execute(() -> bulk.addLast(() -> then.accept(result)));
        });
  }
}
