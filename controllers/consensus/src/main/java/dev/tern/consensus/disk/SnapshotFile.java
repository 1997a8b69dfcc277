package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import dev.tern.consensus.StateMachine.Image;
import dev.tern.consensus.StateMachine.Part;
import dev.tern.node.Digests;
import dev.tern.node.Disk;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot or a backup that has been written, or checked from end to end: a sealed header, the
 * state machine's image, and a CRC-32C of what follows the header. In version 2 a list of {@link
 * SnapshotPart}s comes before the image, and those files hold the rest of it. A backup is of
 * version 1, and has the whole image.
 *
 * @param imageBytes without the parts
 */
public record SnapshotFile(Path path, Header header, long imageBytes, List<SnapshotPart> parts) {
  /** Its name in a JRaft snapshot folder. */
  public static final String NAME = "state";

  /** How the transfer of a snapshot ends if the leader's files are unreadable or damaged. */
  public static final RaftError UNUSABLE = RaftError.EBADNODE;

  private static final int HEADER_BYTES = FileEnvelope.OVERHEAD_BYTES + 25;
  static final int BUFFER_BYTES = 64 << 10;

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

  /**
   * Fills a JRaft snapshot folder, and syncs it.
   *
   * @param previous a snapshot whose parts need only be linked, if they are still whole
   */
  public static SnapshotFile create(
      Path folder, Header header, Image image, @Nullable SnapshotFile previous) throws IOException {
    Map<Long, SnapshotPart> linkable = new HashMap<>();
    if (previous != null) {
      previous.parts.forEach(part -> linkable.put(part.id(), part));
    }
    List<SnapshotPart> parts = new ArrayList<>();
    for (Part part : image.parts()) {
      SnapshotPart known = linkable.get(part.id());
      if (previous == null
          || known == null
          || !SnapshotPart.holds(previous.path.resolveSibling(known.name()), known.description())) {
        parts.add(SnapshotPart.create(folder, part));
      } else {
        Path link = folder.resolve(known.name());
        Reserve.using(
            link, () -> Files.createLink(link, previous.path.resolveSibling(known.name())));
        parts.add(known);
      }
    }
    Path file = folder.resolve(NAME);
    try (OutputStream out = Durable.create(file)) {
      write(out, header, parts, image);
    }
    Disk.syncParent(file);
    return new SnapshotFile(
        file, header, Files.size(file) - imageOffset(parts) - Integer.BYTES, parts);
  }

  /** Writes a backup. */
  public static void write(OutputStream out, Header header, Image image) throws IOException {
    write(
        out,
        header,
        List.of(),
        whole -> {
          image.writeTo(whole);
          for (Part part : image.parts()) {
            part.content().writeTo(whole);
          }
        });
  }

  private static void write(OutputStream out, Header header, List<SnapshotPart> parts, Image image)
      throws IOException {
    out.write(
        FileEnvelope.SNAPSHOT.wrap(
            parts.isEmpty() ? 1 : 2,
            body ->
                body.writeLong(header.cluster)
                    .writeBoolean(header.refounded)
                    .writeLong(header.timeMillis)
                    .writeLong(header.metaDigest)));
    var checked = new CheckedOutputStream(CloseShieldOutputStream.wrap(out), new CRC32C());
    try (var buffered = new BufferedOutputStream(checked, BUFFER_BYTES)) {
      if (!parts.isEmpty()) {
        buffered.write(
            Wire.toBytes(
                list -> {
                  list.writeInt(parts.size());
                  parts.forEach(part -> part.write(list));
                }));
      }
      image.writeTo(buffered);
    }
    new DataOutputStream(out).writeInt((int) checked.getChecksum().getValue());
  }

  private static long imageOffset(List<SnapshotPart> parts) {
    return HEADER_BYTES
        + (parts.isEmpty() ? 0 : Integer.BYTES + (long) parts.size() * SnapshotPart.ENCODED_BYTES);
  }

  /** The same snapshot, after its folder or file was renamed. */
  public SnapshotFile movedTo(Path file) {
    return new SnapshotFile(file, header, imageBytes, parts);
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
    long checkedBytes = Files.size(file) - HEADER_BYTES - Integer.BYTES;
    Header header;
    boolean hasParts;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      byte[] sealed = in.readNBytes(HEADER_BYTES);
      ByteBuf body = FileEnvelope.SNAPSHOT.unwrap(file, sealed);
      header = new Header(body.readLong(), body.readBoolean(), body.readLong(), body.readLong());
      hasParts = FileEnvelope.version(sealed) > 1;
      if (checkedBytes < 0 || checksum(in, checkedBytes) != in.readInt()) {
        throw new DamagedException(file, "it is cut short, or its checksum is wrong");
      }
    }
    List<SnapshotPart> parts = hasParts ? listedParts(file) : List.of();
    for (SnapshotPart part : parts) {
      part.check(file.resolveSibling(""));
    }
    return new SnapshotFile(file, header, HEADER_BYTES + checkedBytes - imageOffset(parts), parts);
  }

  private static List<SnapshotPart> listedParts(Path file) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      in.skipNBytes(HEADER_BYTES);
      ByteBuf list =
          Unpooled.wrappedBuffer(in.readNBytes(in.readInt() * SnapshotPart.ENCODED_BYTES));
      List<SnapshotPart> parts = new ArrayList<>();
      while (list.isReadable()) {
        parts.add(SnapshotPart.read(list));
      }
      return parts;
    }
  }

  static int checksum(InputStream in, long bytes) throws IOException {
    var crc = new CRC32C();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (long left = bytes; left > 0; left -= BUFFER_BYTES) {
      crc.update(buffer, 0, in.readNBytes(buffer, 0, (int) Math.min(left, BUFFER_BYTES)));
    }
    return (int) crc.getValue();
  }

  /** The whole image. All files are opened now, so the folder may be deleted while it is read. */
  public InputStream openImage() throws IOException {
    InputStream in = Files.newInputStream(path);
    in.skipNBytes(imageOffset(parts));
    List<InputStream> files = new ArrayList<>();
    files.add(BoundedInputStream.builder().setInputStream(in).setMaxCount(imageBytes).get());
    for (SnapshotPart part : parts) {
      files.add(Files.newInputStream(path.resolveSibling(part.name())));
    }
    return new BufferedInputStream(
        new SequenceInputStream(Collections.enumeration(files)), BUFFER_BYTES);
  }
}
