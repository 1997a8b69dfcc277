package dev.tern.check;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A place in a file of lines. It holds the file open only while reading, since there are many. */
final class LogCursor {
  interface LineHandler {
    /** Returns false to stop before this line, which the next read then offers again. */
    boolean accept(byte[] bytes, int start, int stop);
  }

  private final Path file;
  private long offset;
  private long linesPassed;

  LogCursor(Path file) {
    this.file = file;
  }

  long lineNumber() {
    return linesPassed + 1;
  }

  /** Offers each whole line. A last line with no newline was never confirmed, and is left. */
  void read(LineHandler handler) throws IOException {
    try (var channel = FileChannel.open(file)) {
      byte[] bytes = new byte[64 << 10];
      while (true) {
        int length = channel.read(ByteBuffer.wrap(bytes), offset);
        int start = 0;
        for (int i = 0; i < length; i++) {
          if (bytes[i] == '\n') {
            if (!handler.accept(bytes, start, i)) {
              return;
            }
            offset += i + 1 - start;
            linesPassed++;
            start = i + 1;
          }
        }
        if (length < bytes.length) {
          return;
        }
        if (start == 0) {
          bytes = new byte[2 * bytes.length];
        }
      }
    }
  }
}
