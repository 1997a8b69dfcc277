package dev.tern.input.publish;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Group;
import dev.tern.config.state.Image;
import dev.tern.input.clock.Duties;
import dev.tern.input.http.InputMetrics;
import dev.tern.model.ConfigRecord;
import dev.tern.node.Endpoint;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Loop;
import dev.tern.node.Tuning;
import dev.tern.stream.Checkpoint;
import dev.tern.stream.Feed;
import dev.tern.stream.GroupOutput;
import dev.tern.stream.Message;
import dev.tern.stream.Position;
import dev.tern.stream.SnapshotSource;
import dev.tern.stream.StreamSender;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Serves a state machine's groups and snapshots to logical controllers. It knows nothing of Raft or
 * HTTP, so it also runs under simulation. Its methods are called on the machine's thread.
 */
public final class GroupPublisher implements SnapshotSource {
  /** What a fault in the leader's link can add to a change, under load. */
  private static final long FOLLOWER_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Loop loop;
  private final ConfigMachine machine;
  private final Executor machineThread;
  private final Executor background;
  private final BooleanSupplier caughtUp;
  private final StreamSender sender;
  private final Queue<Runnable> unpublished = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final AtomicBoolean lateFlushDue = new AtomicBoolean();
  private volatile LongSupplier switchesAt = () -> 0;
  private volatile List<Message.Sender> voters = List.of();

  /**
   * Listens at once, and serves from the first {@link #restart}.
   *
   * @param background encodes snapshots, at most one at a time for each receiver
   * @param caughtUp whether the machine has replayed the log, or no other is further; asked on the
   *     loop
   */
  public GroupPublisher(
      Loop loop,
      Endpoint local,
      Tuning tuning,
      ConfigMachine machine,
      Executor machineThread,
      Executor background,
      BooleanSupplier caughtUp) {
    this.loop = loop;
    this.machine = machine;
    this.machineThread = machineThread;
    this.background = background;
    this.caughtUp = caughtUp;
    this.sender = new StreamSender(loop, local, this, tuning);
  }

  /** The machine was founded or loaded: serves from where it stands now. */
  public void restart() {
    Position position = machine.position();
    unpublished.add(() -> sender.start(position));
    flushSoon();
  }

  /**
   * Sends the group that the machine has just applied. The leader's copy comes first as a rule, so
   * the others send several at a time, and do not wake the loop for each.
   */
  public void publish(Group group, boolean leading) {
    unpublished.add(() -> sender.publish(group.position(), Output.of(group)));
    if (leading) {
      flushSoon();
    } else if (!lateFlushDue.getAndSet(true)) {
      loop.execute(this::flushLate);
    }
  }

  /** How many logical shards have no replica that listens here. Call on the loop. */
  public int unheardShards() {
    return sender.unheardShards();
  }

  /** Groups that are already queued share one write. */
  private void flushSoon() {
    if (!flushDue.getAndSet(true)) {
      loop.execute(
          () -> {
            flushDue.set(false);
            publishQueued();
            sender.flush();
          });
    }
  }

  /** Goes on at the followers' pace for as long as groups keep coming. */
  private void flushLate() {
    if (unpublished.isEmpty()) {
      lateFlushDue.set(false);
      if (unpublished.isEmpty() || lateFlushDue.getAndSet(true)) {
        return;
      }
    }
    publishQueued();
    sender.flushAll();
    loop.schedule(FOLLOWER_GAP_NANOS, this::flushLate);
  }

  private void publishQueued() {
    for (Runnable next; (next = unpublished.poll()) != null; ) {
      next.run();
    }
  }

  @Override
  public boolean offersSnapshots() {
    return caughtUp.getAsBoolean();
  }

  /** Gives the group at which the switches stand, or 0. It is asked on the loop. */
  public void switchesAt(LongSupplier group) {
    switchesAt = group;
  }

  /** The layers below can then tell what each switch lacks, without reading its table. */
  @Override
  public long preferredGroup() {
    long group = switchesAt.getAsLong();
    return group == 0 ? Message.ANY_GROUP : group;
  }

  /** The level rises before the first group that needs it is published. */
  @Override
  public int producedVersion() {
    return Math.max(machine.levels().current(), FeatureLevel.OLDEST_PEER);
  }

  /** A logical controller names its release's top feature level. */
  @Override
  public boolean readableAt(int consumedVersion) {
    return consumedVersion >= producedVersion();
  }

  @Override
  public boolean sparse() {
    return true;
  }

  /** Has logical controllers listen to these input controllers too. Any thread may call this. */
  public void announce(List<Message.Sender> inputs) {
    voters = inputs;
  }

  @Override
  public List<Message.Sender> senders() {
    return voters;
  }

  @Override
  public void capture(Feed feed, Consumer<Snapshot> done) {
    machineThread.execute(
        () -> {
          Image image = machine.capture();
          background.execute(
              () ->
                  done.accept(
                      new Snapshot(image.position(), image.records(feed.tenants()).iterator())));
        });
  }

  @Override
  public void checkpoint(Consumer<Checkpoint> done) {
    machineThread.execute(
        () -> {
          Image image = machine.capture();
          done.accept(new Checkpoint(image.position(), image.recordsAlone(), background));
        });
  }

  /** A group's records, each with the tenant that chooses its shard. */
  private record Output(int[] keys, List<byte[]> records, long bytes) implements GroupOutput {
    private static final int OVERHEAD_BYTES = 32;

    static Output of(Group group) {
      int[] tenants = new int[group.records().size()];
      long bytes = 3 * OVERHEAD_BYTES;
      int index = 0;
      for (ConfigRecord record : group.records()) {
        bytes += OVERHEAD_BYTES + group.encoded().get(index).length;
        tenants[index++] = record.tenant();
      }
      return new Output(tenants, group.encoded(), bytes);
    }

    @Override
    public List<byte[]> recordsFor(Feed feed) {
      List<byte[]> owned = new ArrayList<>();
      for (int i = 0; i < keys.length; i++) {
        if (feed.tenants().owns(keys[i])) {
          owned.add(records.get(i));
        }
      }
      return owned;
    }
  }

  /** The duties must run on this publisher's loop. */
  public void addTo(Duties duties) {
    duties.every(
        TimeUnit.SECONDS.toNanos(1), () -> InputMetrics.UNSERVED_LOGICAL.set(unheardShards()));
  }
}
