package dev.tern.system.switches;

import static dev.tern.openflow.BundleControl.CLOSE;
import static dev.tern.openflow.BundleControl.COMMIT;
import static dev.tern.openflow.BundleControl.DISCARD;
import static dev.tern.openflow.BundleControl.OPEN;
import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_CHECKING_OVERLAP;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.session.VersionSwap;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Processes;
import dev.tern.openflow.Action;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ErrorCode;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.FlowEvent.Kind;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.NameNotes;
import dev.tern.universal.PortDirectory;
import dev.tern.universal.UniversalRule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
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
      Rule.of(0, 1, Match.ANY.with(MatchField.IP_DST, 1)).encode();
  private static final List<ErrorCode> SWAP_REFUSED =
      List.of(ErrorCode.UNKNOWN_GROUP, ErrorCode.BUNDLE_MESSAGE_FAILED);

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
    for (Node node : List.of(switches.simulated(), switches.sharing())) {
      Outcome simulated = on(node, script);
      assertThat(simulated.answers).containsExactlyElementsOf(real.answers);
      assertThat(simulated.table).isEqualTo(real.table);
    }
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
    return Rule.of(0, 5, Match.ANY.with(MatchField.IN_PORT, port), Action.output(port + 1))
        .encode();
  }

  private static EncodedRule version(int group) {
    return Rule.of(250, 1, Match.ANY.with(MatchField.METADATA, group)).encode();
  }

  private static EncodedRule reservation(int serial) {
    return Rule.of(250, 1, Match.ANY.with(MatchField.XREG1, serial)).encode();
  }

  private static RawController reserve(RawController controller, int serial) {
    controller.bundle(OPEN);
    VersionSwap.reserve(reservation(serial), controller::bundled);
    return controller.bundle(COMMIT);
  }

  /** Reserves a switch that has no version, and opens the bundle that fills it. */
  private static RawController fill(RawController controller, int group) {
    return open(reserve(controller, group), reservation(group), group);
  }

  /** Opens a bundle that applies only to a switch at the first version. */
  private static RawController swap(RawController controller, int from, int to) {
    return open(controller, version(from), to);
  }

  private static RawController open(RawController controller, EncodedRule from, int to) {
    controller.bundle(OPEN);
    VersionSwap.begin(from, controller::bundled);
    VersionSwap.end(version(to), controller::bundled);
    return controller;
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
  void onlyASwitchWithNoVersionIsReservedAndAFillNeedsItsOwnReservation() throws IOException {
    Outcome twice = onBoth(c -> reserve(reserve(c, 1), 2));
    assertThat(twice.errors()).isEmpty();
    assertThat(twice.table).containsExactlyInAnyOrder(reservation(1), reservation(2));

    Outcome filled = onBoth(c -> reserve(fill(c, 1).bundle(COMMIT), 2));
    assertThat(filled.errors()).isEqualTo(SWAP_REFUSED);
    assertThat(filled.table).containsExactly(version(1));

    Outcome anothers = onBoth(c -> open(reserve(c, 1), reservation(2), 2).bundle(COMMIT));
    assertThat(anothers.errors()).isEqualTo(SWAP_REFUSED);
    assertThat(anothers.table).containsExactly(reservation(1));
  }

  @Test
  void masksTakeOneTenantsEntriesAndOnlyOnTheRightBase() throws IOException {
    EncodedRule local = Rule.of(NameNotes.HOSTS, 1, Match.ANY).encode();
    EncodedRule elsewhere = Rule.of(1, 1, Match.ANY).withCookie(NameNotes.cookie(7)).encode();
    List<EncodedRule> kept = List.of(local, elsewhere, entry(8, 1), entry(7, 1));
    for (int base : new int[] {1, 2}) {
      Outcome outcome =
          onBoth(
              c -> {
                fill(c, 2).bundled(ADD, entry(7, 2));
                kept.forEach(rule -> c.bundled(ADD, rule));
                swap(c.bundle(COMMIT), base, 3);
                PortDirectory.masks(7)
                    .forEach(mask -> c.bundled(FlowCommand.DELETE_BY_COOKIE, mask));
                c.bundled(ADD, entry(7, 1)).bundle(COMMIT);
              });
      assertThat(outcome.table).containsAll(kept).contains(version(base + 1));
      assertThat(outcome.table.contains(entry(7, 2))).isEqualTo(base == 1);
    }
  }

  @Test
  void dumpsByTheEndOfTheCookieListEachRuleOnce() throws IOException {
    List<EncodedRule> all = IntStream.range(0, 40).mapToObj(i -> entry(i % 2, i)).toList();
    onBoth(
        c -> {
          all.forEach(rule -> c.alone(ADD, rule));
          for (int portion : new int[] {0, 1, 2, 3}) {
            assertThat(c.table(portion, 3))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                    all.stream().filter(rule -> PortDirectory.page(rule) % 4 == portion).toList());
          }
        });
  }

  private static EncodedRule entry(int tenant, int number) {
    Match match = Match.ANY.with(MatchField.REG0, tenant).with(MatchField.REG2, number);
    return UniversalRule.shared(tenant, Rule.of(NameNotes.HOSTS, 1, match)).rule();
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

    Outcome full = onBoth(c -> open(fill(c, 1).bundle(COMMIT), reservation(1), 2).bundle(COMMIT));
    assertThat(full.errors()).isEqualTo(SWAP_REFUSED);
    assertThat(full.table).containsExactly(version(1));
  }

  @Test
  void noForeignRuleAdmitsAStaleWriter() throws IOException {
    var foreign = new ArrayList<EncodedRule>();
    for (int priority : new int[] {0, 1, 2}) {
      for (long cookie : new long[] {0, 1, FlowCommand.NO_COOKIE}) {
        for (Match match : List.of(Match.ANY, Match.ANY.with(MatchField.METADATA, 1))) {
          foreign.add(Rule.of(250, priority, match).withCookie(cookie).encode());
        }
      }
    }
    for (EncodedRule rule : foreign) {
      Outcome stale =
          onBoth(
              c -> {
                fill(c, 2).bundle(COMMIT).alone(ADD, rule);
                swap(c, 1, 3).bundled(ADD, FIRST).bundle(COMMIT);
                fill(c, 3).bundled(ADD, FIRST).bundle(COMMIT);
              });
      assertThat(stale.table).containsExactlyInAnyOrder(version(2), rule);
      if (!rule.key().equals(version(1).key())) {
        Outcome emptied = onBoth(c -> swap(c.alone(ADD, rule), 1, 3).bundle(COMMIT));
        assertThat(emptied.table).containsExactly(rule);
      }
    }
  }

  /** The swap of release 0.2.0, whose controllers still run during an upgrade. */
  private static RawController swapByOverlap(RawController c, int from, int to) {
    c.bundled(from == 0 ? ADD_CHECKING_OVERLAP : ADD, GUARD);
    if (from != 0) {
      c.bundled(ADD_CHECKING_OVERLAP, version(from));
    }
    c.bundled(DELETE_STRICT, GUARD).bundled(DELETE_STRICT, version(from));
    return c.bundled(ADD, version(to));
  }

  @Test
  void anOlderReleaseIsFencedByTheSameVersions() throws IOException {
    Outcome outcome =
        onBoth(
            c -> {
              swapByOverlap(c, 0, 1).bundle(COMMIT);
              swapByOverlap(c, 1, 2).bundle(COMMIT);
              swap(c, 2, 3).bundle(COMMIT);
              swapByOverlap(c, 2, 4).bundled(ADD, FIRST).bundle(COMMIT);
              swapByOverlap(c, 0, 4).bundled(ADD, FIRST).bundle(COMMIT);
            });
    assertThat(outcome.errors()).containsOnly(ErrorCode.OVERLAP, ErrorCode.BUNDLE_MESSAGE_FAILED);
    assertThat(outcome.table).containsExactly(version(3));
  }

  @Test
  void aMonitorTellsOwnBundlesAndOtherReplicasFromEditsByHand() throws Exception {
    var heard = new ArrayList<List<List<FlowEvent>>>();
    for (Node node : switches.all()) {
      on(node, c -> c.sync());
      String address = BareSwitches.address(node);
      try (var watcher = new RawController(node);
          var rival = new RawController(node)) {
        open(reserve(watcher, 1).monitor(true), reservation(1), 1)
            .bundled(ADD, FIRST)
            .bundle(COMMIT)
            .sync();
        swap(rival, 1, 2).bundled(ADD, SECOND).bundle(COMMIT).sync();
        swap(rival, 1, 3).bundle(COMMIT).sync();
        BareSwitches.ofctl("add-flow", address, "table=3,actions=drop");
        BareSwitches.ofctl("mod-flows", address, "table=0,in_port=1,actions=output:9");
        BareSwitches.ofctl("del-flows", address, "table=0");
        watcher.monitor(false).sync();
        BareSwitches.ofctl("del-flows", address, "table=3");
        assertThat(watcher.table()).hasSize(1);
        heard.add(
            watcher.transcript().stream()
                .filter(Reply.Edits.class::isInstance)
                .map(reply -> ((Reply.Edits) reply).events())
                .filter(events -> !events.isEmpty())
                .toList());
      }
    }
    assertThat(heard).allMatch(heard.getFirst()::equals);
    assertThat(heard.getFirst())
        .extracting(events -> events.getLast().kind())
        .containsExactly(Kind.OWN, Kind.ADDED, Kind.ADDED, Kind.MODIFIED, Kind.REMOVED);
    assertThat(heard.getFirst())
        .extracting(VersionSwap::begins)
        .containsExactly(false, true, false, false, false);
  }

  @Test
  void aMonitorThatIsNotReadPausesAndResumes() throws IOException {
    for (Node node : switches.all()) {
      on(node, c -> c.sync());
      try (var watcher = new RawController(node);
          var rival = new RawController(node)) {
        watcher.monitor(true).sync();
        for (int round = 0; round < 5; round++) {
          for (int port = 1; port < 30_000; port++) {
            rival.bundled(round % 2 == 0 ? ADD : DELETE_STRICT, forward(port));
          }
          rival.bundle(COMMIT).sync();
        }
        var kinds = new ArrayList<Kind>();
        while (!kinds.contains(Kind.RESUMED)) {
          kinds.add(((Reply.Edits) watcher.next()).events().getLast().kind());
        }
        assertThat(kinds).containsSubsequence(Kind.ADDED, Kind.PAUSED, Kind.RESUMED);
      }
    }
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
    for (Node node : switches.all()) {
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
  void aDeletionByMaskTakesJustItsRulesAndIsUndoneWithItsBundle() throws IOException {
    var sizes = new HashSet<Integer>();
    for (int seed = 0; seed < 40; seed++) {
      long chosen = seed;
      sizes.add(onBoth(c -> deleteByMasks(c, new Random(chosen))).table.size());
    }
    assertThat(sizes).hasSizeGreaterThan(5);
  }

  /** They come first, since Open vSwitch may overlook a rule that the same bundle has added. */
  private static void deleteByMasks(RawController c, Random random) {
    List<Long> masks = List.of(0L, 1L, -1L, -1L << 32, 1L << 33);
    fill(c, 1).bundle(COMMIT);
    for (int step = 1; step <= 80; step++) {
      long cookie = random.nextLong(4) << 32 | random.nextInt(2);
      int bits = random.nextInt(8);
      Match match =
          bits == 0 ? Match.ANY : Match.ANY.with(MatchField.REG0, random.nextInt(8) & bits, bits);
      EncodedRule rule =
          Rule.of(random.nextInt(2), random.nextInt(2), match).withCookie(cookie).encode();
      if ((step - 1) % 20 < 5) {
        c.deleteByMask(rule, cookie, masks.get(random.nextInt(masks.size())));
      } else {
        c.bundled(ADD, rule);
      }
      if (step % 20 == 0) {
        c.bundled(FlowCommand.ASSERT_ABSENT, version(random.nextInt(1, 5))).bundle(COMMIT);
      }
    }
  }

  @Test
  void randomSequencesAgree() throws IOException {
    var rules = new ArrayList<>(List.of(GUARD, version(1), version(2), FIRST, SECOND));
    rules.add(NO_PREREQUISITE);
    rules.add(Rule.of(250, 1, Match.ANY).withCookie(FlowCommand.NO_COOKIE).encode());
    rules.add(Rule.of(0, 5, Match.ANY.with(MatchField.IN_PORT, 1)).withCookie(3).encode());
    rules.add(Rule.of(0, 5, Match.ANY.with(MatchField.REG0, 1, 1), Action.gotoTable(2)).encode());
    rules.add(Rule.of(0, 5, Match.ANY.with(MatchField.REG0, 2, 3)).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.DEC_TTL).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.set(MatchField.TCP_DST, 80)).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.move(MatchField.IP_SRC, MatchField.REG0)).encode());
    rules.add(Rule.of(1, 5, Match.ANY, Action.track(MatchField.REG0.slice(0, 16), 2)).encode());
    var errors = new ArrayList<ErrorCode>();
    for (int seed = 0; seed < Integer.getInteger("tern.fidelity.seeds", 100); seed++) {
      long chosen = seed;
      errors.addAll(onBoth(c -> sendAtRandom(c, rules, new Random(chosen))).errors());
    }
    assertThat(errors)
        .containsAll(SWAP_REFUSED)
        .contains(ErrorCode.UNKNOWN_BUNDLE, ErrorCode.OVERLAP);
  }

  private static void sendAtRandom(RawController c, List<EncodedRule> rules, Random random) {
    List<BundleControl> controls = List.of(OPEN, CLOSE, DISCARD, COMMIT, COMMIT, COMMIT);
    for (int step = 0; step < 60; step++) {
      FlowCommand command =
          List.of(FlowCommand.values()).get(random.nextInt(FlowCommand.values().length));
      EncodedRule rule = rules.get(random.nextInt(rules.size()));
      switch (random.nextInt(6)) {
        case 0 -> c.bundle(controls.get(random.nextInt(controls.size())));
        case 1 -> c.alone(command, rule);
        default -> c.bundled(command, rule);
      }
    }
  }
}
