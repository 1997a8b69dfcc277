package dev.tern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.config.command.Result;
import dev.tern.confirm.tier.Settled;
import dev.tern.openflow.EncodedRule;
import dev.tern.simulation.CommittedLog.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The promises, checked at each step that could break one: a switch's table changes only when it
 * commits a bundle, and a client learns something only when a wait ends.
 */
final class Promises {
  private final CommittedLog log;

  /** The newest group that each datapath has ever held, also before a restart. */
  private final Map<Long, Long> reached = new HashMap<>();

  Promises(CommittedLog log) {
    this.log = log;
  }

  /** Prefix covers All or nothing and Never flushed too: no group's table is half or empty. */
  void committed(ModelSwitch machine, ModelSwitch.Commit commit) {
    assertThat(commit.to()).as("Prefix: a bundle left no version").isNotNull();
    long group = commit.to().group();
    assertThat(group).as("Saved: only committed groups leave").isLessThanOrEqualTo(log.group());
    assertThat(group).as("Forward only").isGreaterThanOrEqualTo(reached(machine.datapathId()));
    reached.put(machine.datapathId(), group);
    Table table = log.tables(group).get(machine.datapathId());
    assertThat(table).as("Prefix: no switch has this datapath at group %d", group).isNotNull();
    if (!machine.rules().equals(table.rules())) {
      assertThat(machine.rules()).as("Prefix at group %d", group).isEqualTo(table.rules());
    }
  }

  /**
   * Every switch that the change touched has passed it, even if later groups undid it. One that it
   * names, and an earlier group had deleted, has passed that group.
   */
  void calledInstalled(Result.Accepted change) {
    log.tables(change.group())
        .forEach(
            (datapath, after) -> {
              Table before = log.tables(change.group() - 1).get(datapath);
              if (touches(change, before, after)) {
                assertThat(reached(datapath))
                    .as("Installed: datapath %d, when group %d was", datapath, change.group())
                    .isGreaterThanOrEqualTo(
                        after.deleted() ? since(datapath, change.group()) : change.group());
              }
            });
  }

  /** The group from which the datapath's table has been as it is at this one. */
  private long since(long datapath, long group) {
    long first = group;
    while (log.tables(group).get(datapath).equals(log.tables(first - 1).get(datapath))) {
      first--;
    }
    return first;
  }

  private static boolean touches(Result.Accepted change, Table before, Table after) {
    if (before == null) {
      return change.switches().contains(after.switchKey());
    }
    if (change.switches().contains(after.switchKey())
        && (before.switchKey() != after.switchKey() || after.byTenant().isEmpty())) {
      return true;
    }
    return change.tenants().stream()
        .anyMatch(
            tenant ->
                !before
                    .byTenant()
                    .getOrDefault(tenant, Set.of())
                    .equals(after.byTenant().getOrDefault(tenant, Set.of())));
  }

  /** A datapath that is not listed, under any key it has had since, lacks nothing so far. */
  void calledSettled(Settled settled) {
    for (long datapath : log.tables(settled.group()).keySet()) {
      boolean listed =
          LongStream.rangeClosed(settled.group(), log.group())
              .mapToObj(group -> log.tables(group).get(datapath))
              .filter(Objects::nonNull)
              .anyMatch(table -> settled.lagging().contains(table.switchKey()));
      for (long group = settled.group(); !listed && group > reached(datapath); group--) {
        assertThat(rules(datapath, group).equals(rules(datapath, group - 1)))
            .as("Settled: datapath %d lacks group %d, at %s", datapath, group, settled)
            .isTrue();
      }
    }
  }

  private Set<EncodedRule> rules(long datapath, long group) {
    Table table = log.tables(group).get(datapath);
    return table == null ? Set.of() : table.rules();
  }

  /** Whether the switch holds the newest group's rules. A forgotten datapath may hold anything. */
  boolean delivered(ModelSwitch machine) {
    Table table = log.tables(log.group()).get(machine.datapathId());
    return table == null || machine.rules().equals(table.rules());
  }

  private long reached(long datapath) {
    return reached.getOrDefault(datapath, log.start);
  }
}
