package dev.tern.chassis.table;

import dev.tern.node.Digests;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord.SwitchPut;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One switch at the last computed group. Its digest is the sum of its rules' digests, so a change
 * moves it without a look at the other rules.
 */
public final class DesiredTable {
  final int key;
  final Int2ObjectMap<TenantRules> tenants = new Int2ObjectLinkedOpenHashMap<>();
  long digest;

  /** Null while only spans name the switch: its own record comes on another stream. */
  @Nullable SwitchPut record;

  DesiredTable(int key) {
    this.key = key;
  }

  static long digestOf(EncodedRule rule) {
    return Digests.of(rule.bytes());
  }

  public long digest() {
    return digest;
  }

  public IntSet tenants() {
    return IntSets.unmodifiable(tenants.keySet());
  }

  public int size() {
    int size = 0;
    for (TenantRules tenant : tenants.values()) {
      size += tenant.sizeOn(key);
    }
    return size;
  }

  /** The edits that fill an empty table. Later groups do not change them. */
  public List<Edit> fill() {
    var edits = new ArrayList<Edit>();
    tenants.values().forEach(tenant -> tenant.addFill(key, edits));
    return edits;
  }
}
