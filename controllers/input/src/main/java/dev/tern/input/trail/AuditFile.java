package dev.tern.input.trail;

import dev.tern.input.history.SavedChange;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file of the {@link AuditTrail}: a run of {@link AuditBlock}s, named after its first.
 *
 * @param firstMillis nothing in the file before is later, even if a leader's clock went back.
 *     Searches skip that file by this, and it expires by this
 */
public record AuditFile(Path path, long firstGroup, long firstMillis) {
  private static final Pattern NAME = Pattern.compile("([0-9]{18})-([0-9]{1,18})");

  static AuditFile startingWith(AuditBlock block, long latestBefore, Path folder) {
    return named(folder, block.first(), Math.max(block.earliest(), latestBefore));
  }

  /** A {@link PastTrail} names its files alike, with a serial number in place of the group. */
  static AuditFile named(Path folder, long number, long millis) {
    return new AuditFile(folder.resolve("%018d-%d".formatted(number, millis)), number, millis);
  }

  /** Oldest first. */
  static List<AuditFile> in(Path folder) throws IOException {
    List<AuditFile> found = new ArrayList<>();
    try (var listing = Files.isDirectory(folder) ? Files.list(folder) : Stream.<Path>empty()) {
      for (Path path : listing.sorted().toList()) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          found.add(
              new AuditFile(path, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
        }
      }
    }
    return found;
  }

  /** Goes through the blocks whose heads are whole. */
  static final class Reader implements AutoCloseable {
    private final FileChannel channel;
    private long start;
    private long end;

    Reader(AuditFile file) throws IOException {
      channel = FileChannel.open(file.path);
    }

    @Nullable AuditBlock next() throws IOException {
      start = end;
      AuditBlock block = AuditBlock.of(read(0, AuditBlock.HEAD_BYTES));
      if (block == null) {
        block = behindDamage();
      }
      end = block == null ? end : start + block.bytes();
      return block;
    }

    private @Nullable AuditBlock behindDamage() throws IOException {
      byte[] rest = read(0, Integer.MAX_VALUE);
      for (int at = 0; at + AuditBlock.HEAD_BYTES <= rest.length; at++) {
        if (rest[at] == AuditBlock.FORMAT) {
          AuditBlock block =
              AuditBlock.of(Arrays.copyOfRange(rest, at, at + AuditBlock.HEAD_BYTES));
          if (block != null) {
            start += at;
            return block;
          }
        }
      }
      return null;
    }

    /** Where the last block ends. */
    long end() {
      return end;
    }

    byte[] filter(AuditBlock block) throws IOException {
      return Arrays.copyOf(read(AuditBlock.HEAD_BYTES, block.filterBytes()), block.filterBytes());
    }

    @Nullable List<SavedChange> changes(AuditBlock block) throws IOException {
      return block.changes(read(AuditBlock.HEAD_BYTES + block.filterBytes(), block.bodyBytes()));
    }

    private byte[] read(int offset, int length) throws IOException {
      return Channels.newInputStream(channel.position(start + offset)).readNBytes(length);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
