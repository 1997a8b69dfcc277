package dev.tern.system.switches;

import static dev.tern.openflow.BundleControl.CLOSE;
import static dev.tern.openflow.BundleControl.COMMIT;
import static dev.tern.openflow.BundleControl.DISCARD;
import static dev.tern.openflow.BundleControl.OPEN;
import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_CHECKING_OVERLAP;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Processes;
import dev.tern.openflow.Action;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ErrorCode;
import dev.tern.openflow.Field;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same raw messages give the same answers and tables on Open vSwitch and on its stand-in. */
class FidelityTest {
  private static final EncodedRule GUARD = Rule.of(250, 1, Match.ANY).encode();
  private static final EncodedRule FIRST = forward(1);
  private static final EncodedRule SECOND = forward(2);
  private static final EncodedRule NO_PREREQUISITE =
      Rule.of(0, 1, Match.ANY.with(Field.IP_DST, 1)).encode();
  private static final List<ErrorCode> SWAP_REFUSED =
      List.of(ErrorCode.OVERLAP, ErrorCode.BUNDLE_MESSAGE_FAILED);

  private static BareSwitches switches;

  private interface Script {
    void run(RawController controller) throws IOException;
  }

  private record Outcome(List<Reply> answers, Set<EncodedRule> table) {
    List<ErrorCode> errors() {
      return answers.stream()
          .filter(Reply.Failure.class::isInstance)
          .map(reply -> ((Reply.Failure) reply).error())
          .toList();
    }
  }

  @BeforeAll
  static void start(@TempDir Path dir) {
    switches = new BareSwitches(dir);
  }

  @AfterAll
  static void stop() {
    switches.close();
  }

  private static Outcome onBoth(Script script) throws IOException {
    Outcome real = on(switches.real(), script);
    Outcome simulated = on(switches.simulated(), script);
    assertThat(simulated.answers).containsExactlyElementsOf(real.answers);
    assertThat(simulated.table).isEqualTo(real.table);
    return real;
  }

  private static Outcome on(Node node, Script script) throws IOException {
    try (var controller = new RawController(node)) {
      controller.clear();
    }
    try (var controller = new RawController(node)) {
      script.run(controller);
      Set<EncodedRule> table = controller.table();
      return new Outcome(controller.transcript(), table);
    }
  }

  private static EncodedRule forward(int port) {
    return Rule.of(0, 5, Match.ANY.with(Field.IN_PORT, port), Action.output(port + 1)).encode();
  }

  private static EncodedRule version(int group) {
    return Rule.of(250, 1, Match.ANY.with(Field.METADATA, group)).encode();
  }

  /** Opens a bundle that applies only to a switch with no version. */
  private static RawController fill(RawController controller, int group) {
    controller.bundle(OPEN).bundled(ADD_CHECKING_OVERLAP, GUARD).bundled(DELETE_STRICT, GUARD);
    return controller.bundled(ADD, version(group));
  }

  /** Opens a bundle that applies only to a switch at the first version. */
  private static RawController swap(RawController controller, int from, int to) {
    controller.bundle(OPEN).bundled(ADD, GUARD).bundled(ADD_CHECKING_OVERLAP, version(from));
    controller.bundled(DELETE_STRICT, GUARD).bundled(DELETE_STRICT, version(from));
    return controller.bundled(ADD, version(to));
  }

  @Test
  void aBundleOnTheRightBaseApplies() throws IOException {
    Outcome outcome =
        onBoth(
            c -> {
              fill(c, 1).bundled(ADD, FIRST).bundle(COMMIT);
              swap(c, 1, 2).bundled(DELETE_STRICT, FIRST).bundled(ADD, SECOND).bundle(COMMIT);
            });
    assertThat(outcome.errors()).isEmpty();
    assertThat(outcome.table).containsExactlyInAnyOrder(version(2), SECOND);
  }

  @Test
  void aBundleOnAStaleBaseIsRefusedWhole() throws IOException {
    Outcome outcome =
        onBoth(
            c -> {
              fill(c, 2).bundled(ADD, FIRST).bundle(COMMIT);
              swap(c, 1, 3).bundled(DELETE_STRICT, FIRST).bundled(ADD, SECOND).bundle(COMMIT);
            });
    assertThat(outcome.errors()).isEqualTo(SWAP_REFUSED);
    assertThat(outcome.table).containsExactlyInAnyOrder(version(2), FIRST);
  }

  @Test
  void anEmptyTableRefusesADeltaAndAFullOneRefusesAFill() throws IOException {
    Outcome empty = onBoth(c -> swap(c, 1, 2).bundled(ADD, FIRST).bundle(COMMIT));
    assertThat(empty.errors()).isEqualTo(SWAP_REFUSED);
    assertThat(empty.table).isEmpty();

    Outcome full = onBoth(c -> fill(fill(c, 1).bundle(COMMIT), 2).bundle(COMMIT));
    assertThat(full.errors()).isEqualTo(SWAP_REFUSED);
    assertThat(full.table).containsExactly(version(1));
  }

  @Test
  void aRejectedMessageIsDroppedAndTheRestOfItsBundleCommits() throws IOException {
    Outcome outcome =
        onBoth(c -> fill(c, 1).bundled(ADD, NO_PREREQUISITE).bundled(ADD, FIRST).bundle(COMMIT));
    assertThat(outcome.errors()).hasSize(1);
    assertThat(outcome.table).containsExactlyInAnyOrder(version(1), FIRST);
  }

  @Test
  void afterABundleExpiresItsSecondHalfCommitsAlone() throws IOException {
    var ovs = new OpenVSwitch(switches.real());
    new RawController(switches.real()).close();
    ovs.vsctl(List.of("set", "Open_vSwitch", ".", "other_config:bundle-idle-timeout=2"));
    Node hasty = switches.restartSimulated("--bundle-idle-ms", "2000");
    try {
      Outcome outcome =
          onBoth(
              c -> {
                swap(c, 1, 2).bundled(ADD, FIRST).sync();
                c.next();
                c.bundled(ADD, SECOND).bundle(COMMIT);
              });
      assertThat(outcome.errors()).containsExactly(ErrorCode.BUNDLE_TIMEOUT);
      assertThat(outcome.table).containsExactly(SECOND);
    } finally {
      ovs.vsctl(List.of("remove", "Open_vSwitch", ".", "other_config", "bundle-idle-timeout"));
      Processes.kill(List.of(hasty));
      switches.restartSimulated();
    }
  }

  @Test
  void ofTwoWritersFromOneBaseOnlyTheFirstToCommitWins() throws IOException {
    for (Node node : List.of(switches.real(), switches.simulated())) {
      Outcome loser =
          on(
              node,
              c -> {
                swap(fill(c, 1).bundle(COMMIT), 1, 2).bundled(ADD, FIRST).sync();
                try (var rival = new RawController(node)) {
                  swap(rival, 1, 3).bundled(ADD, SECOND).bundle(COMMIT).sync();
                }
                c.bundle(COMMIT);
              });
      assertThat(loser.errors()).isEqualTo(SWAP_REFUSED);
      assertThat(loser.table).containsExactlyInAnyOrder(version(3), SECOND);
    }
  }

  @Test
  void randomSequencesAgree() throws IOException {
    var rules = new ArrayList<>(List.of(GUARD, version(1), version(2), FIRST, SECOND));
    rules.add(NO_PREREQUISITE);
    rules.add(Rule.of(0, 5, Match.ANY.with(Field.IN_PORT, 1)).withCookie(3).encode());
    rules.add(Rule.of(0, 5, Match.ANY.with(Field.REG0, 1, 1), Action.gotoTable(2)).encode());
    rules.add(Rule.of(0, 5, Match.ANY.with(Field.REG0, 2, 3)).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.DEC_TTL).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.set(Field.TCP_DST, 80)).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.move(Field.IP_SRC, Field.REG0)).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.track(Field.REG0.slice(0, 16), 2)).encode());
    var errors = new ArrayList<ErrorCode>();
    for (int seed = 0; seed < Integer.getInteger("tern.fidelity.seeds", 100); seed++) {
      long chosen = seed;
      errors.addAll(onBoth(c -> sendAtRandom(c, rules, new Random(chosen))).errors());
    }
    assertThat(errors).containsAll(SWAP_REFUSED).contains(ErrorCode.UNKNOWN_BUNDLE);
  }

  private static void sendAtRandom(RawController c, List<EncodedRule> rules, Random random) {
    List<BundleControl> controls = List.of(OPEN, CLOSE, DISCARD, COMMIT, COMMIT, COMMIT);
    for (int step = 0; step < 60; step++) {
      FlowCommand command = List.of(FlowCommand.values()).get(random.nextInt(3));
      EncodedRule rule = rules.get(random.nextInt(rules.size()));
      switch (random.nextInt(6)) {
        case 0 -> c.bundle(controls.get(random.nextInt(controls.size())));
        case 1 -> c.alone(command, rule);
        default -> c.bundled(command, rule);
      }
    }
  }
}
