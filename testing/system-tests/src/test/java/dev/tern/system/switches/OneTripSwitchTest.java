package dev.tern.system.switches;

import static dev.tern.openflow.BundleControl.COMMIT;
import static dev.tern.openflow.BundleControl.DISCARD;
import static dev.tern.openflow.BundleControl.OPEN;
import static dev.tern.openflow.EncodedRule.NO_SHAPE;
import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.session.BundleSeal;
import dev.tern.chassis.session.VersionSwap;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.OpenFlowException;
import dev.tern.openflow.RandomRules;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open vSwitch does what a bundle with no barrier relies on. */
class OneTripSwitchTest {
  private static final long SEED = Long.getLong("tern.seed", 5);
  private static final int RULES = Integer.getInteger("tern.shapes", 10_000);
  private static final List<String> FEATURES =
      List.of(
          "ct_state",
          "ct_zone",
          "ct_mark",
          "ct_label",
          "ct_state_nat",
          "ct_orig_tuple",
          "ct_orig_tuple6",
          "nd_ext");

  private static BareSwitches switches;

  private final Random random = new Random(SEED);

  @BeforeAll
  static void start(@TempDir Path dir) {
    switches = new BareSwitches(dir);
  }

  @AfterAll
  static void stop() {
    switches.close();
  }

  private static int rejections(RawController c, FlowCommand command, List<EncodedRule> rules)
      throws IOException {
    c.bundle(OPEN);
    rules.forEach(rule -> c.bundled(command, rule));
    return (int) c.bundle(DISCARD).sync().stream().filter(Reply.Failure.class::isInstance).count();
  }

  /** The rule with one byte changed, and so often no longer one that the switch takes. */
  private EncodedRule spoil(EncodedRule rule, int at) {
    byte[] bytes = rule.bytes().clone();
    int[] choices = {0, 0xff, random.nextInt(256), bytes[at] ^ 1 << random.nextInt(8)};
    bytes[at] = (byte) choices[random.nextInt(choices.length)];
    try {
      return EncodedRule.wrap(bytes);
    } catch (OpenFlowException _) {
      return rule;
    }
  }

  /** Changes each byte in turn, and keeps every change that leaves the shape as it is. */
  private List<EncodedRule> ofTheSameShape(EncodedRule rule) {
    var alike = new ArrayList<>(List.of(rule));
    for (int at = 0; at < rule.bytes().length; at++) {
      EncodedRule next = spoil(alike.getLast(), at);
      if (RandomRules.sameShape(next, rule) && !next.equals(alike.getLast())) {
        alike.add(next);
      }
    }
    return alike;
  }

  @Test
  void allRulesOfAShapeAreAcceptedOrNone() throws IOException {
    int accepted = 0;
    int rejected = 0;
    try (var c = new RawController(switches.real())) {
      for (Rule each : new RandomRules(SEED).next(3 * RULES / 2)) {
        EncodedRule whole = each.encode();
        for (EncodedRule rule :
            List.of(whole, spoil(whole, random.nextInt(whole.bytes().length)))) {
          List<EncodedRule> alike = ofTheSameShape(rule);
          int adds = rejections(c, ADD, alike);
          assertThat(adds).as("adds like %s", rule).isIn(0, alike.size());
          assertThat(rejections(c, DELETE_STRICT, alike)).as("deletes like %s", rule).isIn(0, adds);
          accepted += alike.size() - adds;
          rejected += alike.size() > 1 ? adds : 0;
        }
      }
    }
    System.out.printf("%d rules were accepted and %d rejected%n", accepted, rejected);
    assertThat(accepted).isGreaterThan(5 * RULES);
    assertThat(rejected).isGreaterThan(RULES / 2);
  }

  @Test
  void aFeatureThatIsTurnedOffRejectsOnlyRulesWithNoShape() throws IOException {
    var rules = new RandomRules(SEED).next(1000).stream().map(Rule::encode).toList();
    var shaped = rules.stream().filter(rule -> rule.shape() != NO_SHAPE).toList();
    var ovs = new OpenVSwitch(switches.real());
    try (var c = new RawController(switches.real())) {
      FEATURES.forEach(each -> ovs.appctl("dpif/set-dp-features", "br-int", each, "false"));
      assertThat(rejections(c, ADD, rules)).isPositive();
      assertThat(rejections(c, ADD, shaped)).isZero();
      assertThat(shaped).hasSizeGreaterThan(100);
    } finally {
      FEATURES.forEach(each -> ovs.appctl("dpif/set-dp-features", "br-int", each, "true"));
    }
  }

  private static EncodedRule rule(int table, int number) {
    return Rule.of(table, 1, Match.ANY.with(MatchField.METADATA, number)).encode();
  }

  private static void advance(BiConsumer<FlowCommand, EncodedRule> bundle) {
    BundleSeal.begin(bundle);
    VersionSwap.begin(rule(250, 1), bundle);
    bundle.accept(DELETE_STRICT, rule(0, 1));
    bundle.accept(ADD, rule(0, 2));
    VersionSwap.end(rule(250, 2), bundle);
    BundleSeal.end(bundle);
  }

  @Test
  void aMonitorKnowsASealedBundleForAReplicasWork() throws IOException {
    for (Node node : List.of(switches.real(), switches.simulated())) {
      try (var watcher = new RawController(node);
          var rival = new RawController(node)) {
        rival.clear();
        rival.alone(ADD, rule(250, 1)).sync();
        watcher.monitor(true).sync();
        advance(rival::bundled);
        rival.bundle(COMMIT).sync();
        assertThat(watcher.sync())
            .singleElement()
            .matches(reply -> VersionSwap.begins(((Reply.Edits) reply).events()));
      }
    }
  }

  /** A bundle that expires loses its first messages, however often that happens. */
  @Test
  void noTailOfASealedBundleChangesATable() throws IOException {
    var messages = new ArrayList<Map.Entry<FlowCommand, EncodedRule>>();
    advance((how, rule) -> messages.add(Map.entry(how, rule)));
    var base = Set.of(rule(250, 1), rule(0, 1));
    var target = Set.of(rule(250, 2), rule(0, 2));
    var tables =
        List.of(
            base,
            target,
            Set.<EncodedRule>of(),
            Set.of(rule(0, 1)),
            Set.of(rule(250, 3), rule(0, 1)),
            Set.of(rule(250, 3), rule(250, 1), rule(0, 1)),
            Set.of(rule(250, 1), rule(250, 2), rule(BundleSeal.TABLE, 1)));
    for (Node node : List.of(switches.real(), switches.simulated())) {
      try (var c = new RawController(node)) {
        for (Set<EncodedRule> table : tables) {
          for (int lost = 0; lost <= messages.size(); lost++) {
            c.clear();
            table.forEach(rule -> c.alone(ADD, rule));
            messages.stream().skip(lost).forEach(each -> c.bundled(each.getKey(), each.getValue()));
            assertThat(c.bundle(COMMIT).table())
                .as("%s, having lost %d messages", node, lost)
                .isEqualTo(lost == 0 && table.equals(base) ? target : table);
          }
        }
      }
    }
  }
}
