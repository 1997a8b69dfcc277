package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * A hypervisor's switch.
 *
 * @param address its OpenFlow listener
 * @param createdGroup the group that created it, which tells it from an earlier switch with the
 *     same datapath id
 * @param adoptFrom the id of another cluster whose rules on this switch may be replaced, or 0
 * @param deleted whether this is the tombstone of a deleted switch. No two switch records, live or
 *     deleted, share a datapath id
 * @param ovsdb null until the ports that it has by number are to go by their labels
 * @param zone what it fails together with, if that is known
 */
public record Switch(
    int key,
    String name,
    long revision,
    SwitchAddress address,
    long datapathId,
    int tunnelIp,
    long createdGroup,
    long adoptFrom,
    boolean deleted,
    @Nullable SwitchAddress ovsdb,
    @Nullable String zone)
    implements Resource {
  private static final int OVSDB_TAG = 1;
  private static final int ZONE_TAG = 2;

  @Override
  public Kind kind() {
    return Kind.SWITCH;
  }

  @Override
  public int tenant() {
    return SYSTEM_TENANT;
  }

  public Switch tombstone(long deletedAt) {
    return tombstone(deletedAt, adoptFrom);
  }

  public Switch tombstone(long deletedAt, long adoptFrom) {
    return new Switch(
        key,
        name,
        deletedAt,
        address,
        datapathId,
        tunnelIp,
        createdGroup,
        adoptFrom,
        true,
        ovsdb,
        zone);
  }

  /** Whether both are known to be in one zone, however it is capitalised. */
  public boolean sharesZoneWith(Switch other) {
    return zone != null && zone.equalsIgnoreCase(other.zone);
  }

  public Switch unadopted() {
    return new Switch(
        key, name, revision, address, datapathId, tunnelIp, createdGroup, 0, deleted, ovsdb, zone);
  }

  private Switch with(@Nullable SwitchAddress listener, @Nullable String inZone) {
    return new Switch(
        key,
        name,
        revision,
        address,
        datapathId,
        tunnelIp,
        createdGroup,
        adoptFrom,
        deleted,
        listener,
        inZone);
  }

  @Override
  public void writeFields(ByteBuf out) {
    address.writeTo(out).writeLong(datapathId).writeInt(tunnelIp);
    out.writeLong(createdGroup).writeLong(adoptFrom).writeBoolean(deleted);
    if (ovsdb != null) {
      ovsdb.writeTo(out.writeByte(OVSDB_TAG));
    }
    if (zone != null) {
      Wire.writeString(out.writeByte(ZONE_TAG), zone);
    }
  }

  static Switch read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Switch(
        key,
        name,
        revision,
        SwitchAddress.read(in),
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        null,
        null);
  }

  @Override
  public @Nullable Switch withAddition(int tag, ByteBuf in) {
    return switch (tag) {
      case OVSDB_TAG -> with(SwitchAddress.read(in), zone);
      case ZONE_TAG -> with(ovsdb, Wire.readString(in));
      default -> null;
    };
  }
}
