package dev.tern.input.history;

import dev.tern.confirm.Installs;
import dev.tern.node.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers across a restart how far every switch had confirmed, which nobody can learn again from
 * a switch that is dead. The file is only a cache, and may be a moment old.
 */
public final class InstalledMark {
  private static final Logger LOG = LoggerFactory.getLogger(InstalledMark.class);
  private static final int BYTES = 3 * Long.BYTES;

  private final Path file;
  private final AtomicBoolean writing = new AtomicBoolean();
  private long written;
  private long foundCluster;
  private long foundGroup;

  /** Tells what the file holds, if it is whole. */
  public InstalledMark(Path file, Installs installs) {
    this.file = file;
    try {
      var in = ByteBuffer.wrap(Files.readAllBytes(file));
      if (in.remaining() == BYTES) {
        long cluster = in.getLong();
        long group = in.getLong();
        if (in.getLong() == Digests.HASH.hashLongLongToLong(cluster, group)) {
          written = group;
          foundCluster = cluster;
          foundGroup = group;
          installs.recall(cluster, group);
        }
      }
    } catch (IOException e) {
      LOG.debug("no installed group is remembered", e);
    }
  }

  /** The group that the file held at the start, or 0 if that was not this cluster's. */
  public long recalled(long cluster) {
    return cluster == foundCluster ? foundGroup : 0;
  }

  /** Saves the group if it is new, and does not wait for the disk. One thread calls this. */
  public void raise(long cluster, long group) {
    if (group > written && !writing.getAndSet(true)) {
      written = group;
      Thread.startVirtualThread(() -> write(cluster, group));
    }
  }

  private void write(long cluster, long group) {
    var out = ByteBuffer.allocate(BYTES).putLong(cluster).putLong(group);
    out.putLong(Digests.HASH.hashLongLongToLong(cluster, group));
    try (var to = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      to.write(out.flip());
    } catch (IOException e) {
      LOG.debug("cannot remember the installed group", e);
    } finally {
      writing.set(false);
    }
  }
}
