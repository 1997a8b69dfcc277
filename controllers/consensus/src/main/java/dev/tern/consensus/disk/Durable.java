package dev.tern.consensus.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.node.Disk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;

/** File operations that survive a power loss once they return. */
final class Durable {
  /** Large files are synced in pieces of this size, so that the log's syncs never wait for more. */
  static final int PIECE_BYTES = 256 << 10;

  private Durable() {}

  static void replace(Path file, byte[] content) throws IOException {
    replace(file, content.length, new ByteArrayInputStream(content));
  }

  /**
   * Makes sure that what a file reads as is also on disk, when it is not known whether its last
   * sync failed. Another sync would not do: Linux reports a failure once, and then counts those
   * pages as written.
   */
  static void rewrite(Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      replace(file, Files.size(file), content);
    }
  }

  private static void replace(Path file, long bytes, InputStream content) throws IOException {
    Blanks.Content copy =
        target -> {
          try (OutputStream out = create(target)) {
            IOUtils.copy(content, out, Math.clamp(bytes, 1, PIECE_BYTES));
          }
        };
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    if (Reserve.isTight(file.resolveSibling(""), bytes) && Blanks.replace(file, bytes, copy)) {
      return;
    }
    try {
      copy.writeTo(draft);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    Disk.rename(draft, file);
  }

  static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(folder.resolve("..").normalize());
      Reserve.using(folder, () -> Files.createDirectories(folder));
      Disk.syncParent(folder);
    }
  }

  /**
   * An unbuffered stream whose content is on disk once it is closed. It keeps the blocks of a file
   * that is there.
   */
  static OutputStream create(Path file) throws IOException {
    Reserve.using(file, () -> Files.write(file, new byte[0], CREATE, WRITE));
    // Unlike a channel, this is not closed by an interrupt.
    var target = new RandomAccessFile(file.toFile(), "rw");
    return new OutputStream() {
      private long written;
      private long unsynced;

      @Override
      public void write(int b) throws IOException {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        Reserve.using(
            file,
            () -> {
              target.seek(written);
              target.write(bytes, offset, length);
              return length;
            });
        written += length;
        unsynced += length;
        if (unsynced >= PIECE_BYTES) {
          target.getFD().sync();
          unsynced = 0;
        }
      }

      @Override
      public void close() throws IOException {
        try (target) {
          if (target.length() > written) {
            target.setLength(written);
          }
          target.getFD().sync();
        }
      }
    };
  }
}
