package dev.tern.input.rollout;

import dev.tern.node.ArrayBuf;
import dev.tern.node.Digests;
import dev.tern.node.Disk;
import dev.tern.node.Wire;
import dev.tern.node.map.Rollout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's copy of a {@link Rollout} that the log cannot take yet, and then its digest. */
record OrderFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(OrderFile.class);

  /** Null also if it is damaged, since the other members have it too. */
  @Nullable Rollout read() {
    try {
      byte[] bytes = Files.readAllBytes(path);
      byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Long.BYTES));
      if (body.length > 0 && ByteBuffer.wrap(bytes).getLong(body.length) == Digests.of(body)) {
        return Rollout.read(ArrayBuf.of(body));
      }
      LOG.warn("{} is damaged; going by the other input controllers", path);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      LOG.warn("cannot read {}; going by the other input controllers", path, e);
    }
    return null;
  }

  /** Returns once it would survive a loss of power. */
  void write(Rollout rollout) throws IOException {
    byte[] body = Wire.toBytes(rollout::write);
    Path next = path.resolveSibling(path.getFileName() + ".new");
    Files.write(
        next,
        ByteBuffer.allocate(body.length + Long.BYTES).put(body).putLong(Digests.of(body)).array());
    Disk.sync(next);
    Disk.rename(next, path);
  }
}
