package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.net.LogDoubt;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.PendingVoters;
import dev.tern.node.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data folder, read and checked at start. Damage makes it an old disk, which the restart gate
 * knows how to handle: a damaged log is cut before the damage, and any other damaged file empties
 * the folder. Either makes it {@link DataLossMarker}. Nothing is destroyed but a torn last append;
 * the rest goes to a subfolder.
 *
 * @param snapshot the default instance if there is none
 * @param state that snapshot's content
 */
record Recovery(
    Vote vote,
    Map<String, Long> lives,
    Map<String, Long> certificates,
    LogDoubt doubt,
    PendingVoters growth,
    SnapshotMeta snapshot,
    @Nullable SnapshotFile state,
    LogScan log) {
  static final String LOG_FOLDER = "log";
  static final String SNAPSHOT_FOLDER = "snapshot";

  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /**
   * Reads the folder and leaves it fit for use.
   *
   * @param alone whether no peer could make up for damage, in which case it is refused
   */
  static Recovery of(Path folder, String member, boolean alone) throws IOException {
    secureLastWrites(folder);
    Recovery found;
    try {
      found = read(folder, member);
      if (!alone && found.uncounted() && found.members().equals(List.of(member))) {
        // JRaft would elect it at once. No change was saved on the strength of this copy.
        for (Segment segment : found.log.segments) {
          segment.close();
        }
        throw new DamagedException(
            folder, "its copy of the log ends at a time when " + member + " had no peers");
      }
    } catch (DamagedException e) {
      Path aside = aside(folder, String.valueOf(e.getMessage()), alone);
      for (String part :
          List.of(
              SNAPSHOT_FOLDER,
              LOG_FOLDER,
              Vote.FILE,
              NamesFile.LIVES.fileName,
              NamesFile.CERTIFICATES.fileName,
              DoubtFile.FILE,
              GrowthFile.FILE)) {
        if (Files.exists(folder.resolve(part))) {
          Disk.rename(folder.resolve(part), aside.resolve(part));
        }
      }
      found = read(folder, member);
    }
    if (found.log.damage != null) {
      Path aside = aside(folder, found.log.damage, alone);
      for (Path file : found.log.damaged) {
        Durable.replace(aside.resolve(file.getFileName()), Files.readAllBytes(file));
      }
    }
    found.log.repair();
    return found;
  }

  /**
   * The last process may have ended before a sync, or because one failed. Only the last segment is
   * written in place. Every other file gets its name after a good sync, so only names can be
   * unsure.
   */
  private static void secureLastWrites(Path folder) throws IOException {
    Durable.createFolder(folder.resolve(LOG_FOLDER));
    Durable.createFolder(folder.resolve(SNAPSHOT_FOLDER));
    List<Path> segments = LogScan.files(folder.resolve(LOG_FOLDER));
    if (!segments.isEmpty()) {
      Durable.rewrite(segments.getLast());
    }
    Disk.syncParent(folder.resolve(Vote.FILE));
    Path snapshot = newestSnapshot(folder.resolve(SNAPSHOT_FOLDER));
    if (snapshot != null) {
      Disk.syncParent(snapshot);
    }
  }

  /**
   * The voters as the folder has them, with any whose removal is under way; none if it is empty.
   */
  List<String> members() {
    Stream<PeerId> peers;
    if (log.configurations.isEmpty() || log.endsBefore(snapshot.getLastIncludedIndex())) {
      peers =
          Stream.concat(snapshot.getPeersList().stream(), snapshot.getOldPeersList().stream())
              .map(PeerId::parsePeer);
    } else {
      var last = log.configurations.getLast();
      peers =
          Stream.of(last.getPeers(), last.getOldPeers())
              .filter(Objects::nonNull)
              .flatMap(List::stream);
    }
    return PeerNames.names(new Configuration(peers.distinct().toList()));
  }

  /** See {@link EndMark.Found}. The last append may have ended before it could change the mark. */
  boolean uncounted() {
    LogEnd end = log.end.max(DataFolder.endOf(snapshot));
    return end.equals(LogEnd.EMPTY) || (log.mark.uncounted() && end.term() < vote.term());
  }

  private static Path aside(Path folder, String damage, boolean alone) throws IOException {
    if (alone) {
      throw new IOException(
          damage + "; there is no other input controller to repair it from, so restore a backup");
    }
    Path aside =
        LongStream.iterate(System.currentTimeMillis(), millis -> millis + 1)
            .mapToObj(millis -> folder.resolve("damaged-" + millis))
            .filter(path -> !Files.exists(path))
            .findFirst()
            .orElseThrow();
    LOG.warn("{}; keeping it in {}, and fetching what is lost from the leader", damage, aside);
    DataLossMarker.mark(folder);
    Durable.createFolder(aside);
    return aside;
  }

  private static Recovery read(Path folder, String member) throws IOException {
    Path voteFile = folder.resolve(Vote.FILE);
    Vote vote = Files.exists(voteFile) ? Vote.read(voteFile) : new Vote(member, 0, 0, "");
    if (!vote.member().equals(member)) {
      throw new IOException(
          "%s is the data folder of %s, not of %s".formatted(folder, vote.member(), member));
    }
    Durable.createFolder(folder.resolve(LOG_FOLDER));
    Durable.createFolder(folder.resolve(SNAPSHOT_FOLDER));
    Path newest = newestSnapshot(folder.resolve(SNAPSHOT_FOLDER));
    SnapshotMeta snapshot = SnapshotMeta.getDefaultInstance();
    SnapshotFile state = null;
    if (newest != null) {
      LocalSnapshotMetaTable list = SnapshotFolders.readList(newest);
      snapshot = list.getMeta();
      state = SnapshotFile.check(newest, snapshot);
      SnapshotFolders.mendNames(list, state);
    }
    var log = new LogScan(folder.resolve(LOG_FOLDER), DataFolder.endOf(snapshot));
    if (vote.term() == 0 && (snapshot.getLastIncludedIndex() > 0 || !log.segments.isEmpty())) {
      throw new DamagedException(folder, "its vote file is missing");
    }
    return new Recovery(
        vote,
        NamesFile.LIVES.read(folder),
        NamesFile.CERTIFICATES.read(folder),
        DoubtFile.read(folder),
        GrowthFile.read(folder),
        snapshot,
        state,
        log);
  }

  private static @Nullable Path newestSnapshot(Path snapshots) throws IOException {
    try (var folders = Files.list(snapshots)) {
      return folders
          .filter(path -> path.getFileName().toString().matches("snapshot_\\d{1,18}"))
          .max(Comparator.comparingLong(Recovery::snapshotIndex))
          .orElse(null);
    }
  }

  private static long snapshotIndex(Path folder) {
    return Long.parseLong(
        folder.getFileName().toString().substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()));
  }
}
