package dev.tern.consensus.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The envelope of every small file and file header: four letters, a 32-bit version, the body, and a
 * CRC-32C of all that.
 */
enum FileEnvelope {
  SEGMENT("TLOG", "log segment", 1),
  END("TEND", "mark of the log's end", 1),
  VOTE("TVOT", "vote file", 1),
  LIVES("TLIV", "list of lives", 1),
  CERTIFICATES("TCRT", "list of certificates", 1),
  DOUBT("TDBT", "doubt", 1),
  GROWTH("TGRW", "list of newcomers", 1),
  NOTE("TNOT", "boot note", 1),
  SNAPSHOT("TSNP", "snapshot or backup", 2);

  static final int OVERHEAD_BYTES = 12;

  private final String magic;
  private final String description;
  private final int newestVersion;

  FileEnvelope(String magic, String description, int newestVersion) {
    this.newestVersion = newestVersion;
    this.magic = magic;
    this.description = description;
  }

  byte[] wrap(Consumer<ByteBuf> body) {
    return wrap(newestVersion, body);
  }

  byte[] wrap(int version, Consumer<ByteBuf> body) {
    return Wire.toBytes(out -> write(out, version, body));
  }

  /** The same in a heap buffer that the caller uses again, for what is written at every append. */
  ByteBuf wrapIn(ByteBuf scratch, Consumer<ByteBuf> body) {
    return write(scratch.clear(), newestVersion, body);
  }

  private ByteBuf write(ByteBuf out, int version, Consumer<ByteBuf> body) {
    out.writeCharSequence(magic, US_ASCII);
    body.accept(out.writeInt(version));
    return out.writeInt(checksum(out.array(), 0, out.writerIndex()));
  }

  /** Returns the body. An intact file of a newer version is not damage, and is refused. */
  ByteBuf unwrap(Object file, byte[] bytes) throws IOException {
    if (bytes.length < OVERHEAD_BYTES
        || !Arrays.equals(bytes, 0, 4, magic.getBytes(US_ASCII), 0, 4)) {
      throw new DamagedException(file, "it does not begin like a Tern " + description);
    }
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    int end = bytes.length - Integer.BYTES;
    if (in.getInt(end) != checksum(bytes, 0, end)) {
      throw new DamagedException(file, "its checksum is wrong");
    }
    if (version(bytes) < 1 || version(bytes) > newestVersion) {
      throw new IOException(
          "%s has format %d, and this version of Tern reads formats up to %d"
              .formatted(file, version(bytes), newestVersion));
    }
    return in.slice(8, end - 8);
  }

  static int version(byte[] sealed) {
    return Unpooled.wrappedBuffer(sealed).getInt(4);
  }

  static int checksum(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
