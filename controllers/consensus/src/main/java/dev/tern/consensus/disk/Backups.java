package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.tern.consensus.UniqueIds;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.ClusterFile;
import dev.tern.node.Disk;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Set;

/** Keeping a backup, and making a new cluster's first data folder from one. */
public final class Backups {
  private static final Set<String> HARMLESS = Set.of("lock", "lost+found");

  private Backups() {}

  /** Saves a download, readable by its owner only. The file appears only if it is whole. */
  public static SnapshotFile save(byte[] download, Path file) throws IOException {
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".tern-backup", null);
    try {
      try (OutputStream out = Durable.create(draft)) {
        out.write(download);
      }
      SnapshotFile checked = SnapshotFile.check(draft);
      Disk.rename(draft, file);
      return checked.movedTo(file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /**
   * Fills one input controller's empty data folder. The others start empty and copy from it.
   *
   * @return the new cluster's id
   */
  public static long restore(Path backup, ClusterFile cluster, String name, Path data)
      throws IOException {
    if (!cluster.inputs().contains(cluster.member(name))) {
      throw new IllegalArgumentException(name + " is not an input controller");
    }
    if (Files.isDirectory(backup)) {
      throw new IllegalArgumentException(backup + " is a folder, not a backup file");
    }
    SnapshotFile source = SnapshotFile.check(backup);
    try (var _ = DataFolder.lock(data.toAbsolutePath());
        var present = Files.list(data)) {
      if (present.anyMatch(file -> !HARMLESS.contains(file.getFileName().toString()))) {
        throw new IOException(data + " is not empty; move it away first");
      }
      long clusterId = UniqueIds.next();
      writeSnapshot(source, clusterId, cluster, data.resolve(Recovery.SNAPSHOT_FOLDER));
      new Vote(name, clusterId, 1, name).write(data.resolve(Vote.FILE));
      handToOwner(data);
      return clusterId;
    }
  }

  /** Root may restore into a folder that was made for the controller's user. */
  private static void handToOwner(Path data) throws IOException {
    UserPrincipal owner = Files.getOwner(data);
    for (String part : List.of(Recovery.SNAPSHOT_FOLDER, Vote.FILE, "lock")) {
      try (var files = Files.walk(data.resolve(part))) {
        for (Path file : files.toList()) {
          if (!Files.getOwner(file).equals(owner)) {
            Files.setOwner(file, owner);
          }
        }
      }
    }
  }

  private static void writeSnapshot(
      SnapshotFile source, long clusterId, ClusterFile cluster, Path folder) throws IOException {
    var builder = SnapshotMeta.newBuilder().setLastIncludedIndex(1).setLastIncludedTerm(1);
    for (Member input : cluster.inputs()) {
      builder.addPeers(PeerNames.id(input.name()).toString());
    }
    SnapshotMeta meta = builder.build();
    var header = new SnapshotFile.Header(clusterId, true, source.header().timeMillis(), 0);
    var options = new RaftOptions();
    options.setSyncMeta(true);
    Durable.createFolder(folder.toAbsolutePath());
    SnapshotWriter writer = new LocalSnapshotStorage(folder.toString(), "", options).create();
    try (InputStream image = source.openImage()) {
      SnapshotFile.create(
          Path.of(writer.getPath()), header.describing(meta), image::transferTo, null);
    }
    writer.addFile(SnapshotFile.NAME);
    writer.saveMeta(meta);
    writer.close();
  }
}
