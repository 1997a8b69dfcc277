package dev.tern.node;

import io.netty.buffer.ByteBuf;

/** How a link's incoming bytes are cut into frames. A frame includes its length field. */
public enum Framing {
  /** Between controllers: a 32-bit length of the whole frame comes first. See {@link Wire}. */
  TERN(4, 4, 16 << 20),
  /** To switches: the 16-bit length at offset 2 of the OpenFlow header. */
  OPENFLOW(4, 8, 0xffff);

  private final int prefixBytes;
  private final int minBytes;
  private final int maxBytes;

  Framing(int prefixBytes, int minBytes, int maxBytes) {
    this.prefixBytes = prefixBytes;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the length of the frame at the reader index, or 0 if it has not fully arrived.
   *
   * @throws ProtocolException if no frame can have that length
   */
  public int wholeFrame(ByteBuf in) {
    if (in.readableBytes() < prefixBytes) {
      return 0;
    }
    int at = in.readerIndex();
    int length =
        switch (this) {
          case TERN -> in.getInt(at);
          case OPENFLOW -> in.getUnsignedShort(at + 2);
        };
    if (length < minBytes || length > maxBytes) {
      throw new ProtocolException("impossible frame length " + length);
    }
    return in.readableBytes() < length ? 0 : length;
  }
}
