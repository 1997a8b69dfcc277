import dev.tern.chassis.session.Swap;
import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Change;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.openflow.*;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.universal.Seat;
import dev.tern.universal.UniversalRule;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Prints the rules of the scenario giant's tenant as JSON, each as the hex of its bundle add. */
final ConfigMachine machine = new ConfigMachine();

void main() {
  change(0, 1000, i -> "{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:127.0.0.1:%d','datapath_id':'%016x','tunnel_ip':'100.64.%d.%d'}"
      .formatted(i, 7000 + i, i + 1, (i + 1) / 256, (i + 1) % 256));
  change(0, 1, _ -> """
      {'op':'put','kind':'tenant','name':'t'}, {'op':'put','kind':'router','tenant':'t','name':'r'},
      {'op':'put','kind':'security_group','tenant':'t','name':'all','rules':[{'direction':'egress'},{'direction':'ingress','remote_group':'all'}]}""");
  change(0, 25, i -> """
      {'op':'put','kind':'network','tenant':'t','name':'n%d'},
      {'op':'put','kind':'subnet','tenant':'t','name':'n%1$d','network':'n%1$d','router':'r','cidr':'10.%1$d.0.0/16'}""".formatted(i));
  for (int first = 0; first < 100_000; first += 2000) {
    change(first, 2000, i -> "{'op':'put','kind':'port','tenant':'t','name':'p%d','subnet':'n%d','switch':'hv-%d','security_groups':['all']}"
        .formatted(i, i % 25, i % 999));
  }
  var ports = new TreeMap<Integer, Map<String, Object>>();
  var rules = new ArrayList<Map<String, Object>>();
  Pipeline.BASE.forEach(rule -> rules.add(describe(rule, 0)));
  PlainCompiler.compile(machine.resourcesOf(1), (rule, cause) -> {
    int key = 0;
    if (cause.resource() instanceof Port port) {
      key = port.key();
      ports.computeIfAbsent(key, _ -> Map.of("key", port.key(), "ip", port.ip(), "mac", port.mac(), "home", port.binding().switchKey(),
          "mark", Seat.mark(port.ifaceId()), "group", port.securityGroups().getFirst()));
    }
    if (!(rule instanceof UniversalRule.Local local) || local.switchKey() <= 2) {
      rules.add(describe(rule, key));
    }
  });
  var version = Rule.of(250, 1, Match.ANY.with(MatchField.METADATA, 1)).encode();
  StringBuilder begin = new StringBuilder(), end = new StringBuilder();
  Swap.begin(version, (command, rule) -> begin.append(hex(command, rule)));
  Swap.end(version, (command, rule) -> end.append(hex(command, rule)));
  Json.MAPPER.writeValue(System.out, Map.of("ports", ports.values(), "rules", rules, "begin", begin, "end", end,
      "version", hex(FlowCommand.ADD, version),
      "monitor", ByteBufUtil.hexDump(Messages.monitorFlows(Unpooled.buffer(), 1, true)),
      "commit", ByteBufUtil.hexDump(Messages.bundleControl(Unpooled.buffer(), 1, 7, BundleControl.COMMIT))));
}

/** What the rule's home holds, if it has one, and what all other switches do. */
Map<String, Object> describe(UniversalRule rule, int port) {
  int home = switch (rule) {
    case UniversalRule.Local local -> local.switchKey();
    case UniversalRule.Located located -> located.homeSwitch();
    default -> 0;
  };
  return Map.of("port", port, "home", home, "here", home == 0 ? "" : hex(FlowCommand.ADD, rule.on(home)), "elsewhere", hex(FlowCommand.ADD, rule.on(-1)));
}

String hex(FlowCommand command, EncodedRule rule) {
  return rule == null ? "" : ByteBufUtil.hexDump(Messages.bundleAdd(Unpooled.buffer(), 1, 7, command, rule));
}

void change(int first, int count, IntFunction<String> op) {
  String ops = IntStream.range(first, first + count).mapToObj(op).collect(Collectors.joining(",", "[", "]"));
  var change = new Change(OperationParser.operations(Json.MAPPER.readTree(ops.replace('\'', '"'))), null);
  if (machine.replay(FeatureLevel.TOP, List.of(change)).results().getFirst() instanceof Result.Refused refused) {
    throw new IllegalStateException(refused.problem().detail());
  }
}
