package dev.tern.system.switches;

import static dev.tern.openflow.BundleControl.COMMIT;
import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.system.switches.BareSwitches.address;
import static dev.tern.system.switches.BareSwitches.ofctl;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Node;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import dev.tern.openflow.RandomRules;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open vSwitch reads our bytes and our text as the rules that we mean, and we read its dumps. */
class CodecTest {
  private static final List<Rule> RULES = new RandomRules(Long.getLong("tern.seed", 3)).next(3000);

  @TempDir static Path dir;
  private static BareSwitches switches;

  @BeforeAll
  static void start() {
    switches = new BareSwitches(dir);
  }

  @AfterAll
  static void stop() {
    switches.close();
  }

  private static List<Node> both() {
    return List.of(switches.real(), switches.simulated());
  }

  private static void assertHoldsTheRules(Set<EncodedRule> table) {
    assertThat(RULES.stream().filter(rule -> !table.contains(rule.encode())).limit(5)).isEmpty();
    assertThat(table).hasSameSizeAs(RULES);
  }

  @Test
  void aRuleReadBackEqualsTheRuleWritten() throws Exception {
    for (Node node : both()) {
      try (var controller = new RawController(node)) {
        controller.clear();
        RULES.forEach(rule -> controller.bundled(ADD, rule.encode()));
        assertThat(controller.bundle(COMMIT).sync()).allMatch(Reply.Bundle.class::isInstance);
        assertHoldsTheRules(controller.table());
      }
    }
  }

  @Test
  void ovsOfctlParsesOurTextToTheSameRulesAndKeys() throws Exception {
    Path adds = Files.write(dir.resolve("adds"), RULES.stream().map(Rule::toString).toList());
    Path deletions =
        Files.write(
            dir.resolve("deletions"), RULES.stream().map(r -> "delete_strict " + r.key()).toList());
    for (Node node : both()) {
      try (var controller = new RawController(node)) {
        controller.clear();
        ofctl("--bundle", "add-flows", address(node), adds.toString());
        assertHoldsTheRules(controller.table());
        ofctl("--bundle", "add-flows", address(node), deletions.toString());
        assertThat(controller.table()).isEmpty();
      }
    }
  }

  @Test
  void foreignRulesDoNotDecodeButCanBeDeleted() throws Exception {
    try (var controller = new RawController(switches.real())) {
      controller.clear();
      List<String> foreign =
          List.of(
              "ipv6,ipv6_label=5,actions=drop",
              "priority=1,actions=normal",
              "priority=2,hard_timeout=600,actions=drop",
              "priority=3,ip,actions=ct(commit,nat(src=192.0.2.1-192.0.2.9))",
              "priority=4,actions=write_actions(output:1)",
              "priority=5,sctp,sctp_dst=9,reg1=7,actions=drop",
              "priority=6,vlan_tci=0x2000/0x2000,actions=drop",
              "priority=7,pkt_mark=1,actions=drop");
      ofctl(
          "add-flows", address(switches.real()), Files.write(dir.resolve("f"), foreign).toString());

      assertThat(controller.table()).hasSameSizeAs(foreign).allMatch(r -> r.decode().isEmpty());
      controller.clear();
    }
  }

  @Test
  void ofpParseReadsEveryMessage() throws Exception {
    ByteBuf out = Messages.hello(Unpooled.buffer());
    Messages.featuresRequest(out, 1);
    Messages.echoReply(Messages.echoRequest(out, 2), new Reply.EchoRequest(3, new byte[4]));
    Messages.dumpFlows(out, 4, 250);
    Messages.bundleControl(out, 5, 9, BundleControl.OPEN);
    Messages.bundleAdd(out, 6, 9, FlowCommand.ADD_CHECKING_OVERLAP, RULES.getFirst().encode());
    Messages.bundleAdd(out, 7, 9, FlowCommand.DELETE_STRICT, RULES.getFirst().encode());
    Messages.bundleControl(Messages.barrier(out, 8), 9, 9, COMMIT);
    Path file = Files.write(dir.resolve("messages"), ByteBufUtil.getBytes(out));

    assertThat(ofctl("ofp-parse", file.toString()))
        .doesNotContain("***")
        .containsSubsequence(
            "OFPT_HELLO (OF1.5)",
            "OFPT_FEATURES_REQUEST",
            "OFPT_ECHO_REQUEST",
            "4 bytes of payload",
            "OFPST_FLOW request (OF1.5) (xid=0x4): table=250",
            "type=OPEN_REQUEST flags=atomic ordered",
            "check_overlap",
            "DEL_STRICT",
            "OFPT_BARRIER_REQUEST",
            "type=COMMIT_REQUEST");
  }
}
