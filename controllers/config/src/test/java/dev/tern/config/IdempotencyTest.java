package dev.tern.config;

import static dev.tern.config.command.Caller.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdempotencyTest {
  private static final String CREATE =
      "put port acme/a {subnet: 'web', switch: 'hv-1', filtered: null}";

  private Driver driver = Driver.withTenants();

  @Test
  void aRetryGetsTheFirstAnswerAndAppliesNothing() {
    String[] ops = {
      CREATE,
      "put tenant acme {quota: {ports: 9}}",
      "patch tenant acme {quota: {routers: 1, ports: null}}",
      "patch port acme/a {enabled: false}"
    };
    Result first = Driver.accepted(driver.send(OPERATOR, "k", ops));
    driver.accept("delete port acme/a");
    driver.reload();
    assertThat(driver.send(OPERATOR, "k", ops)).isEqualTo(first);
    assertThat(driver.lastGroup).isNull();
    assertThat(Driver.refused(driver.send(OPERATOR, "k", CREATE))).startsWith("409");
  }

  @Test
  void aRefusalIsRememberedToo() {
    Result first = driver.send(OPERATOR, "k", "delete port acme/a");
    driver.accept(CREATE);
    assertThat(driver.send(OPERATOR, "k", "delete port acme/a"))
        .isEqualTo(first)
        .isInstanceOf(Result.Refused.class);
  }

  @Test
  void keysBelongToTheirCaller() {
    Caller.Token acme = Caller.Token.of("a");
    driver.apply(new Command.IssueToken("acme", acme));
    Driver.accepted(driver.send(OPERATOR, "k", CREATE));
    Driver.accepted(driver.send(acme, "k", "put network acme/n"));
  }

  @Test
  void keysLastTenMinutesWhateverOneLeadersClockSays() {
    Result first = driver.send(OPERATOR, "k", CREATE);
    driver.now += 86_400_000;
    pass(600);
    assertThat(driver.send(OPERATOR, "k", CREATE)).isEqualTo(first);
    pass(60);
    assertThat(driver.machine.rememberedBytes()).isZero();
    assertThat(driver.send(OPERATOR, "k", CREATE)).isNotEqualTo(first);
  }

  @Test
  void aClockThatIsSetRightGoesOnAndLeadersTakingTurnsDoNotHurryIt() {
    Result first = driver.send(OPERATOR, "k", CREATE);
    for (int turn = 0; turn < 200; turn++) {
      driver.now += turn % 2 == 0 ? 86_400_000 : -86_400_000;
      driver.settle();
    }
    pass(600);
    assertThat(driver.send(OPERATOR, "k", CREATE)).isEqualTo(first);
    pass(60);
    assertThat(driver.machine.rememberedBytes()).isZero();
  }

  @Test
  void norDoThreeWhoseClocksAllDiffer() {
    Result first = driver.send(OPERATOR, "k", CREATE);
    for (int turn = 1; turn <= 300; turn++) {
      driver.now += turn % 3 == 0 ? -24_000 : 12_000;
      driver.machine.leaderBegins(driver.now);
      driver.settle();
    }
    pass(600);
    assertThat(driver.send(OPERATOR, "k", CREATE)).isEqualTo(first);
    pass(60);
    assertThat(driver.machine.rememberedBytes()).isZero();
  }

  @Test
  void atLevel6WritesThatTakeSomethingAwayHaveABoundToo() {
    driver = Driver.atLevel(FeatureLevel.MENDED).addTenants();
    Caller.Token acme = Caller.Token.of("a");
    driver.apply(new Command.IssueToken("acme", acme));
    String rule = "{direction: 'ingress', remote_group: '" + "g".repeat(128) + "'}";
    driver.accept(
        CREATE,
        "put security_group acme/" + "g".repeat(128),
        "put security_group acme/wide {rules: [" + (rule + ",").repeat(999) + rule + "]}");
    String[] ops = {"patch port acme/a {enabled: false}", "patch security_group acme/wide"};
    Result last;
    int tries = 0;
    do {
      assertThat(driver.machine.rememberedBytes()).isLessThan(33 << 20);
      driver.accept("patch port acme/a {enabled: true}");
      last = driver.send(acme, "k" + tries++, ops);
    } while (last instanceof Result.Accepted);
    assertThat(Driver.refused(last)).startsWith("429");
    assertThat(driver.machine.rememberedBytes()).isGreaterThanOrEqualTo(32 << 20);
    Driver.accepted(driver.send(acme, "short", ops[0]));
    Driver.accepted(driver.send(acme, "delete", "delete port acme/a"));
  }

  @Test
  void atLevel6ReplacingRulesLeavesRoomForTakingOneAway() {
    driver = Driver.atLevel(FeatureLevel.MENDED).addTenants();
    Caller.Token acme = Caller.Token.of("a");
    driver.apply(new Command.IssueToken("acme", acme));
    String rule = "{direction: 'ingress', remote_group: '" + "g".repeat(128) + "'}";
    String numbered = "[{direction: 'ingress', protocol: 'tcp', port_min: %d}]";
    driver.accept(
        "put security_group acme/" + "g".repeat(128),
        "put security_group acme/wide {rules: [" + (rule + ",").repeat(998) + rule + "]}",
        ("patch security_group acme/wide {add_rules: " + numbered + "}").formatted(1));
    String replace =
        "patch security_group acme/wide {remove_rules: "
            + numbered
            + ", add_rules: "
            + numbered
            + "}";
    int port = 0;
    Result last;
    do {
      port++;
      last = driver.send(acme, "k" + port, replace.formatted(port, port + 1));
    } while (last instanceof Result.Accepted);
    assertThat(Driver.refused(last)).startsWith("429");
    Driver.accepted(
        driver.send(
            acme,
            "remove",
            ("patch security_group acme/wide {remove_rules: " + numbered + "}").formatted(port)));
  }

  @Test
  void anyNumberOfRulesCanBeTakenFromALargeGroup() {
    Caller.Token acme = Caller.Token.of("a");
    driver.apply(new Command.IssueToken("acme", acme));
    String group = "g".repeat(128);
    String rule =
        "{direction: 'ingress', protocol: 'tcp', port_min: %d, remote_group: '" + group + "'}";
    String all =
        IntStream.rangeClosed(1, 1_000).mapToObj(rule::formatted).collect(Collectors.joining(","));
    driver.accept(
        "put security_group acme/" + group, "put security_group acme/wide {rules: [" + all + "]}");
    for (int port = 1; port <= 1_000; port++) {
      String remove =
          "patch security_group acme/wide {remove_rules: [" + rule.formatted(port) + "]}";
      Result answer = driver.send(acme, "k" + port, remove);
      assertThat(driver.send(acme, "k" + port, remove)).isEqualTo(Driver.accepted(answer));
    }
    assertThat(driver.machine.rememberedBytes()).isLessThan(33 << 20);
  }

  @Test
  void aTenantWithNoRoomLeftCanStillTakePermissionsAway() {
    Caller.Token acme = Caller.Token.of("a");
    driver.apply(new Command.IssueToken("acme", acme));
    String rule = "{direction: 'ingress', remote_group: '" + "g".repeat(128) + "'}";
    driver.accept(
        CREATE,
        "put security_group acme/" + "g".repeat(128),
        "put security_group acme/wide {rules: [" + (rule + ",").repeat(999) + rule + "]}");
    for (int i = 0; driver.machine.rememberedBytes() < 16 << 20; i++) {
      Driver.accepted(driver.send(acme, "k" + i, "patch security_group acme/wide"));
    }
    for (String other : List.of("put network acme/n", "patch port acme/a")) {
      assertThat(Driver.refused(driver.send(acme, "other", other))).startsWith("429");
    }
    Result gone = driver.send(acme, "gone", "delete port acme/b");
    assertThat(Driver.refused(gone)).startsWith("404");
    driver.accept("put port acme/b {subnet: 'web'}");
    assertThat(driver.send(acme, "gone", "delete port acme/b")).isEqualTo(gone);
    for (String revocation :
        List.of(
            "put security_group acme/wide {rules: []}",
            "patch port acme/a {enabled: false}",
            "delete port acme/a")) {
      Result first = Driver.accepted(driver.send(acme, revocation, revocation));
      assertThat(driver.send(acme, revocation, revocation)).isEqualTo(first);
    }
    String refused = "delete port acme/" + "n".repeat(128);
    for (int i = 0; driver.machine.rememberedBytes() < 25 << 20; i++) {
      if (Driver.refused(driver.send(acme, "r" + i, refused)).startsWith("429")) {
        return;
      }
    }
    fail("refusals have no bound");
  }

  @Test
  void manyKeysAreFoundAgainAndTakeLittleRoom() {
    assertThat(bytesForEachOfManyKeys(Driver.ofRelease020().addTenants())).isLessThan(64);
    assertThat(bytesForEachOfManyKeys(driver)).as("with an interface id").isLessThan(64 + 17);
  }

  private static long bytesForEachOfManyKeys(Driver driver) {
    int count = 5_000;
    for (int i = 0; i < count; i++) {
      driver.send(OPERATOR, "k" + i, CREATE);
    }
    driver.reload();
    for (int i = 0; i < count; i++) {
      assertThat(Driver.accepted(driver.send(OPERATOR, "k" + i, CREATE)).group()).isEqualTo(4 + i);
    }
    return driver.machine.rememberedBytes() / count;
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      driver.settle();
      driver.now += 1_000;
    }
  }

  @Test
  void aReusedKeyTellsWhetherItsFirstChangeWasSaved() {
    long group = Driver.accepted(driver.send(OPERATOR, "saved", CREATE)).group();
    Driver.refused(driver.send(OPERATOR, "refused", "delete subnet acme/web"));
    assertThat(
            Stream.of("saved", "refused")
                .map(
                    key ->
                        ((Result.Refused) driver.send(OPERATOR, key, "put tenant other"))
                            .problem()
                            .toJson()
                            .path("group")
                            .asLong(0)))
        .containsExactly(group, 0L);
  }

  @Test
  void aCopyThatOutlivesItsTwinsAnswerIsNotApplied() {
    long came = driver.machine.answersClock();
    var change =
        new Command.Dated(
            came,
            new Command.Submit(
                OPERATOR, new Change(OperationParser.change(Driver.body(CREATE)), "k")));
    var forget =
        new Command.Dated(came, new Command.OnBehalf(OPERATOR, "f", new Command.Forget("hv-2")));
    Result first = Driver.accepted(driver.apply(change));
    driver.accept("delete port acme/a", "delete switch hv-2");
    assertThat(driver.apply(forget)).isEqualTo(new Result.Done());
    pass(590);
    assertThat(driver.apply(change)).isEqualTo(first);
    pass(70);
    assertThat(Driver.refused(driver.apply(change))).startsWith("503");
    assertThat(Driver.refused(driver.apply(forget))).startsWith("503");
    assertThat(driver.machine.count(Kind.PORT)).isZero();
    Driver.accepted(
        driver.apply(new Command.Dated(driver.machine.answersClock() - 20_000, change.request())));
  }
}
