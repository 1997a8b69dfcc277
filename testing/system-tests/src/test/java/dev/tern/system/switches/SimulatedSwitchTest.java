package dev.tern.system.switches;

import static dev.tern.openflow.BundleControl.COMMIT;
import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_CHECKING_OVERLAP;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;
import static dev.tern.system.switches.BareSwitches.address;
import static dev.tern.system.switches.BareSwitches.ofctl;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Processes;
import dev.tern.node.Json;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Garbage;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.RandomRules;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the simulated switch has that Open vSwitch has not: its log, and its faults. */
class SimulatedSwitchTest {
  private BareSwitches switches;
  private RawController controller;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    switches = new BareSwitches(dir);
    controller = new RawController(switches.simulated());
  }

  @AfterEach
  void stop() throws IOException {
    controller.close();
    switches.close();
  }

  private static EncodedRule version(int group) {
    return Rule.of(250, 1, Match.ANY.with(MatchField.METADATA, group).with(MatchField.REG0, 9))
        .encode();
  }

  private List<String> logWithoutTimes() throws IOException {
    return switches.simulatedLog().stream()
        .map(line -> line.replaceFirst("^\\{\"time_us\": \\d{16}, ", "{"))
        .toList();
  }

  private List<String> tableByLog() throws IOException {
    Map<String, String> table = new HashMap<>();
    for (String line : switches.simulatedLog()) {
      JsonNode entry = Json.MAPPER.readTree(line);
      entry.path("del").forEach(key -> assertThat(table.remove(key.asString())).isNotNull());
      entry.path("add").forEach(r -> table.put(r.asString().split(" ", -1)[0], r.asString()));
    }
    return List.copyOf(table.values());
  }

  @Test
  void logsGroupsButNotTheVersionRule() throws IOException {
    EncodedRule rule = Rule.of(3, 4, Match.ANY, Action.output(5)).encode();
    controller.bundled(ADD, version(7)).bundled(ADD, rule).bundle(COMMIT);
    controller.bundled(DELETE_STRICT, version(7)).bundled(ADD, version(8)).bundle(COMMIT);
    controller.bundled(ADD_CHECKING_OVERLAP, Rule.of(250, 1, Match.ANY).encode()).bundle(COMMIT);
    controller.alone(DELETE_STRICT, rule).sync();

    assertThat(String.join("\n", logWithoutTimes()))
        .isEqualTo(
            """
            {"boot": true}
            {"from": 0, "to": 7, "del": [], "add": ["table=3,priority=4 actions=output:5"]}
            {"from": 7, "to": 8, "del": [], "add": []}
            {"from": 8, "to": 8, "del": ["table=3,priority=4"], "add": []}\
            """);
  }

  @Test
  void theLogReplaysToTheTableSpelledAsInJava() throws IOException {
    var rules = new ArrayList<>(new RandomRules(4).next(2000));
    rules.forEach(rule -> controller.bundled(ADD, rule.encode()));
    controller.bundle(COMMIT).sync();
    var contested = new ArrayList<>(rules.subList(0, 5));
    rules.subList(0, 5).forEach(r -> contested.add(Rule.of(r.table(), r.priority(), r.match())));
    var random = new Random(4);
    for (int step = 0; step < 2000; step++) {
      FlowCommand command = random.nextBoolean() ? ADD : DELETE_STRICT;
      controller.bundled(command, contested.get(random.nextInt(contested.size())).encode());
      if (random.nextInt(8) == 0) {
        controller.bundle(COMMIT);
      }
    }

    List<String> table = controller.table().stream().map(EncodedRule::toString).sorted().toList();
    assertThat(tableByLog().stream().sorted()).containsExactlyElementsOf(table);
    assertThat(table).hasSizeGreaterThanOrEqualTo(1995);
  }

  @Test
  void ovsOfctlEditsAndListsIt() throws Exception {
    String address = address(switches.simulated());
    ofctl("add-flow", address, "table=1,priority=5,tcp,tp_dst=80,actions=normal");
    ofctl("add-flow", address, "table=2,priority=6,udp,actions=drop");
    ofctl("del-flows", address, "udp");

    assertThat(ofctl("dump-flows", address))
        .contains("table=1", "priority=5,tcp,tp_dst=80 actions=NORMAL")
        .doesNotContain("udp");
    assertThat(tableByLog())
        .containsExactly("table=1,priority=5,eth_type=0x800,ip_proto=6,tcp_dst=80 actions=normal");
  }

  @Test
  void refusesRulesBetweenTheTwoUserSignals() throws IOException {
    EncodedRule rule = Rule.of(3, 4, Match.ANY).encode();
    Processes.signal("USR1", List.of(switches.simulated()));
    assertThat(controller.alone(ADD, rule).alone(ADD, version(1)).sync())
        .singleElement()
        .isInstanceOf(Reply.Failure.class);
    Processes.signal("USR2", List.of(switches.simulated()));
    assertThat(controller.alone(ADD, rule).table()).containsExactlyInAnyOrder(rule, version(1));
  }

  @Test
  void aRestartDropsALineThatWasCutShort() throws IOException {
    Files.writeString(Path.of(switches.simulated().log()), "{\"time_us\": 1, \"fr", APPEND);
    new RawController(switches.restartSimulated()).close();
    assertThat(logWithoutTimes()).containsExactly("{\"boot\": true}", "{\"boot\": true}");
  }

  @Test
  void damagedMessagesLeaveTheLogTrueToTheTable() throws IOException {
    var random = new Random(5);
    var rules = new RandomRules(5);
    for (int round = 1; round <= Integer.getInteger("tern.fuzz.rounds", 20_000); round++) {
      ByteBuf out = Unpooled.buffer();
      switch (random.nextInt(20)) {
        case 0 -> Messages.dumpFlows(out, 1, 7);
        case 1, 2 -> Messages.bundleControl(out, 1, RawController.BUNDLE, COMMIT);
        case 3, 4, 5 -> Messages.flowMod(out, 1, ADD, rules.next().encode());
        default -> Messages.bundleAdd(out, 1, RawController.BUNDLE, ADD, rules.next().encode());
      }
      controller.raw(Garbage.from(ByteBufUtil.getBytes(out), random));
      if (round % 20 == 0) {
        controller.bundle(COMMIT).sync();
      }
    }
    long listed = controller.table().stream().filter(rule -> rule.table() != 250).count();
    assertThat(tableByLog().size()).isEqualTo(listed).isPositive();
  }
}
