package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.tern.consensus.net.PeerNames;
import io.prometheus.metrics.core.metrics.Histogram;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DataFolder} behind JRaft's storage interfaces. The first failure is reported, and every
 * later write fails too: what a failed sync left on disk is unknown.
 */
final class RaftStorage implements JRaftServiceFactory {
  private static final Histogram APPEND_SECONDS =
      Histogram.builder()
          .name("tern_log_append_seconds")
          .help("Time to write and sync entries on this input controller")
          .classicOnly()
          .classicExponentialUpperBounds(0.0001, 2, 14)
          .register();

  private final DataFolder folder;
  private final Consumer<RuntimeException> failed;
  private volatile boolean broken;

  RaftStorage(DataFolder folder, Consumer<RuntimeException> failed) {
    this.folder = folder;
    this.failed = failed;
  }

  private boolean attempt(DataFolder.Write write) {
    try {
      if (!broken) {
        folder.timed(write);
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
    return !broken;
  }

  private void fail(Exception cause) {
    broken = true;
    failed.accept(folder.unusable(cause));
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new Entries();
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new Votes();
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new SnapshotFolders(folder, options.getRaftOptions());
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }

  private final class Entries implements LogStorage {
    @Override
    public boolean init(LogStorageOptions options) {
      for (LogEntry entry : folder.configurationsAtStart()) {
        List<PeerId> before = Objects.requireNonNullElse(entry.getOldPeers(), List.of());
        options
            .getConfigurationManager()
            .add(
                new ConfigurationEntry(
                    entry.getId(), new Configuration(entry.getPeers()), new Configuration(before)));
      }
      return true;
    }

    @Override
    public long getFirstLogIndex() {
      return folder.log().firstIndex();
    }

    @Override
    public long getLastLogIndex() {
      return folder.log().end().index();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
      try {
        return folder.log().read(index);
      } catch (IOException e) {
        fail(e);
        return null;
      }
    }

    @Deprecated
    @Override
    public long getTerm(long index) {
      LogEntry entry = getEntry(index);
      return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
      try (var _ = APPEND_SECONDS.startTimer()) {
        return attempt(() -> folder.append(entries)) ? entries.size() : 0;
      }
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
      return attempt(() -> folder.dropBefore(firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
      return attempt(() -> folder.dropAfter(lastIndexKept));
    }

    @Override
    public boolean reset(long nextLogIndex) {
      return attempt(() -> folder.dropAfter(0));
    }

    @Override
    public void shutdown() {}
  }

  private final class Votes implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
      return true;
    }

    @Override
    public long getTerm() {
      return Math.max(folder.promises().term(), folder.unsavedTerm());
    }

    @Override
    public PeerId getVotedFor() {
      String name = folder.promises().vote();
      return name.isEmpty() ? PeerId.emptyPeer() : PeerNames.id(name);
    }

    @Override
    public boolean setTerm(long term) {
      return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
      return setTermAndVotedFor(getTerm(), candidate);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
      String name = candidate.isEmpty() ? "" : PeerNames.name(candidate.getEndpoint());
      return attempt(() -> folder.saveVote(term, name));
    }

    @Override
    public void shutdown() {}
  }
}
