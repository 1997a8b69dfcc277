package dev.tern.input.history;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.Recollection;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers across a restart what each switch had confirmed beyond the log's group for all, which
 * one dead switch holds back. While all switches keep up, nothing is written. The file is only a
 * cache, and may be a moment old.
 */
public final class RecollectionFile {
  private static final Logger LOG = LoggerFactory.getLogger(RecollectionFile.class);

  /** A larger file is written less often. */
  private static final int BYTES_PER_TURN = 256 << 10;

  private final Path file;
  private final Installs installs;
  private final Executor writer;
  private final Semaphore writing = new Semaphore(1);
  private long lastHead;

  // Guarded by the semaphore.
  private long writtenDigest = 1;
  private int turnsToSkip;

  /** Tells what the file holds, if it is whole. */
  public RecollectionFile(Path file, Installs installs, Executor writer) {
    this.file = file;
    this.installs = installs;
    this.writer = writer;
    try {
      byte[] bytes = Files.readAllBytes(file);
      byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Long.BYTES));
      if (body.length > 0 && ByteBuffer.wrap(bytes).getLong(body.length) == Digests.of(body)) {
        installs.recall(Recollection.read(Unpooled.wrappedBuffer(body)));
      }
    } catch (IOException e) {
      LOG.debug("no switch's progress is remembered", e);
    }
  }

  /** One thread calls this a few times a second. It does not wait for the disk. */
  public void keep() {
    boolean behind = installs.installedOnAll() < lastHead;
    lastHead = installs.lastApplied();
    if (!writing.tryAcquire()) {
      return;
    }
    if (behind && turnsToSkip-- <= 0) {
      installs.recollect(known -> writer.execute(() -> write(known)));
    } else {
      writing.release();
    }
  }

  private void write(Recollection known) {
    try {
      byte[] body = Wire.toBytes(known::write);
      long digest = Digests.of(body);
      turnsToSkip = body.length / BYTES_PER_TURN;
      if (digest != writtenDigest && !known.isEmpty()) {
        Path next = file.resolveSibling(file.getFileName() + ".new");
        Files.write(
            next, ByteBuffer.allocate(body.length + Long.BYTES).put(body).putLong(digest).array());
        Files.move(next, file, ATOMIC_MOVE);
        writtenDigest = digest;
      }
    } catch (IOException e) {
      LOG.debug("cannot remember the switches' progress", e);
    } finally {
      writing.release();
    }
  }

  /** Waits for a write that is under way. None follows. Call it while the installs loop runs. */
  public void close() {
    writing.acquireUninterruptibly();
  }
}
