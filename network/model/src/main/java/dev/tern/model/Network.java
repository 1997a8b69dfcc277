package dev.tern.model;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * One Ethernet segment. Networks and routers share one space of keys, which fit a 24-bit VNI.
 *
 * @param mtu 0 if it was saved before networks had one
 * @param segment set for a provider network, whose guests are on that physical segment
 * @param broadcast whether broadcasts and multicasts reach its ports
 */
public record Network(
    int tenant,
    int key,
    String name,
    long revision,
    int mtu,
    @Nullable PhysicalSegment segment,
    boolean broadcast)
    implements Resource {
  /** What an underlay of 1,500 bytes leaves after Geneve. */
  public static final int DEFAULT_MTU = 1450;

  /** The least that IPv6 allows. */
  public static final int LEAST_MTU6 = 1280;

  private static final int MTU_TAG = 1;
  private static final int SEGMENT_TAG = 2;
  private static final int BROADCAST_TAG = 3;

  public Network(int tenant, int key, String name, long revision) {
    this(tenant, key, name, revision, 0, null, false);
  }

  public int mtuOrDefault() {
    return mtu == 0 ? DEFAULT_MTU : mtu;
  }

  @Override
  public Kind kind() {
    return Kind.NETWORK;
  }

  @Override
  public void writeFields(ByteBuf out) {
    if (mtu != 0) {
      out.writeByte(MTU_TAG).writeShort(mtu);
    }
    if (segment != null) {
      segment.writeTo(out.writeByte(SEGMENT_TAG));
    }
    if (broadcast) {
      out.writeByte(BROADCAST_TAG);
    }
  }

  static Network read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Network(tenant, key, name, revision);
  }

  @Override
  public @Nullable Network withAddition(int tag, ByteBuf in) {
    return switch (tag) {
      case MTU_TAG ->
          new Network(tenant, key, name, revision, in.readUnsignedShort(), segment, broadcast);
      case SEGMENT_TAG ->
          new Network(tenant, key, name, revision, mtu, PhysicalSegment.read(in), broadcast);
      case BROADCAST_TAG -> new Network(tenant, key, name, revision, mtu, segment, true);
      default -> null;
    };
  }
}
