package dev.tern.universal;

import dev.tern.node.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What a logical shard tells a chassis shard. A group holds the net effect of its changes. Records
 * take effect in order, and one tenant's may come in any order as long as its leaves come last.
 * Switch records belong to the system tenant, which has no joins or leaves, and whose rules every
 * chassis shard always holds.
 */
public sealed interface ChassisRecord {
  /**
   * Rises with every change to what a configuration compiles to: the rules, their records or their
   * order. Logical and chassis controllers of different versions refuse each other.
   */
  int RULES_VERSION = 1;

  /** Stands for the switch in a record about a rule that is not {@link UniversalRule.Local}. */
  int WHOLE_SPAN = 0;

  default byte[] encode() {
    return ChassisRecordCodec.encode(this);
  }

  static ChassisRecord decode(byte[] record) {
    return ChassisRecordCodec.decode(record);
  }

  /** The encoded {@link RuleRemove} that undoes an encoded {@link RuleAdd}. */
  static byte[] removalOf(byte[] addRecord) {
    return ChassisRecordCodec.removalOf(addRecord);
  }

  /** A rule that the shard does not hold. Its id is the digest of this record's bytes. */
  record RuleAdd(UniversalRule rule) implements ChassisRecord {}

  /** A rule that the shard holds, by the id of the record that added it. */
  record RuleRemove(int tenant, int switchKey, long id) implements ChassisRecord {}

  /** The switch gets all the tenant's rules. */
  record SpanJoin(int tenant, int switchKey) implements ChassisRecord {}

  /**
   * The switch loses all the tenant's rules, and the shard forgets those local to it. With its last
   * switch in the span, the shard forgets the tenant.
   */
  record SpanLeave(int tenant, int switchKey) implements ChassisRecord {}

  /**
   * A switch as it now is.
   *
   * @param adoptFrom the id of another cluster whose rules on this switch may be replaced, or 0
   * @param deleted whether it is a tombstone: a switch to be emptied and then left alone
   * @param ovsdb its database listener, if it has one
   */
  record SwitchPut(
      int key,
      String name,
      Endpoint address,
      long datapathId,
      long createdGroup,
      long adoptFrom,
      boolean deleted,
      @Nullable Endpoint ovsdb)
      implements ChassisRecord {}

  /** The shard forgets the switch, if it knows it, and writes to it no more. */
  record SwitchDrop(int key) implements ChassisRecord {}
}
