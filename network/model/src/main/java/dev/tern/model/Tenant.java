package dev.tern.model;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The owner of networks, routers, subnets, security groups and ports. */
public record Tenant(int key, String name, long revision, Quota quota) implements Resource {
  /** The quotas that are stored in this order. Any other is an addition. */
  private static final List<Kind> FIRST_QUOTAS =
      List.of(Kind.NETWORK, Kind.ROUTER, Kind.SUBNET, Kind.SECURITY_GROUP, Kind.PORT);

  private static final int QUOTA_TAG = 1;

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
  }

  static Tenant read(int tenant, int key, String name, long revision, ByteBuf in) {
    Quota quota = Quota.NONE;
    for (Kind kind : FIRST_QUOTAS) {
      quota = quota.with(kind, in.readInt());
    }
    return new Tenant(key, name, revision, quota);
  }

  @Override
  public @Nullable Tenant withAddition(int tag, ByteBuf in) {
    return tag == QUOTA_TAG
        ? new Tenant(key, name, revision, quota.with(Kind.read(in), in.readInt()))
        : null;
  }
}
