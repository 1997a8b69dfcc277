package dev.tern.check;

import dev.tern.check.ListedGroup.Listed;
import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.field.JsonWritable;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.state.HistoryStarts.Start;
import dev.tern.load.CommittedOrder;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Tenant;
import dev.tern.node.Json;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Runs the committed order through a fresh state machine, and feeds the audits from it. */
final class Replay {
  interface Listener {
    /** Takes a change from the committed order, with the resources that its replay gave. */
    void committed(Listed change, Effect effect, Supplier<JsonNode> resources);
  }

  private final ConfigMachine machine = new ConfigMachine();
  private final Listener changes;
  private final ReadAudit reads;
  private final Expectations expectations;
  private final Findings findings;

  /** Each name's latest key. A deleted tenant stays, since its deletion is timed too. */
  private final Map<String, Integer> tenantKeys = new HashMap<>();

  private long lastGroup;
  private int level;

  Replay(ClientHistory history, Listener changes, Expectations expectations, Findings findings) {
    this.changes = changes;
    this.expectations = expectations;
    this.findings = findings;
    reads = new ReadAudit(history.reads(), this::resourceAt);
  }

  long lastGroup() {
    return lastGroup;
  }

  void group(ListedGroup group) {
    long number = group.number();
    if (group.start() != null) {
      requireJoined(group.start());
    }
    if (group.start() != null || CommittedOrder.startsHistory(lastGroup, number)) {
      var _ = machine.startHistory(number / 1000, false);
      lastGroup = number;
      reads.afterGroup(number, Set.of());
      return;
    }
    if (number != ++lastGroup) {
      throw new IllegalArgumentException(
          "the committed order has group " + number + " where " + lastGroup + " should be");
    }
    machine.takeId(group.cluster());
    var applied =
        machine.replay(group.featureLevel(), group.changes().stream().map(Listed::change).toList());
    Map<Integer, Effect> effects = applied.group() == null ? Map.of() : expect(applied.group());
    var tenantsChanged = new HashSet<String>();
    for (int i = 0; i < group.changes().size(); i++) {
      Listed change = group.changes().get(i);
      tenantsChanged.add(change.tenant());
      Result result = applied.results().get(i);
      if (result instanceof Result.Refused refused) {
        findings.add(
            Promise.EVIDENCE,
            "group " + number + " does not replay: " + refused.problem().detail());
      }
      // Which tenant the change touched is not taken from the state machine's word.
      Effect effect = effects.get(tenantKeys.getOrDefault(change.tenant(), -1));
      changes.committed(
          change, effect == null ? new Effect(number) : effect, () -> resources(result));
    }
    if (group.featureLevel() != level) {
      level = group.featureLevel();
      tenantsChanged.addAll(tenantKeys.keySet());
    }
    reads.afterGroup(number, tenantsChanged);
  }

  /** Throws unless the new history goes on from just the state that the replay has. */
  private void requireJoined(Start start) {
    String history = "the history that starts at group " + start.group();
    if (start.restored()) {
      throw new IllegalArgumentException("cannot judge: " + history + " is a restored cluster's");
    } else if (start.after() > lastGroup) {
      throw new IllegalArgumentException(
          "cannot judge: "
              + history
              + " follows group "
              + start.after()
              + ", and the record has none after "
              + lastGroup);
    } else if (start.after() < lastGroup) {
      findings.add(
          Promise.SAVED,
          history + " lacks the groups after " + start.after() + ", through " + lastGroup);
    }
  }

  /** Returns how many reads were judged. */
  int finishReads() {
    return reads.finish(findings);
  }

  private Map<Integer, Effect> expect(Group group) {
    var effects = new HashMap<Integer, Effect>();
    for (ConfigRecord record : group.records()) {
      if (record instanceof ConfigRecord.Put(Tenant tenant)) {
        tenantKeys.put(tenant.name(), tenant.key());
      }
    }
    Map<Integer, List<ConfigRecord>> byTenant =
        group.records().stream().collect(Collectors.groupingBy(ConfigRecord::tenant));
    byTenant.forEach(
        (tenant, records) -> {
          var effect = new Effect(lastGroup);
          effects.put(tenant, effect);
          expectations.add(tenant, effect, records);
        });
    return effects;
  }

  private static JsonNode resources(Result result) {
    var resources = Json.MAPPER.createArrayNode();
    if (result instanceof Result.Accepted accepted) {
      accepted.resources().forEach(view -> resources.add(tree(view)));
    }
    return resources;
  }

  /** The resource at {@code /v1/tenants/TENANT/COLLECTION/NAME}. */
  private Optional<JsonNode> resourceAt(String path) {
    String[] parts = path.split("/", -1);
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(each -> each.collection().equals(parts[4]))
            .findFirst()
            .orElseThrow();
    try {
      return Optional.of(
          tree(machine.get(Caller.OPERATOR, new ResourceName(kind, parts[3], parts[5]))));
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  private static JsonNode tree(JsonWritable value) {
    return Json.MAPPER.readTree(value.toJson());
  }
}
