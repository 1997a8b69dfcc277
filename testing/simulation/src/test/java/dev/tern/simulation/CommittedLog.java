package dev.tern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Command;
import dev.tern.confirm.tier.Settled;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.map.ShardMap;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.BaseRules;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.pipeline.PlainCompiler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Stands in for Raft: one log that never loses an entry. It also knows what each switch must hold
 * after each group, from the plain compiler.
 */
final class CommittedLog {
  static final long CLUSTER = 0xc1;

  private static final long RECOVERED_AT_MILLIS = 1_800_000_000_000L;

  /** What one datapath holds after one group. Tenant 0 has the base rules. */
  record Table(int switchKey, Map<Integer, Set<EncodedRule>> byTenant) {
    /** Any other switch has an entry for the base rules, also if it carries no tenant. */
    boolean deleted() {
      return !byTenant.containsKey(0);
    }

    Set<EncodedRule> rules() {
      var all = new HashSet<EncodedRule>();
      byTenant.values().forEach(all::addAll);
      return all;
    }
  }

  private final List<List<byte[]>> entries = new ArrayList<>();
  private final ConfigMachine reference = new ConfigMachine();
  private final List<Map<Long, Table>> tablesByGroup = new ArrayList<>(List.of(Map.of()));

  private final boolean recovered;
  private final int level;

  /** The group before the first change. */
  final long start;

  /** The last map that was logged. Null unless a planner runs. */
  ShardMap map;

  /** The input controller whose plans are logged. */
  String leader = "input-0";

  /**
   * @param recovered whether it begins with a new history, whose groups have 16 digits
   */
  CommittedLog(boolean recovered) {
    this(recovered, FeatureLevel.TOP);
  }

  static CommittedLog atLevel(int level) {
    return new CommittedLog(false, level);
  }

  private CommittedLog(boolean recovered, int level) {
    this.recovered = recovered;
    this.level = level;
    found(reference);
    start = reference.position().group();
  }

  void found(ConfigMachine machine) {
    machine.takeId(CLUSTER);
    var _ = machine.begin(level);
    if (recovered) {
      assertThat(machine.startHistory(RECOVERED_AT_MILLIS, false)).isTrue();
      assertThat(Long.toString(machine.position().group())).hasSize(16);
    }
  }

  Command.Settle settling(Settled known) {
    return reference.settling(known);
  }

  ConfigMachine.Applied commit(List<Command> commands) {
    List<byte[]> entry = commands.stream().map(Command::encode).toList();
    ConfigMachine.Applied applied = reference.apply(entries.size(), entry);
    entries.add(entry);
    if (applied.group() != null) {
      tablesByGroup.add(compile(reference.capture().resources()));
    }
    return applied;
  }

  private static Map<Long, Table> compile(List<Resource> resources) {
    var tenants = new HashMap<Integer, CompiledTenant>();
    resources.stream()
        .filter(resource -> resource.tenant() != Resource.SYSTEM_TENANT)
        .collect(Collectors.groupingBy(Resource::tenant))
        .forEach((tenant, owned) -> tenants.put(tenant, PlainCompiler.compile(owned)));
    var tables = new HashMap<Long, Table>();
    for (Resource resource : resources) {
      if (resource instanceof Switch node) {
        var byTenant = new HashMap<Integer, Set<EncodedRule>>();
        if (!node.deleted()) {
          tenants.forEach((key, rules) -> byTenant.put(key, Set.copyOf(rules.on(node.key()))));
          byTenant.put(0, Set.copyOf(BaseRules.beside(new Table(node.key(), byTenant).rules())));
        }
        tables.put(node.datapathId(), new Table(node.key(), byTenant));
      }
    }
    return tables;
  }

  /** Lets go of all entries and of the tables before the last group. Nobody may lag behind it. */
  void forgetThePast() {
    Collections.fill(entries, List.of());
    Collections.fill(tablesByGroup.subList(0, tablesByGroup.size() - 1), Map.of());
  }

  int size() {
    return entries.size();
  }

  List<byte[]> entry(int index) {
    return entries.get(index);
  }

  long group() {
    return start + tablesByGroup.size() - 1;
  }

  /** The tables of the datapaths that a switch, or its tombstone, owns after the group. */
  Map<Long, Table> tables(long group) {
    return tablesByGroup.get(Math.toIntExact(Math.max(0, group - start)));
  }
}
