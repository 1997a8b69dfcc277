package dev.tern.consensus;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.disk.SnapshotFile;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.Fatal;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds committed entries and snapshots to the {@link StateMachine}, on JRaft's apply thread. That
 * thread takes no tasks, so other threads borrow its turn through a lock, which spares every commit
 * a hand-over.
 */
final class Applier<R> extends StateMachineAdapter {
  /** What the rest of the member hears, in log order, on JRaft's apply thread. */
  interface Events<R> {
    void leaderChanged(@Nullable Leader leader);

    /** An entry that this member appended as leader is committed. */
    void committed(long term, long index);

    /** Every entry before this term has been applied. */
    void reached(long term);

    void applied(Command command, R result);

    void skippedEntries();

    void snapshotDue();
  }

  /** The state at one point of the log. */
  private record Capture(SnapshotFile.Header header, StateMachine.Image image) {}

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final Counter SNAPSHOTS =
      Counter.builder()
          .name("tern_log_snapshots")
          .help("Snapshots by what became of them: written, failed or loaded")
          .labelNames("result")
          .register();

  static {
    List.of("written", "failed", "loaded").forEach(SNAPSHOTS::initLabelValues);
  }

  /** About what an entry takes on disk beyond its content. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final String self;
  private final StateMachine<R> machine;
  private final DataFolder folder;
  private final long snapshotAfterBytes;
  private final Events<R> events;
  private final Lock turn = new ReentrantLock(true);

  private long cluster;
  private long timeMillis;
  private long term;
  private long bytesUntilSnapshot;
  private volatile long snapshotBytes;
  private volatile long appliedIndex;

  Applier(
      String self,
      StateMachine<R> machine,
      DataFolder folder,
      Settings settings,
      Events<R> events) {
    this.self = self;
    this.machine = machine;
    this.folder = folder;
    this.snapshotAfterBytes = settings.snapshotAfterBytes();
    this.events = events;
    planSnapshot();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** Runs a task between entries, on the caller's thread. */
  void inTurn(Runnable task) {
    turn.lock();
    try {
      Fatal.guard(task);
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      if (entries.done() != null) {
        events.committed(entries.getTerm(), entries.getIndex());
      }
      inTurn(() -> apply(Batch.decode(entries.getData())));
      appliedIndex = entries.getIndex();
      reach(entries.getTerm());
      bytesUntilSnapshot -= entries.getData().remaining() + ENTRY_OVERHEAD_BYTES;
    }
    if (bytesUntilSnapshot <= 0) {
      planSnapshot();
      events.snapshotDue();
    }
  }

  private void apply(Batch batch) {
    timeMillis = Math.max(timeMillis, batch.timeMillis());
    if (cluster == 0) {
      joinCluster(batch.offeredId());
      machine.found(cluster);
    }
    List<Command> commands = batch.commands();
    if (!commands.isEmpty()) {
      List<R> results = machine.apply(timeMillis, commands.stream().map(Command::bytes).toList());
      for (int i = 0; i < commands.size(); i++) {
        events.applied(commands.get(i), results.get(i));
      }
    }
  }

  private void joinCluster(long id) {
    cluster = id;
    try {
      folder.saveCluster(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private void reach(long newTerm) {
    if (newTerm > term) {
      term = newTerm;
      events.reached(term);
    }
  }

  /** A large state waits for more log, and members drift apart so that they take turns. */
  private void planSnapshot() {
    long bytes = Math.max(snapshotAfterBytes, snapshotBytes / 2);
    bytesUntilSnapshot = ThreadLocalRandom.current().nextLong(bytes * 3 / 4, bytes * 5 / 4);
  }

  private Capture capture() {
    return new Capture(new SnapshotFile.Header(cluster, false, timeMillis, 0), machine.capture());
  }

  /** Call in turn. */
  StateMachine.Image backUp() {
    Capture capture = capture();
    return out -> SnapshotFile.write(out, capture.header, capture.image);
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    inTurn(
        () -> {
          Capture capture = capture();
          Thread.ofPlatform().name("snapshot").daemon().start(() -> save(capture, writer, done));
        });
  }

  private void save(Capture capture, SnapshotWriter writer, Closure done) {
    Path file = Path.of(writer.getPath(), SnapshotFile.NAME);
    try {
      SnapshotFile.write(file, capture.header.describing(writer.getCurrentMeta()), capture.image);
      snapshotBytes = Files.size(file);
      writer.addFile(SnapshotFile.NAME);
      SNAPSHOTS.labelValues("written").inc();
      done.run(Status.OK());
    } catch (IOException e) {
      LOG.warn("cannot write a snapshot, so the log keeps growing: {}", e.getMessage());
      SNAPSHOTS.labelValues("failed").inc();
      done.run(new Status(RaftError.EAGAIN, "the snapshot was not written"));
    } catch (RuntimeException e) {
      Fatal.stop(e);
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    SnapshotMeta meta = reader.load();
    try {
      SnapshotFile snapshot = SnapshotFile.check(Path.of(reader.getPath()), meta);
      turn.lock();
      try (InputStream image = snapshot.openImage()) {
        joinCluster(snapshot.header().cluster());
        timeMillis = snapshot.header().timeMillis();
        machine.restore(image);
        if (snapshot.header().refounded()) {
          machine.found(cluster);
        }
      } finally {
        turn.unlock();
      }
      folder.snapshotInstalled(meta);
      snapshotBytes = snapshot.imageBytes();
    } catch (IOException | RuntimeException e) {
      Fatal.stop(new IllegalStateException("cannot load a snapshot: " + e.getMessage(), e));
      return false;
    }
    SNAPSHOTS.labelValues("loaded").inc();
    planSnapshot();
    appliedIndex = meta.getLastIncludedIndex();
    events.skippedEntries();
    reach(meta.getLastIncludedTerm());
    return true;
  }

  @Override
  public void onLeaderStart(long leaderTerm) {
    events.leaderChanged(new Leader(self, leaderTerm));
  }

  @Override
  public void onLeaderStop(Status status) {
    events.leaderChanged(null);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    events.leaderChanged(
        new Leader(PeerNames.name(change.getLeaderId().getEndpoint()), change.getTerm()));
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    events.leaderChanged(null);
  }

  @Override
  public void onError(RaftException error) {
    Fatal.stop(new IllegalStateException("Raft has stopped: " + error.getStatus(), error));
  }
}
