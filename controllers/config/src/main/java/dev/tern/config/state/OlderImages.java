package dev.tern.config.state;

import dev.tern.model.ResourceCodec;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Prepares the {@link Image} of a backup for a restore. From {@link FeatureLevel#MENDED} on, the
 * restored cluster's first entry ends all adoptions. Below that an older member would not, so they
 * are taken out of the image from which every member starts.
 */
public final class OlderImages {
  /** An older switch's fixed fields end with {@code adoptFrom} and one byte. */
  private static final int ADOPTION_FROM_END = Long.BYTES + 1;

  /** A tombstone's switch is followed by a group and a flag. */
  private static final int TOMBSTONE_BYTES = Long.BYTES + 1;

  private final DataInputStream in;
  private final DataOutputStream out;

  private OlderImages(InputStream from, OutputStream to) {
    in = new DataInputStream(from);
    out = new DataOutputStream(to);
  }

  /** It holds one block at a time, and leaves every other byte as it is. */
  public static void copyWithoutAdoptions(InputStream from, OutputStream to) throws IOException {
    new OlderImages(from, to).copy();
  }

  private void copy() throws IOException {
    int magic = copyInt();
    int version = copyInt();
    if (magic == Image.MAGIC && version >= 1 && version < FeatureLevel.MENDED) {
      copyBlock();
      copyResources(version, TOMBSTONE_BYTES);
      // Each of versions 2 to 4 added a block.
      for (int added = 2; added <= Math.min(version, 4); added++) {
        copyBlock();
      }
      for (int sections = version >= 5 ? copyInt() : 0; sections > 0; sections--) {
        var _ = copyInt();
        copyBlock();
      }
      for (int blocks = copyInt(); blocks > 0; blocks--) {
        copyResources(version, 0);
      }
    }
    in.transferTo(out);
    out.flush();
  }

  private int copyInt() throws IOException {
    int value = in.readInt();
    out.writeInt(value);
    return value;
  }

  private void copyBlock() throws IOException {
    Image.writeBlock(out, Image.readBlock(in));
  }

  private void copyResources(int version, int bytesAfterEach) throws IOException {
    byte[] bytes = Image.readBlock(in);
    ByteBuf block = Unpooled.wrappedBuffer(bytes);
    for (int count = Wire.readCount(block); count > 0; count--) {
      ByteBuf record = version >= 3 ? block.readSlice(block.readInt()) : block;
      if (ResourceCodec.readWithoutAdditions(record) instanceof Switch) {
        record.setLong(record.readerIndex() - ADOPTION_FROM_END, 0);
      }
      block.skipBytes(bytesAfterEach);
    }
    Image.writeBlock(out, bytes);
  }
}
