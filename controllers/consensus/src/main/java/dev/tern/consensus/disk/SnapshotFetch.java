package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.remote.RemoteFileCopier;
import com.alipay.sofa.jraft.storage.snapshot.remote.Session;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import dev.tern.node.Fatal;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the leader's snapshot, a few files at a time, and links the parts that this member's own
 * snapshot has. JRaft's copier syncs its list after each file, and lets a cancelled copy run on
 * beside the next, which then fails for good. Here {@link #join} returns only once all has ended,
 * and a copy that fails leaves nothing. The status and the reader may be read after that.
 *
 * <p>The copy is checked before it takes the place of this member's own snapshot. JRaft checks
 * nothing, and ignores a failure to write the end of a file or to sync it.
 */
final class SnapshotFetch extends SnapshotCopier {
  private static final int FILES_AT_ONCE = 4;
  private static final int ROOM_POLL_MILLIS = 100;
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetch.class);

  /** How far the last copy came that found no room. Another would only come as far. */
  static final class Shortfall {
    /** The leader's snapshot may shrink. */
    private static final long HEEDED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private long bytes;
    private long sinceNanos;

    synchronized void note(Path copy) {
      bytes = FileUtils.sizeOfDirectory(copy.toFile());
      sinceNanos = System.nanoTime();
    }

    /** The reserve's next piece and the rounding of blocks are no new room. */
    synchronized boolean lasts(Path copy) {
      return bytes > 0
          && System.nanoTime() - sinceNanos < HEEDED_NANOS
          && Reserve.isTight(copy, bytes);
    }
  }

  private final SnapshotStorage storage;
  private final Shortfall shortfall;
  private final RemoteFileCopier leader = new RemoteFileCopier();
  private final LocalSnapshotMetaTable files;
  private final Queue<Session> underWay = new ConcurrentLinkedQueue<>();
  private final Thread thread =
      Thread.ofPlatform().name("snapshot").daemon().unstarted(() -> Fatal.guard(this::run));
  private volatile boolean cancelled;
  private @Nullable SnapshotReader fetched;

  private SnapshotFetch(
      SnapshotStorage storage, SnapshotCopierOptions options, Shortfall shortfall) {
    this.shortfall = shortfall;
    this.storage = storage;
    files = new LocalSnapshotMetaTable(options.getRaftOptions());
  }

  /** Returns null if the address makes no sense. */
  static @Nullable SnapshotFetch begin(
      SnapshotStorage storage, String uri, SnapshotCopierOptions options, Shortfall shortfall) {
    var fetch = new SnapshotFetch(storage, options, shortfall);
    if (!fetch.leader.init(uri, null, options)) {
      return null;
    }
    fetch.start();
    return fetch;
  }

  @Override
  public void start() {
    thread.start();
  }

  private void run() {
    try {
      if (fetchList()) {
        fetchFiles();
      }
    } catch (IOException | InterruptedException | ExecutionException e) {
      setError(RaftError.EIO, "cannot save the leader's snapshot: %s", e);
    } catch (RejectedExecutionException e) {
      setError(RaftError.ECANCELED, "JRaft has shut down");
    }
  }

  private boolean fetchList() throws IOException, InterruptedException {
    var list = ByteBufferCollector.allocate(0);
    try (Session session =
        leader.startCopy2IoBuffer(Snapshot.JRAFT_SNAPSHOT_META_FILE, list, null)) {
      await(session);
      if (isOk()
          && !(files.loadFromIoBufferAsRemote(list.getBuffer())
              && files.hasMeta()
              && files.listFiles().stream().allMatch(name -> name.matches("[\\w-]+")))) {
        setError(RaftError.EINVAL, "the leader's list of files cannot be read");
      }
    }
    return isOk();
  }

  private void fetchFiles() throws IOException, InterruptedException, ExecutionException {
    SnapshotWriter writer = storage.create();
    if (writer == null) {
      throw new IOException("its folder cannot be made");
    }
    while (!cancelled && shortfall.lasts(Path.of(writer.getPath()))) {
      Thread.sleep(ROOM_POLL_MILLIS);
    }
    List<Future<?>> secured = new ArrayList<>();
    try (SnapshotReader own = storage.open();
        ExecutorService securing = Executors.newVirtualThreadPerTaskExecutor()) {
      // The state comes first, since it is by far the longest file.
      for (String name : new TreeSet<>(files.listFiles()).reversed()) {
        LocalFileMeta wanted = files.getFileMeta(name);
        Path file = Path.of(writer.getPath(), name);
        if (own != null
            && wanted.hasChecksum()
            && SnapshotPart.holds(Path.of(own.getPath(), name), wanted)) {
          Reserve.using(file, () -> Files.createLink(file, Path.of(own.getPath(), name)));
        } else if (isOk()) {
          copy(name, file)
              .ifPresent(session -> secured.add(securing.submit(() -> secure(session, file))));
          awaitAllBut(FILES_AT_ONCE - 1);
        }
        writer.addFile(name, wanted);
      }
    }
    awaitAllBut(0);
    if (isOk()) {
      for (Future<?> each : secured) {
        each.get();
      }
      check(Path.of(writer.getPath()));
    } else if (getRaftError() == RaftError.EIO) { // For that, JRaft would stop this member.
      shortfall.note(Path.of(writer.getPath()));
      probe(Path.of(writer.getPath()));
      setError(RaftError.EAGAIN, "a file of the copy could not be written");
    }
    writer.saveMeta(files.getMeta());
    writer.setError(getCode(), "%s", getErrorMsg());
    writer.close();
    fetched = isOk() ? storage.open() : null;
  }

  /** JRaft makes the file anew, and cannot draw on the reserve for its inode. */
  private Optional<Session> copy(String name, Path file) throws IOException {
    Reserve.using(file, () -> Files.write(file, new byte[0]));
    try {
      Session session = leader.startCopyToFile(name, file.toString(), null);
      if (session != null) {
        watch(session);
        return Optional.of(session);
      }
    } catch (FileNotFoundException e) {
      LOG.warn("cannot make a file for the leader's snapshot: {}", e.toString());
    }
    setError(RaftError.EIO, "a file of the copy could not be made");
    return Optional.empty();
  }

  private static Path secure(Session copying, Path file) throws IOException, InterruptedException {
    copying.join();
    if (copying.status().isOk()) {
      Durable.rewrite(file);
    }
    return file;
  }

  private void check(Path folder) throws IOException {
    try {
      SnapshotFile.check(folder, files.getMeta());
    } catch (DamagedException e) {
      probe(folder);
      LOG.warn("the copy of the leader's snapshot is of no use: {}", e.getMessage());
      setError(SnapshotFile.UNUSABLE, "the copy is damaged");
    }
  }

  /** Waits if this member's disk is full, and throws if it is broken. */
  private static void probe(Path folder) throws IOException {
    Durable.replace(folder.resolve("probe"), new byte[1]);
  }

  private void watch(Session session) {
    underWay.add(session);
    if (cancelled) {
      session.cancel();
    }
  }

  private void await(Session session) throws InterruptedException {
    watch(session);
    awaitAllBut(0);
  }

  private void awaitAllBut(int left) throws InterruptedException {
    while (underWay.size() > left) {
      Session oldest = underWay.element();
      oldest.join();
      underWay.remove();
      if (isOk() && !oldest.status().isOk()) {
        setError(oldest.status().getCode(), "%s", oldest.status().getErrorMsg());
        cancel();
      }
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    underWay.forEach(Session::cancel);
  }

  @Override
  public void join() throws InterruptedException {
    thread.join();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return fetched;
  }

  /** JRaft calls this only after {@link #join}. */
  @Override
  public void close() {}
}
