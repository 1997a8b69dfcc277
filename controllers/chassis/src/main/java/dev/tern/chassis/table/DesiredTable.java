package dev.tern.chassis.table;

import dev.tern.node.Digests;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ListedRules;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.SwitchFeature;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One switch at the last computed group, or at its {@link #frontier} if that is earlier. Its digest
 * is the sum of its rules' digests, so a change moves it without a look at the other rules.
 */
public final class DesiredTable {
  final int key;
  final Int2ObjectMap<TenantRules> tenants = new Int2ObjectLinkedOpenHashMap<>();
  private final FeatureRules featureRules;

  /** Without the {@link #featureRules}, which may be loaded last. */
  private long digest;

  private long users;

  /** Null while only spans name the switch: its own record comes on another stream. */
  @Nullable SwitchPut record;

  /** Null unless a waiting part may write the switch. */
  @Nullable ParkedChanges parking;

  DesiredTable(int key, FeatureRules featureRules) {
    this.key = key;
    this.featureRules = featureRules;
  }

  public static long digestOf(EncodedRule rule) {
    return Digests.of(rule.bytes());
  }

  /** The same for the rule at which a dump stands, as the switch has spelled it. */
  public static long digestOf(ListedRules listed) {
    return Digests.HASH.hashBytesToLong(listed.array(), listed.offset(), listed.length());
  }

  /** Moves on by the next change, in order of group. */
  void take(TableChange change, RuleStore.@Nullable Listener listener) {
    switch (change) {
      case TableChange.Registration(SwitchPut next) -> {
        record = next;
        if (listener != null && next != null) {
          listener.put(next, this);
        } else if (listener != null) {
          listener.dropped(key);
        }
      }
      case Update update -> {
        int before = features();
        digest += update.moved();
        users += update.users();
        if (listener != null && record != null) {
          listener.updated(key, withFeatureRules(update, before));
        }
      }
    }
  }

  private int features() {
    return SwitchFeature.withUsers(users);
  }

  /** A feature's rules come with its first use, and go with its last. */
  private Update withFeatureRules(Update update, int before) {
    int after = features();
    return after == before
        ? update
        : update.and(
            featureRules.edits(before, after),
            featureRules.digest(after) - featureRules.digest(before));
  }

  boolean sameAs(@Nullable DesiredTable other) {
    return other != null
        && digest() == other.digest()
        && Objects.equals(record, other.record)
        && tenants.keySet().equals(other.tenants.keySet());
  }

  /** Whether the switch is registered, and not deleted. */
  public boolean live() {
    return record != null && !record.deleted();
  }

  /** The last group before a waiting part that may write the switch, or {@link Long#MAX_VALUE}. */
  public long frontier() {
    return parking == null ? Long.MAX_VALUE : parking.frontier();
  }

  public long digest() {
    return digest + featureRules.digest(features());
  }

  public IntSet tenants() {
    return IntSets.unmodifiable(tenants.keySet());
  }

  /** Behind a frontier, this is only about right. */
  public int size() {
    int size = featureRules.edits(0, features()).stream().mapToInt(RuleEdit::size).sum();
    for (TenantRules tenant : tenants.values()) {
      size += tenant.sizeOn(key);
    }
    return size;
  }

  /** The edits that, merged, fill an empty table. Later groups do not change them. */
  public List<RuleEdit> fill() {
    var edits = new ArrayList<>(featureRules.edits(0, features()));
    tenants.values().forEach(tenant -> tenant.addFill(key, edits));
    if (parking != null) {
      parking.addUndo(edits);
    }
    return edits;
  }
}
