package dev.tern.config;

import dev.tern.model.Addresses;
import dev.tern.node.Digests;
import java.util.HexFormat;

/**
 * A value that only one resource may have at a time.
 *
 * @param scope the key of the subnet, network or switch in which it is unique, or 0 for the cluster
 */
record Claim(Field<?> field, int scope, long value) {
  static Claim ip(int subnet, int ip) {
    return new Claim(Field.IP, subnet, ip);
  }

  static Claim mac(int network, long mac) {
    return new Claim(Field.MAC, network, mac);
  }

  static Claim ofport(int switchKey, int ofport) {
    return new Claim(Field.OFPORT, switchKey, ofport);
  }

  /** A seat or a zone. */
  static Claim seat(int switchKey, int number) {
    return new Claim(Field.SWITCH, switchKey, number);
  }

  /** A hash stands for the id. The scope only spreads them, so that no table grows large. */
  static Claim ifaceId(String id) {
    long hash = Digests.HASH.hashCharsToLong(id);
    return new Claim(Field.IFACE_ID, 1 + (int) (hash >>> 58), hash);
  }

  /**
   * Scopes and values both count up from small numbers, which a record's own hash would pile up.
   * Tenants choose MACs, so the hash is not known in advance.
   */
  @Override
  public int hashCode() {
    return (int) (((value + ((long) scope << 32) + field.bit()) * Claims.SCATTER) >>> Integer.SIZE);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Claim that
        && field == that.field
        && scope == that.scope
        && value == that.value;
  }

  /** The value as the API spells it. */
  @Override
  public String toString() {
    if (field == Field.IFACE_ID) {
      return "this id";
    }
    if (field == Field.OFPORT || field == Field.SWITCH) {
      return Long.toString(value);
    }
    if (field == Field.DATAPATH_ID) {
      return HexFormat.of().toHexDigits(value);
    }
    return field == Field.MAC ? Addresses.mac(value) : Addresses.ip((int) value);
  }
}
