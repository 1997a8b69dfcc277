package dev.tern.consensus.gate;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.consensus.disk.SnapshotFile;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.Member;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;

/** The real data folder, with its recovery, log and note, used as JRaft uses it. */
final class FolderDisk implements Disk {
  private static final int SEGMENT_BYTES = 1500;
  private static final int ENTRY_BYTES = 300;
  private static final int SECTOR_BYTES = 512;

  private final Path path;
  private final Member member;
  private final FailingFiles files = new FailingFiles();

  /** The files hold only values. */
  private final Map<Long, Entry> written = new HashMap<>();

  private DataFolder folder;
  private JRaftServiceFactory storage;
  private LogStorage entries;
  private List<Entry> log = List.of();
  private int snapshotLength;

  FolderDisk(Path root, String name) {
    path = root.resolve(name);
    member = new Member(name, UUID.randomUUID().toString(), 1000);
  }

  /** Any failure but the planned one is a fault of the product's. */
  private RuntimeException failure(Exception cause) {
    return files.stepsLeft == 0 ? new Failure(cause) : new IllegalStateException(cause);
  }

  private void attempt(IORunnable write) {
    try {
      write.run();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public List<Entry> open() {
    attempt(
        () -> {
          folder = new DataFolder(files.wrap(path), member, false, SEGMENT_BYTES);
          storage =
              folder.storage(
                  cause -> {
                    throw failure(cause);
                  });
          entries = storage.createLogStorage("", new RaftOptions());
          List<Entry> snapshot = new ArrayList<>();
          if (folder.snapshotAtStart() != null) {
            try (var image = new DataInputStream(folder.snapshotAtStart().openImage())) {
              for (int left = image.readInt(); left > 0; left--) {
                snapshot.add(written.get(image.readLong()));
              }
            }
          }
          continueFrom(snapshot);
        });
    return log;
  }

  private void continueFrom(List<Entry> snapshot) {
    snapshotLength = snapshot.size();
    LogEntry last = entries.getEntry(snapshotLength);
    if (last != null && last.getId().getTerm() == Entry.end(snapshot).term()) {
      entries.truncatePrefix(snapshotLength + 1);
    } else if (entries.getFirstLogIndex() <= snapshotLength) {
      entries.reset(snapshotLength + 1);
    }
    List<Entry> whole = new ArrayList<>(snapshot);
    while (whole.size() < entries.getLastLogIndex()) {
      whole.add(written.get(entries.getEntry(whole.size() + 1).getData().getLong(0)));
    }
    log = whole;
  }

  @Override
  public void close() {
    files.stepsLeft = -1;
    if (folder != null) {
      Uncheck.run(folder::close);
      folder = null;
    }
  }

  @Override
  public BootNote noteAtStart() {
    return folder.noteAtStart();
  }

  @Override
  public Promises promises() {
    return folder.promises();
  }

  @Override
  public boolean forgetful() {
    return folder.forgetful();
  }

  @Override
  public int snapshotLength() {
    return snapshotLength;
  }

  @Override
  public Map<String, Long> livesAtStart() {
    return folder.livesAtStart();
  }

  @Override
  public void saveLives(Map<String, Long> lives) {
    attempt(() -> folder.saveLives(lives));
  }

  @Override
  public void madeUp() {
    attempt(folder::madeUp);
  }

  @Override
  public void doubtNote() {
    attempt(folder::doubtNote);
  }

  @Override
  public void keepNote() {
    attempt(folder::keepNote);
  }

  @Override
  public void saveVote(long term, String vote) {
    storage
        .createRaftMetaStorage("", new RaftOptions())
        .setTermAndVotedFor(term, vote.isEmpty() ? PeerId.emptyPeer() : PeerNames.id(vote));
  }

  @Override
  public void saveLog(List<Entry> next) {
    int shared = Entry.shared(log, next);
    if (shared < log.size()) {
      entries.truncateSuffix(shared);
    }
    List<LogEntry> added = new ArrayList<>();
    for (Entry entry : next.subList(shared, next.size())) {
      written.put(entry.value(), entry);
      byte[] data = new byte[ENTRY_BYTES];
      Arrays.fill(data, (byte) 'x');
      var record = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      record.setId(new LogId(shared + added.size() + 1, entry.term()));
      record.setData(ByteBuffer.wrap(data).putLong(0, entry.value()));
      added.add(record);
    }
    if (!added.isEmpty()) {
      attempt(() -> append(added));
      attempt(() -> folder.saveCluster(1));
    }
    log = next;
  }

  /** If this is the step that fails, some sectors of the write never reach the disk. */
  private void append(List<LogEntry> added) throws IOException {
    if (files.stepsLeft != 0) {
      files.step();
      entries.appendEntries(added);
      return;
    }
    Map<Path, byte[]> before = content();
    byte[] note = Files.readAllBytes(NoteFile.pathOf(member));
    files.stepsLeft = -1;
    entries.appendEntries(added);
    close();
    Files.write(NoteFile.pathOf(member), note);
    long sectors = (added.getLast().getData().getLong(0) * 0x9E3779B97F4A7C15L) >>> 20;
    for (var file : content().entrySet()) {
      if (file.getKey().endsWith("end")) {
        Files.write(file.getKey(), before.get(file.getKey()));
      } else if (before.containsKey(file.getKey())) {
        byte[] bytes = file.getValue();
        byte[] old = Arrays.copyOf(before.get(file.getKey()), bytes.length);
        for (int at = 0; at < bytes.length; at += SECTOR_BYTES) {
          if (((sectors >> (at / SECTOR_BYTES)) & 1) == 0) {
            System.arraycopy(old, at, bytes, at, Math.min(SECTOR_BYTES, bytes.length - at));
          }
        }
        Files.write(file.getKey(), bytes);
      }
    }
    throw new Failure(null);
  }

  @Override
  public void saveSnapshot(List<Entry> committed) {
    committed.forEach(entry -> written.put(entry.value(), entry));
    SnapshotMeta meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedIndex(committed.size())
            .setLastIncludedTerm(committed.getLast().term())
            .build();
    attempt(
        () -> {
          Path draft = Files.createDirectories(folder.snapshots().resolve("temp"));
          SnapshotFile.create(
              draft,
              new SnapshotFile.Header(1, false, 0, 0).describing(meta),
              stream -> {
                var image = new DataOutputStream(stream);
                image.writeInt(committed.size());
                for (Entry entry : committed) {
                  image.writeLong(entry.value());
                }
              },
              null);
          var table = new LocalSnapshotMetaTable(new RaftOptions());
          table.setMeta(meta);
          table.addFile(SnapshotFile.NAME, LocalFileMeta.getDefaultInstance());
          table.saveToFile(draft.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString());
          Files.move(draft, folder.snapshot(committed.size()));
          files.step();
          folder.snapshotInstalled(meta);
          if (snapshotLength > 0) {
            PathUtils.deleteDirectory(Path.of(folder.snapshot(snapshotLength).toString()));
          }
          continueFrom(committed);
        });
  }

  @Override
  public void failAfter(int writes) {
    files.stepsLeft = writes;
  }

  @Override
  public void loseNote() {
    Uncheck.run(() -> Files.deleteIfExists(NoteFile.pathOf(member)));
  }

  @Override
  public void wipe() {
    if (Files.exists(path)) {
      Uncheck.run(() -> PathUtils.deleteDirectory(path));
    }
  }

  @Override
  public void damage(RandomGenerator random) {
    var targets = content().entrySet().stream().filter(file -> file.getValue().length > 0).toList();
    if (!targets.isEmpty()) {
      var file = targets.get(random.nextInt(targets.size()));
      byte[] bytes = file.getValue();
      int at = random.nextInt(bytes.length);
      int bit = 1 << random.nextInt(8);
      if (file.getKey().toString().endsWith(".log") && bit > 8) {
        Arrays.fill(bytes, at, bytes.length, (byte) 0);
      } else {
        bytes[at] ^= (byte) bit;
      }
      Uncheck.run(() -> Files.write(file.getKey(), bytes));
    }
  }

  @Override
  public Runnable copy() {
    Map<Path, byte[]> copy = content();
    return () -> {
      wipe();
      copy.forEach(
          (file, bytes) ->
              Uncheck.run(
                  () -> {
                    Files.createDirectories(file.getParent());
                    Files.write(file, bytes);
                  }));
    };
  }

  /** The files that matter. A background thread may be deleting some. */
  private Map<Path, byte[]> content() {
    Map<Path, byte[]> found = new TreeMap<>();
    collect(path, found);
    return found;
  }

  private static void collect(Path from, Map<Path, byte[]> found) {
    String[] names = from.toFile().list();
    for (String name : names == null ? new String[0] : names) {
      Path file = from.resolve(name);
      if (name.startsWith("damaged-") || name.equals("spare") || name.equals("lock")) {
        continue;
      }
      try {
        if (Files.isDirectory(file)) {
          collect(file, found);
        } else {
          found.put(file, Files.readAllBytes(file));
        }
      } catch (IOException e) {
        if (Files.exists(file)) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }
}
