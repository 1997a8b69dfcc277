package dev.tern.chassis.table;

import static dev.tern.chassis.table.DesiredTable.digestOf;
import static dev.tern.universal.SwitchFeature.users;

import dev.tern.chassis.table.Update.Span;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.PortDirectory;
import dev.tern.universal.SwitchFeature;
import dev.tern.universal.UniversalRule;
import dev.tern.universal.UniversalRule.Local;
import dev.tern.universal.UniversalRule.Located;
import dev.tern.universal.UniversalRule.Shared;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * One tenant's rules on one chassis node, and its span there. Changes gather until {@link #flush},
 * which gives an update to exactly those switches whose table they change or that joined.
 */
final class TenantRules {
  /** Takes the updates of the group being computed. */
  interface Output {
    long number();

    /** False while loading, when only the digests matter. */
    boolean wanted();

    void change(DesiredTable table, TableChange change);
  }

  final int key;
  private final IntPredicate holds;
  private final RuleSet shared = new RuleSet();
  private final Int2ObjectMap<TenantOnSwitch> shares = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<GroupRules> groups = new Int2ObjectOpenHashMap<>(2);
  private final List<TenantOnSwitch> changedShares = new ArrayList<>();
  private final List<GroupRules> changedGroups = new ArrayList<>();
  private long sharedDigest;

  /** The shared digest at the last flush. */
  private long flushedDigest;

  /** The uses of features by the shared rules, now and at the last flush. */
  private long uses;

  private long flushedUses;

  private int span;

  TenantRules(int key, IntPredicate holds) {
    this.key = key;
    this.holds = holds;
  }

  void add(long id, UniversalRule rule) {
    (rule instanceof Local local ? changing(local.switchKey()).local : shared).add(id, rule);
    shared.pageIfLarge();
    count(rule, 1);
  }

  void remove(int switchKey, long id) {
    RuleSet set = switchKey == ChassisRecord.WHOLE_SPAN ? shared : changing(switchKey).local;
    count(set.remove(id), -1);
  }

  void add(long id, ChassisRecord.GroupRuleAdd add) {
    changingGroup(add.group()).add(id, new Shared(key, own(add.rule())));
  }

  void remove(ChassisRecord.GroupRuleRemove remove) {
    changingGroup(remove.group()).remove(remove.id());
  }

  void enforce(int switchKey, int group) {
    changingGroup(group).enforce(changing(switchKey));
  }

  void lift(int switchKey, int group) {
    changingGroup(group).lift(changing(switchKey));
  }

  private void count(UniversalRule rule, int sign) {
    switch (rule) {
      case Shared everywhere -> {
        sharedDigest += sign * digestOf(own(everywhere.rule()));
        uses += sign * SwitchFeature.uses(everywhere.rule());
      }
      case Local local -> {
        TenantOnSwitch share = changing(local.switchKey());
        share.localDigest += sign * digestOf(own(local.rule()));
        share.uses += sign * SwitchFeature.uses(local.rule());
      }
      case Located located -> {
        long elsewhere = digestOf(own(located.elsewhere()));
        sharedDigest += sign * elsewhere;
        if (holds.test(located.homeSwitch())) {
          changing(located.homeSwitch()).homeDigest +=
              sign * (digestOf(own(located.atHome())) - elsewhere);
        }
      }
    }
  }

  /** Another tenant's masks must never take a rule of this one. */
  private EncodedRule own(EncodedRule rule) {
    int owner = PortDirectory.owner(rule);
    if (owner != key && owner != PortDirectory.NOBODY) {
      throw new IllegalStateException("tenant " + key + " has another's cookie on " + rule);
    }
    return rule;
  }

  private TenantOnSwitch changing(int switchKey) {
    return changing(shares.computeIfAbsent(switchKey, _ -> new TenantOnSwitch()));
  }

  private TenantOnSwitch changing(TenantOnSwitch share) {
    if (!share.changed) {
      share.changed = true;
      changedShares.add(share);
    }
    return share;
  }

  private GroupRules changingGroup(int group) {
    GroupRules rules = groups.computeIfAbsent(group, GroupRules::new);
    if (!rules.changed) {
      rules.changed = true;
      changedGroups.add(rules);
    }
    return rules;
  }

  void join(DesiredTable table) {
    if (table.tenants.put(key, this) != null) {
      throw new IllegalStateException("switch " + table.key + " joined tenant " + key + " twice");
    }
    TenantOnSwitch share = changing(table.key);
    share.table = table;
    share.joining = true;
    span++;
  }

  /** Returns whether the span is now empty. */
  boolean leave(DesiredTable table, Output output) {
    if (table.tenants.remove(key) == null) {
      throw new IllegalStateException("switch " + table.key + " does not carry tenant " + key);
    }
    flush(output);
    TenantOnSwitch share = shares.remove(table.key);
    List<RuleEdit> edits = whole(share, RuleEdit::reversed, output);
    output.change(
        table,
        new Update(
            output.number(),
            key,
            -flushedDigest - share.flushedDigest,
            -users(flushedUses) - users(share.flushedUses),
            edits,
            span,
            Span.LEAVES));
    for (GroupRules group : share.groups) {
      group.forget(share);
      forgetIfUnused(group);
    }
    if (share.homeDigest != 0) {
      changing(table.key).homeDigest = share.homeDigest;
    }
    return --span == 0;
  }

  void flush(Output output) {
    for (GroupRules group : changedGroups) {
      group.flush(this::changing);
      forgetIfUnused(group);
    }
    changedGroups.clear();
    boolean everywhere = shared.edited();
    RuleEdit edit = shared.takeEdit();
    if (sharedDigest != flushedDigest) {
      long moved = sharedDigest - flushedDigest;
      var common =
          new Update(
              output.number(),
              key,
              moved,
              users(uses) - users(flushedUses),
              List.of(edit),
              span,
              Span.STAYS);
      for (TenantOnSwitch share : shares.values()) {
        if (!share.changed && share.table != null) {
          output.change(share.table, common);
        }
      }
    }
    for (TenantOnSwitch share : changedShares) {
      flush(share, share.takeEdits(edit), everywhere ? span : changedShares.size(), output);
    }
    changedShares.clear();
    flushedDigest = sharedDigest;
    flushedUses = uses;
    if (shares.size() > span) {
      shares.values().removeIf(s -> s.table == null && s.homeDigest == 0 && s.local.size() == 0);
    }
  }

  private void flush(TenantOnSwitch share, List<RuleEdit> edits, int width, Output output) {
    DesiredTable table = share.table;
    if (table == null) {
      return;
    }
    long own = share.homeDigest + share.localDigest;
    if (share.joining) {
      List<RuleEdit> all = whole(share, UnaryOperator.identity(), output);
      output.change(
          table,
          new Update(
              output.number(),
              key,
              sharedDigest + own,
              users(uses) + users(share.uses),
              all,
              width,
              Span.JOINS));
    } else {
      long moved = sharedDigest - flushedDigest + own - share.flushedDigest;
      if (moved != 0) {
        long used = users(uses) - users(flushedUses) + users(share.uses) - users(share.flushedUses);
        output.change(
            table, new Update(output.number(), key, moved, used, edits, width, Span.STAYS));
      }
    }
    share.flushedDigest = own;
    share.flushedUses = share.uses;
    share.joining = false;
  }

  private List<RuleEdit> whole(TenantOnSwitch share, UnaryOperator<RuleEdit> as, Output output) {
    var edits = new ArrayList<RuleEdit>(2);
    if (output.wanted()) {
      share.sets(shared).forEach(set -> edits.add(set.adding()));
      edits.addAll(shared.pages());
      edits.replaceAll(as);
    }
    return edits;
  }

  private void forgetIfUnused(GroupRules group) {
    if (group.unused()) {
      groups.remove(group.key);
    }
  }

  void forEachTable(Consumer<DesiredTable> action) {
    for (TenantOnSwitch share : shares.values()) {
      if (share.table != null) {
        action.accept(share.table);
      }
    }
  }

  int sizeOn(int switchKey) {
    return shares.get(switchKey).sets(shared).stream().mapToInt(RuleSet::size).sum();
  }

  void addFill(int switchKey, List<RuleEdit> edits) {
    shares.get(switchKey).sets(shared).forEach(set -> set.addFill(edits));
  }
}
