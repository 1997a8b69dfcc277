package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.tern.consensus.StateMachine.Image;
import dev.tern.node.Digests;
import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/**
 * A snapshot or a backup that has been checked from end to end: a sealed header, the state
 * machine's image, and a CRC-32C of the image.
 */
public record SnapshotFile(Path path, Header header, long imageBytes) {
  /** Its name in a JRaft snapshot folder. */
  public static final String NAME = "state";

  private static final int HEADER_BYTES = Seal.OVERHEAD_BYTES + 25;
  private static final int BUFFER_BYTES = 64 << 10;

  /**
   * What the log itself must know to carry on from an image.
   *
   * @param refounded whether the image comes from a backup, and has yet to be given this id
   * @param metaDigest of the JRaft file beside it, which has no checksum of its own; 0 in a backup
   */
  public record Header(long cluster, boolean refounded, long timeMillis, long metaDigest) {
    public Header describing(SnapshotMeta meta) {
      return new Header(cluster, refounded, timeMillis, Digests.of(meta.toByteArray()));
    }
  }

  /** Writes a file and syncs it. */
  public static void write(Path file, Header header, Image image) throws IOException {
    try (OutputStream out = Durable.create(file)) {
      write(out, header, image);
    }
  }

  public static void write(OutputStream out, Header header, Image image) throws IOException {
    out.write(
        Seal.SNAPSHOT.wrap(
            body ->
                body.writeLong(header.cluster)
                    .writeBoolean(header.refounded)
                    .writeLong(header.timeMillis)
                    .writeLong(header.metaDigest)));
    var checked = new CheckedOutputStream(CloseShieldOutputStream.wrap(out), new CRC32C());
    try (var buffered = new BufferedOutputStream(checked, BUFFER_BYTES)) {
      image.writeTo(buffered);
    }
    new DataOutputStream(out).writeInt((int) checked.getChecksum().getValue());
  }

  /** Checks the state file of a JRaft snapshot folder. */
  public static SnapshotFile check(Path folder, SnapshotMeta meta) throws IOException {
    Path file = folder.resolve(NAME);
    if (!Files.exists(file)) {
      throw new DamagedException(folder, "it has no file " + NAME);
    }
    SnapshotFile snapshot = check(file);
    if (!snapshot.header.describing(meta).equals(snapshot.header)) {
      throw new DamagedException(folder, "its files do not belong together");
    }
    return snapshot;
  }

  public static SnapshotFile check(Path file) throws IOException {
    long imageBytes = Files.size(file) - HEADER_BYTES - Integer.BYTES;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      ByteBuf body = Seal.SNAPSHOT.unwrap(file, in.readNBytes(HEADER_BYTES));
      var header =
          new Header(body.readLong(), body.readBoolean(), body.readLong(), body.readLong());
      var crc = new CRC32C();
      for (long left = imageBytes; left > 0; left -= BUFFER_BYTES) {
        crc.update(in.readNBytes((int) Math.min(left, BUFFER_BYTES)));
      }
      if (imageBytes < 0 || in.readInt() != (int) crc.getValue()) {
        throw new DamagedException(file, "it is cut short, or its checksum is wrong");
      }
      return new SnapshotFile(file, header, imageBytes);
    }
  }

  public InputStream openImage() throws IOException {
    InputStream in = Files.newInputStream(path);
    in.skipNBytes(HEADER_BYTES);
    return new BufferedInputStream(
        BoundedInputStream.builder().setInputStream(in).setMaxCount(imageBytes).get(),
        BUFFER_BYTES);
  }
}
