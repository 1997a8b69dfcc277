package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The map of the registers that share bits, and of when each is needed. */
class RegisterLifetimesTest {
  private static final List<Rule> RULES = everyRule();

  /**
   * A value lives from the tables that write it to those that read it.
   *
   * @param crossers tables that may write other values there in between, going by the calls between
   *     tables alone. Only the readers' matches keep those apart, so check these before adding one
   */
  record Lifetime(Register register, String writers, String readers, String crossers) {
    /** Each register is used whole, or from one of its ends. */
    Stream<BitFlow> flows(List<Rule> rules) {
      return IntStream.of(0, register.slice().bits() - 1)
          .mapToObj(at -> new BitFlow(rules, register.bits(at, 1), tables(writers)));
    }

    Set<Table> spoilers(List<Rule> rules) {
      return flows(rules)
          .flatMap(
              flow ->
                  tables(readers).stream()
                      .flatMap(reader -> flow.spoilers.getOrDefault(reader, Set.of()).stream()))
          .collect(Collectors.toSet());
    }
  }

  private static final List<Lifetime> LIFETIMES =
      List.of(
          new Lifetime(
              Register.REMOTE_GROUP,
              "ADDRESSES SHARED GROUP FILTER FORWARD ARRIVE RESUME",
              "ALLOW PARTNER ARRIVE",
              "SIZED RESOLVED"),
          new Lifetime(
              Register.MEASURED_IN,
              "SIZED ARRIVE",
              "FILTER",
              "ADDRESSES SHARED GROUP FILTER RESOLVED"),
          new Lifetime(
              Register.SERVICE_PORT,
              "GATEWAY CONNECTION VERDICT ROLE CHECK SERVICE READ_FLOW ARRIVE LISTENER TARGET_PORT SERVED STAY TO_SEGMENT SCREEN FORWARD",
              "PING GROUP ALLOW DIGITS NOTE LISTENER TARGET_PORT WRITE_FLOW MIRROR TO_SEGMENT SCREENED FORWARD",
              "MTU SIZE TRANSLATED"),
          new Lifetime(
              Register.MTU,
              "MTU SIZE TRANSLATED",
              "REWRITE RESOLVED",
              "SCREEN CHECK CONNECTION ROLE SERVICE VERDICT ARRIVE READ_FLOW STAY GATEWAY TO_SEGMENT FORWARD"),
          new Lifetime(Register.TALLY, "DIGITS UNARY", "DIGITS", ""),
          new Lifetime(Register.WANTED, "GROUP FURTHER DIGITS VERDICT", "FURTHER", ""),
          new Lifetime(Register.ERROR_FOR, "RESUME", "ROLE", "DIGITS FURTHER VERDICT"),
          new Lifetime(
              Register.LABEL_MARK,
              "FROM_INTERFACE DELIVER LOCATE TO_SERVICES ARP ARP_REPLY ADMIT6 TO_SEGMENT FROM_SEGMENT SEGMENT_LINK",
              "ADMIT ADMIT6 LINK FLOATING RESUME TO_INTERFACE SEGMENT_LINK NEARBY DISCOVERY",
              ""),
          new Lifetime(
              Register.LABEL_MARK,
              "FROM_INTERFACE DELIVER LOCATE FROM_SEGMENT SEGMENT_LINK TO_SEGMENT ARP ARP_REPLY ADMIT6",
              "DHCP OUTSIDE PREFIXES ENTRANCE FROM_SEGMENT",
              "DEPART ENTRANCE FILTER FORWARD INWARD REWRITE ROUTE SHARER SIZED SOURCE TRACKED SPREAD CHOSEN SERVED GROUP PREFIX MIRROR CHECK TRANSLATED REMOTE FORMER ARRIVE WAY_BACK SAME_WAY INSIDE PASS_ON RESOLVED TARGET OFFER HEARD COMPARE SPEAKER SPOKEN_FOR"),
          new Lifetime(
              Register.LEFT,
              "ARP ASKER FORWARD SHARER TRACKED CONNECTION RECALL REMOTE ROLE COMPARE PEERS INWARD TRANSLATED REWRITE NARROWER NOTE SIZED CHOSEN OWN_ADDRESS ONWARD MIRROR SERVED FORMER ARRIVE OTHER_WAY SAME_WAY RESOLVED PASS_ON UNANSWERED SPOKEN_FOR",
              "COMPARE NARROWER NOTE SIZED ONWARD",
              ""),
          new Lifetime(
              Register.LEFT,
              "FORWARD LOCATE SERVED ROUTE TARGET GROUP FILTER CONNECTION REMOTE_END QUOTED QUOTED_END ROLE DEPART ENTRANCE INWARD SOURCE ARRIVE WAY_BACK FROM_SEGMENT SEGMENT_LINK INSIDE STRANGER UNANSWERED OFFER HEARD SPEAKER",
              "ALIAS SUBNET6 TARGET STRANGER",
              ""),
          // A client's number. Every draw says anew whether it has one, and UDP has none.
          new Lifetime(
              Register.LEFT,
              "SPREAD",
              "TRY",
              "FILTER REMOTE ARRIVE SOURCE SIZED ROUTE PREFIX TRANSLATED CHOSEN DELIVER TRACKED CHECK REWRITE GROUP ENTRANCE WAY_BACK SERVED FORMER INWARD MIRROR LOCATE SAME_WAY SHARER FROM_SEGMENT FROM_INTERFACE INSIDE TO_SEGMENT RESOLVED OFFER HEARD"),
          // A quote passes through it, from the agent to the stack and on each reading.
          new Lifetime(Register.LEFT, "QUOTED CHECK", "RESUME QUOTED CHECK", ""),

          // An address is also looked up while no group is being tried, and then no allow rule
          // matches.
          new Lifetime(
              Register.LEFT,
              "GROUP CHECK PREFIX",
              "ALLOW",
              "ENTRANCE FILTER LOCATE PEERS ROLE SHARER SIZED TRACKED SPREAD CHOSEN SERVED INWARD SOURCE REWRITE DELIVER TRANSLATED MIRROR REMOTE ROUTE FORMER ARRIVE WAY_BACK SAME_WAY FROM_SEGMENT TO_SEGMENT FROM_INTERFACE INSIDE RESOLVED OFFER HEARD"));

  /** A MAC is the low part of an identity, and no value of its own. */
  private static final Set<Register> ONE_VALUE = Set.of(Register.IDENTITY, Register.MAC);

  @Test
  void everyRegisterThatSharesBitsHasALifetime() {
    Set<Register> all = EnumSet.allOf(Register.class);
    var sharing =
        all.stream()
            .filter(
                one ->
                    all.stream()
                        .anyMatch(
                            other ->
                                one != other
                                    && BitFlow.overlap(one.slice(), other.slice())
                                    && !ONE_VALUE.containsAll(List.of(one, other))));
    assertThat(sharing).hasSameElementsAs(LIFETIMES.stream().map(Lifetime::register).toList());
  }

  @Test
  void everyTableThatReadsSharedBitsIsOnTheMap() {
    for (Lifetime each : LIFETIMES) {
      var declared =
          LIFETIMES.stream()
              .filter(other -> BitFlow.overlap(each.register.slice(), other.register.slice()))
              .flatMap(other -> tables(other.readers).stream())
              .toList();
      each.flows(RULES)
          .forEach(
              flow ->
                  assertThat(flow.spoilers.keySet())
                      .as("readers of %s", each.register)
                      .isSubsetOf(declared));
    }
  }

  @Test
  void noOtherTableWritesOverAValueThatIsStillNeeded() {
    assertThat(LIFETIMES)
        .allSatisfy(
            each ->
                assertThat(each.spoilers(RULES))
                    .as("tables that write over %s", each.register)
                    .containsExactlyInAnyOrderElementsOf(tables(each.crossers)));
  }

  @Test
  void aWriteInTheMiddleOfALifetimeIsFound() {
    var spoiled = new ArrayList<>(RULES);
    spoiled.add(
        Table.ALLOW.rule(9, Register.SURE.is(1), Register.MEASURED_IN.set(1), Table.ALLOW.call()));
    assertThat(LIFETIMES.getFirst().spoilers(spoiled))
        .containsOnly(Table.ALLOW, Table.SIZED, Table.RESOLVED);
  }

  private static Set<Table> tables(String names) {
    return Stream.of(names.split(" "))
        .filter(name -> !name.isEmpty())
        .map(Table::valueOf)
        .collect(Collectors.toSet());
  }

  private static List<Rule> everyRule() {
    var saved = new Saved();
    saved.accept(Saved.putSwitches(4));
    List<UniversalRule> all = new ArrayList<>(Pipeline.BASE);
    for (String change : EveryFeature.CHANGES) {
      saved.accept(change);
      PlainCompiler.compile(saved.resourcesOf("t"), (rule, _) -> all.add(rule));
    }
    // What the agent writes in its two tables of interfaces.
    var agents =
        Stream.of(
            Table.FROM_INTERFACE.rule(Match.ANY, Register.LABEL_MARK.set(1)),
            Table.TO_INTERFACE.rule(Register.LABEL_MARK.is(1), Action.output(1)));
    var compiled =
        all.stream()
            .flatMap(rule -> saved.machine.switches().map(node -> rule.on(node.key())))
            .filter(Objects::nonNull)
            .distinct()
            .map(rule -> rule.decode().orElseThrow());
    return Stream.concat(agents, compiled).toList();
  }
}
