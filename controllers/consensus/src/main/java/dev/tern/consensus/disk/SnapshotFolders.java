package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JRaft's store of snapshots. Each has a list with its last entry, its members and its files. That
 * list has no checksum, and JRaft reads it anew for each offer. So its bytes are kept from when it
 * was written or checked, and put back if they have changed.
 */
final class SnapshotFolders extends LocalSnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFolders.class);

  /** Something else may take the room that was just made. JRaft stops if the last try fails. */
  private static final int CREATIONS = 10;

  private final DataFolder folder;
  private final RaftOptions options;
  private final SnapshotFetch.Shortfall shortfall = new SnapshotFetch.Shortfall();
  private final Map<Long, byte[]> lists = new ConcurrentHashMap<>();

  SnapshotFolders(DataFolder folder, RaftOptions options) {
    super(folder.snapshots().toString(), "", options);
    this.folder = folder;
    this.options = options;
  }

  /** Reads a list, which {@link SnapshotFile#check(Path, SnapshotMeta)} has yet to confirm. */
  static LocalSnapshotMetaTable readList(Path snapshot) throws IOException {
    var syncing = new RaftOptions();
    syncing.setSyncMeta(true);
    var list = new LocalSnapshotMetaTable(syncing);
    Path file = listIn(snapshot);
    try {
      // JRaft would allocate whatever the file's two lengths say.
      ByteBuf in = Unpooled.wrappedBuffer(Files.readAllBytes(file));
      in.readSlice(in.readInt());
      in.readSlice(in.readInt());
      list.loadFromFile(file.toString());
    } catch (IOException | RuntimeException e) {
      throw new DamagedException(file, e.toString());
    }
    if (!list.hasMeta()) {
      throw new DamagedException(file, "it cannot be read");
    }
    return list;
  }

  /** Makes the list name just the files that the checked state does. */
  static void mendNames(LocalSnapshotMetaTable list, SnapshotFile state) throws IOException {
    Map<String, LocalFileMeta> files = new HashMap<>();
    files.put(SnapshotFile.NAME, LocalFileMeta.getDefaultInstance());
    state.parts().forEach(part -> files.put(part.name(), part.description()));
    if (!list.listFiles().equals(files.keySet())) {
      list.listFiles().retainAll(files.keySet());
      files.forEach(list::addFile);
      list.saveToFile(listIn(state.path().resolveSibling("")).toString());
    }
  }

  private static Path listIn(Path snapshot) {
    return snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
  }

  @Override
  public @Nullable SnapshotWriter create() {
    SnapshotWriter plain = super.create();
    for (int left = CREATIONS; plain == null && left > 0; left--) {
      folder.awaitRoomForSnapshot();
      plain = super.create();
    }
    if (plain == null) {
      return null;
    }
    return new LocalSnapshotWriter(plain.getPath(), this, options) {
      @Override
      public boolean sync() throws IOException {
        boolean synced = Reserve.using(Path.of(getPath()), super::sync);
        long newest = getLastSnapshotIndex();
        lists.keySet().retainAll(Set.of(newest));
        if (getSnapshotIndex() != newest) { // Otherwise JRaft keeps the snapshot that it has.
          lists.put(getSnapshotIndex(), Files.readAllBytes(listIn(Path.of(getPath()))));
        }
        return synced;
      }
    };
  }

  /** JRaft first calls this as it starts, just after {@link Recovery} has checked the list. */
  @Override
  public synchronized @Nullable SnapshotReader open() {
    try {
      mendNewestList();
      while (true) {
        SnapshotReader reader = super.open();
        // The damage may have come just before JRaft read the list.
        if (!mendNewestList()) {
          return reader;
        }
        if (reader != null) {
          reader.close();
        }
      }
    } catch (IOException e) {
      LOG.error("cannot mend the snapshot in {}: {}", folder.snapshots(), e.toString());
      return null;
    }
  }

  /** Returns whether it was damaged or gone. */
  private boolean mendNewestList() throws IOException {
    long index = getLastSnapshotIndex();
    try {
      return index != 0 && mendList(index);
    } catch (IOException e) {
      if (index == getLastSnapshotIndex()) {
        throw e;
      }
      return true; // A newer snapshot has replaced its folder.
    }
  }

  private boolean mendList(long index) throws IOException {
    Path file = listIn(folder.snapshot(index));
    byte[] found = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    byte[] sound = lists.computeIfAbsent(index, _ -> found);
    if (Arrays.equals(found, sound)) {
      return false;
    }
    Durable.replace(file, sound);
    LOG.warn("{} was damaged, and has been written again", file);
    return true;
  }

  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copying) {
    return SnapshotFetch.begin(this, uri, copying, shortfall);
  }
}
