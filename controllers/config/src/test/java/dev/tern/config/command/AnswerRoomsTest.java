package dev.tern.config.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.Driver;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AnswerRoomsTest {
  private static final long SMALL = 8 << 20;
  private static final long LARGE = 8L << 30;
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final String WIDE = "patch security_group acme/wide";
  private static final String RULE =
      "{direction: 'ingress', remote_group: '" + "g".repeat(128) + "'}";

  private final Driver driver = Driver.withTenants();
  private int keys;

  @BeforeEach
  void addALongAnswer() {
    driver.accept(
        "put security_group acme/" + "g".repeat(128),
        "put security_group acme/wide {rules: [" + (RULE + ",").repeat(999) + RULE + "]}",
        "put port acme/vm {subnet: 'web'}");
  }

  @Test
  void theSmallestHeapSetsTheRoomAlsoAfterASnapshot() {
    tell("b", SMALL, ALL);
    tell("a", 4 * SMALL, ALL);
    Driver other = driver.copy();
    Result last;
    do {
      String key = "k" + keys++;
      last = driver.send(Caller.OPERATOR, key, WIDE);
      assertThat(other.send(Caller.OPERATOR, key, WIDE)).hasSameClassAs(last);
    } while (last instanceof Result.Accepted);
    assertThat(Driver.refused(last)).startsWith("429");
    assertThat(driver.machine.rememberedBytes()).isBetween(SMALL / 8, SMALL / 6);
    assertThat(other.image()).isEqualTo(driver.image());
  }

  @Test
  void aRoomThatShrinksKeepsItsAnswersAndPassesRevocations() {
    while (driver.machine.rememberedBytes() < SMALL / 2) {
      Driver.accepted(send(WIDE));
    }
    tell("b", SMALL, ALL);
    assertThat(Driver.refused(send(WIDE))).startsWith("429");
    assertThat(driver.machine.untilRoomForAnswers(Access.OPERATOR).get()).isPositive();
    Driver.accepted(driver.send(Caller.OPERATOR, "k0", WIDE));
    Driver.accepted(send("patch port acme/vm {enabled: false}"));
    Driver.accepted(send("delete port acme/vm"));
  }

  @Test
  void oneTenantCannotFillASmallRoomForAll() {
    Caller.Token acme = Caller.Token.of("a");
    Caller.Token other = Caller.Token.of("o");
    driver.accept("put tenant bystander");
    driver.apply(new Command.IssueToken("acme", acme));
    driver.apply(new Command.IssueToken("bystander", other));
    tell("b", 8 * SMALL, ALL);
    String revoke = WIDE + " {remove_rules: [{direction: 'egress'}]}";
    driver.accept(WIDE + " {rules: [" + (RULE + ",").repeat(998) + RULE + "]}");
    Result last;
    do {
      driver.accept(WIDE + " {add_rules: [{direction: 'egress'}]}");
      last = driver.send(acme, "k" + keys++, revoke, "patch network acme/net");
    } while (last instanceof Result.Accepted);
    assertThat(Driver.refused(last)).startsWith("429");
    assertThat(driver.machine.untilRoomForAnswers(driver.machine.accessOf(acme)).get())
        .isPositive();
    for (Driver member : List.of(driver.copy(), driver)) {
      assertThat(Driver.refused(member.send(acme, "more", WIDE))).startsWith("429");
      Driver.accepted(member.send(other, "first", "put security_group bystander/web"));
    }
  }

  @Test
  void theRoomReturnsOnceThatMemberHasMoreMemoryOrIsGone() {
    byte[] before = driver.image();
    assertThat(driver.machine.answerRooms().due("a", LARGE, ALL)).isNull();
    tell("a", SMALL, ALL);
    tell("b", SMALL, ALL);
    assertThat(driver.machine.answerRooms().due("c", LARGE, ALL)).isNull();
    tell("a", LARGE, ALL);
    tell("c", LARGE, List.of("a", "c"));
    assertThat(driver.machine.answerRooms().due("b", SMALL, List.of("a", "c"))).isNull();
    assertThat(driver.image()).isEqualTo(before);
    while (driver.machine.rememberedBytes() < SMALL / 2) {
      Driver.accepted(send(WIDE));
    }
  }

  @Test
  void anOlderMemberIsNeverTold() {
    Levels older = Driver.atLevel(FeatureLevel.GUESTS).machine.levels();
    assertThatThrownBy(() -> new Command.LimitAnswers("a", 1).require(older))
        .isInstanceOf(Refusal.class);
  }

  private Result send(String op) {
    return driver.send(Caller.OPERATOR, "k" + keys++, op);
  }

  private void tell(String member, long heap, List<String> members) {
    driver.apply(driver.machine.answerRooms().due(member, heap, members));
    assertThat(driver.machine.answerRooms().due(member, heap, members)).isNull();
  }
}
