package dev.tern.check;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.load.ChangeId;
import dev.tern.load.ChangeKind;
import dev.tern.load.Exchange;
import dev.tern.load.Exchange.Attempt;
import dev.tern.load.RecordFolder;
import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.BaseRules;
import dev.tern.pipeline.PlainCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The evidence that a faultless cluster of three switches and one tenant would leave, open for a
 * test to damage. Group g is scheduled at second g, acknowledged 1 ms later, and logged by switch
 * hv-i after i + 2 ms.
 */
final class IdealRun {
  record Bundle(long timeUs, long from, long to, List<String> del, List<String> add) {}

  record Boot(long timeUs, boolean boot) {}

  final List<Map<String, Object>> groups = new ArrayList<>();
  final CheckOptions options = new CheckOptions();
  final List<Exchange> exchanges = new ArrayList<>();
  final List<List<Object>> logs = new ArrayList<>();

  /** For each switch, its table after each group from 0. */
  final List<List<Set<String>>> tables = new ArrayList<>();

  /** What is written for a line of a log. */
  UnaryOperator<Object> spelling = line -> line;

  private final ConfigMachine machine = new ConfigMachine();

  IdealRun() {
    var ops = new ArrayList<String>();
    for (int i = 0; i < 3; i++) {
      logs.add(new ArrayList<>(List.of(new Boot(0, true))));
      tables.add(new ArrayList<>(List.of(Set.of())));
      ops.add(
          ("{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:127.0.0.1:700%1$d',"
                  + "'datapath_id':'000000000000001%1$d','tunnel_ip':'100.64.0.1%1$d'}")
              .formatted(i));
    }
    change(ChangeKind.POPULATE, String.join(",", ops));
  }

  /** Commits one change as a group of its own. Its JSON is written with single quotes. */
  void change(ChangeKind kind, String quotedOps) {
    JsonNode ops = Json.MAPPER.readTree("[" + quotedOps.replace('\'', '"') + "]");
    var applied = machine.replay(List.of(new Change(OperationParser.operations(ops), null)));
    var accepted = (Result.Accepted) applied.results().getFirst();
    long group = accepted.group();
    long timeUs = group * 1_000_000;
    String key = new ChangeId("test", group, kind, kind != ChangeKind.POPULATE).key();
    groups.add(
        Map.of("group", group, "changes", List.of(Map.of("ops", ops, "idempotency_key", key))));
    String answer =
        "{\"group\":%d,\"installed\":false,\"resources\":[%s]}"
            .formatted(
                group,
                accepted.resources().stream()
                    .map(view -> view.toJson())
                    .collect(Collectors.joining(",")));
    var attempts = new ArrayList<>(List.of(new Attempt(0, timeUs, timeUs + 1000, 200, answer)));
    exchanges.add(new Exchange("/v1/changes", key, "{\"ops\":" + ops + "}", "t", timeUs, attempts));
    for (int i = 0; i < logs.size(); i++) {
      tables.get(i).add(table(i));
      long held = logs.get(i).getLast() instanceof Bundle last ? last.to() : 0;
      if (!tables.get(i).getLast().equals(tables.get(i).get((int) held))) {
        logs.get(i).add(bundle(i, held, group));
      }
    }
  }

  /** Starts a new history, which the record may never have seen. */
  void recover(long timeMillis, boolean recorded) {
    if (machine.levels().current() < FeatureLevel.TOP) {
      var _ = machine.replay(FeatureLevel.TOP, List.of());
      groups.add(Map.of("group", machine.position().group(), "feature_level", FeatureLevel.TOP));
    }
    var _ = machine.startHistory(timeMillis, false);
    if (recorded) {
      groups.add(
          Map.of(
              "group",
              machine.position().group(),
              "after",
              machine.historyStarts().getLast().after(),
              "restored",
              false));
    }
  }

  /** The right bundle for a switch between two groups. */
  Bundle bundle(int onSwitch, long from, long to) {
    Set<String> before = tables.get(onSwitch).get((int) from);
    Set<String> after = tables.get(onSwitch).get((int) to);
    return new Bundle(
        to * 1_000_000 + (onSwitch + 2) * 1000L,
        from,
        to,
        new ArrayList<>(
            before.stream().filter(rule -> !after.contains(rule)).map(IdealRun::match).toList()),
        new ArrayList<>(after.stream().filter(rule -> !before.contains(rule)).toList()));
  }

  static String match(String rule) {
    return rule.substring(0, rule.indexOf(" actions="));
  }

  /** A port as a read would show it now. */
  String view(String port) {
    return machine.get(Caller.OPERATOR, new ResourceName(Kind.PORT, "t", port)).toJson();
  }

  CheckReport check(Path dir, Set<Integer> switches, boolean withClient) throws IOException {
    var folder = new RecordFolder(dir);
    write(folder, folder.groups(), groups);
    if (withClient) {
      write(folder, folder.client(0), exchanges);
    }
    var files = new HashMap<String, Path>();
    for (int i : switches) {
      List<String> lines =
          logs.get(i).stream().map(spelling).map(Json.MAPPER::writeValueAsString).toList();
      files.put("hv-" + i, Files.write(dir.resolve("hv-" + i + ".jsonl"), lines));
    }
    return Check.run(dir, files, options, _ -> {});
  }

  private static void write(RecordFolder folder, Path file, List<?> lines) throws IOException {
    try (var out = folder.create(file)) {
      for (Object line : lines) {
        RecordFolder.append(out, line);
      }
    }
  }

  private Set<String> table(int number) {
    int key = machine.resource(Caller.OPERATOR, ResourceName.ofSwitch("hv-" + number)).key();
    List<EncodedRule> rules = PlainCompiler.compile(machine.resourcesOf(1)).on(key);
    return Stream.concat(BaseRules.beside(rules).stream(), rules.stream())
        .map(Object::toString)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
