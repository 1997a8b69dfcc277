package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import dev.tern.consensus.StateMachine;
import io.netty.buffer.ByteBuf;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * A file beside a {@link SnapshotFile} that holds one {@link StateMachine.Part}, and nothing else.
 * It never changes once written, since snapshots share it by hard links.
 */
public record SnapshotPart(long id, long bytes, int checksum) {
  static final int ENCODED_BYTES = 20;

  static SnapshotPart create(Path folder, StateMachine.Part part) throws IOException {
    Path file = folder.resolve(name(part.id()));
    var crc = new CRC32C();
    try (var out =
        new BufferedOutputStream(
            new CheckedOutputStream(Durable.create(file), crc), SnapshotFile.BUFFER_BYTES)) {
      part.content().writeTo(out);
    }
    return new SnapshotPart(part.id(), Files.size(file), (int) crc.getValue());
  }

  static SnapshotPart read(ByteBuf in) {
    return new SnapshotPart(in.readLong(), in.readLong(), in.readInt());
  }

  void write(ByteBuf out) {
    out.writeLong(id).writeLong(bytes).writeInt(checksum);
  }

  public String name() {
    return name(id);
  }

  private static String name(long id) {
    return "part-" + HexFormat.of().toHexDigits(id);
  }

  /** By this, a member that is sent a snapshot knows the parts that it already has. */
  public LocalFileMeta description() {
    return LocalFileMeta.newBuilder().setChecksum(bytes + ":" + checksum).build();
  }

  /** Whether the file is there, and has the content of a {@link #description}. */
  static boolean holds(Path file, LocalFileMeta description) {
    try (var in = Files.newInputStream(file)) {
      long bytes = Files.size(file);
      return new SnapshotPart(0, bytes, SnapshotFile.checksum(in, bytes))
          .description()
          .equals(description);
    } catch (IOException _) {
      return false;
    }
  }

  void check(Path folder) throws IOException {
    Path file = folder.resolve(name());
    if (!Files.exists(file)) {
      throw new DamagedException(folder, "it has no file " + name());
    }
    try (var in = Files.newInputStream(file)) {
      if (Files.size(file) != bytes || SnapshotFile.checksum(in, bytes) != checksum) {
        throw new DamagedException(file, "it is cut short, or its checksum is wrong");
      }
    }
  }
}
