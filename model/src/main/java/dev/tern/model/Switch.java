package dev.tern.model;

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
 * @param ovsdb its database listener, or null if it has none, and then no interface is seated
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
    @Nullable SwitchAddress ovsdb)
    implements Resource {
  @Override
  public Kind kind() {
    return Kind.SWITCH;
  }

  @Override
  public int tenant() {
    return SYSTEM_TENANT;
  }

  public Switch tombstone(long deletedAt) {
    return new Switch(
        key, name, deletedAt, address, datapathId, tunnelIp, createdGroup, adoptFrom, true, ovsdb);
  }

  Switch withOvsdb(SwitchAddress listener) {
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
        listener);
  }
}
