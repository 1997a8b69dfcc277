package dev.tern.model;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The owner of networks, routers, subnets, security groups and ports.
 *
 * @param share how many tenants' worth of requests it may make
 */
public record Tenant(int key, String name, long revision, Quota quota, int share)
    implements Resource {
  /** The quotas that are stored in this order. Any other is an addition. */
  private static final List<Kind> FIRST_QUOTAS =
      List.of(Kind.NETWORK, Kind.ROUTER, Kind.SUBNET, Kind.SECURITY_GROUP, Kind.PORT);

  private static final int QUOTA_TAG = 1;
  private static final int SHARE_TAG = 2;

  @Override
  public Kind kind() {
    return Kind.TENANT;
  }

  @Override
  public int tenant() {
    return key;
  }

  @Override
  public void writeFields(ByteBuf out) {
    FIRST_QUOTAS.forEach(kind -> out.writeInt(quota.of(kind)));
    for (Kind kind : Kind.values()) {
      if (quota.of(kind) != Quota.UNSET && !FIRST_QUOTAS.contains(kind)) {
        out.writeByte(QUOTA_TAG).writeByte(kind.id()).writeInt(quota.of(kind));
      }
    }
    if (share != 1) {
      out.writeByte(SHARE_TAG).writeByte(share);
    }
  }

  static Tenant read(int tenant, int key, String name, long revision, ByteBuf in) {
    Quota quota = Quota.NONE;
    for (Kind kind : FIRST_QUOTAS) {
      quota = quota.with(kind, in.readInt());
    }
    return new Tenant(key, name, revision, quota, 1);
  }

  @Override
  public @Nullable Tenant withAddition(int tag, ByteBuf in) {
    return switch (tag) {
      case QUOTA_TAG ->
          new Tenant(key, name, revision, quota.with(Kind.read(in), in.readInt()), share);
      case SHARE_TAG -> new Tenant(key, name, revision, quota, in.readUnsignedByte());
      default -> null;
    };
  }
}
