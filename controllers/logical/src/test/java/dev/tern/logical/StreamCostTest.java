package dev.tern.logical;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Group;
import dev.tern.node.Shard;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Saved;
import dev.tern.universal.ChassisRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What heavy changes cost one chassis shard's stream. Ports 1 to 19 are in a group of 1,000 rules.
 */
class StreamCostTest {
  private static final Shard WHOLE = new Shard(0, 1);
  private static final int SWITCHES = 20;
  private static final int PORTS = 600;
  private static final int RULES = 1000;

  private final Saved saved = new Saved();
  private final IncrementalCompiler compiler =
      new IncrementalCompiler(WHOLE, 1, LogicalController.PROMPT_RULES);
  private final StrictChassis chassis = new StrictChassis(_ -> true);

  @BeforeEach
  void fill() {
    compile(saved.accept(Saved.putSwitches(SWITCHES)));
    change(
        """
        {'op':'put','kind':'tenant','name':'t'},
        {'op':'put','kind':'network','tenant':'t','name':'n'},
        {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/16'},
        """
            + group(80));
    change(
        each(
            PORTS,
            i ->
                "{'op':'put','kind':'port','tenant':'t','name':'p%d','subnet':'s','switch':'hv-%d','ip':'%s','security_groups':[%s]}"
                    .formatted(i, i % SWITCHES, ip(i), i > 0 && i < SWITCHES ? "'g'" : "")));
  }

  @Test
  void aPortJoinsAndLeavesAGroupThatItsShardHasWithoutItsRulesBeingSent() {
    assertThat(change(join(0, "'g'")).both(Lanes.ALL)).hasSizeLessThan(10);
    assertThat(change(join(0, "")).both(Lanes.ALL)).hasSizeLessThan(10);
  }

  @Test
  void anEditOfAGroupIsSentOnceForAllItsSwitches() {
    assertThat(change(group(81)).both(Lanes.ALL))
        .hasSizeBetween(2 * RULES, 2 * RULES + SWITCHES + 1);
  }

  @Test
  void aGroupThatComesBackToAShardIsNotCompiledAgain() {
    change(each(SWITCHES, port -> join(port, "")));
    List<byte[]> first = groupRules(change(join(0, "'g'")));
    change(join(0, ""));

    assertThat(groupRules(change(join(0, "'g'"))))
        .hasSize(RULES + 1) // One loads the address for its prefixes.
        .usingElementComparator((one, other) -> one == other ? 0 : 1)
        .isEqualTo(first);
  }

  /** Each port takes an address, and so perhaps a rule, from one that another task builds. */
  @Test
  void aLargePartIsOnlyAnnouncedInThePromptLane() {
    Lanes lanes =
        change(
            each(
                PORTS,
                i ->
                    "{'op':'patch','kind':'port','tenant':'t','name':'p%d','ip':'%s','mac':'%s'}"
                        .formatted(i, ip(PORTS - 1 - i), mac(i))));
    assertThat(lanes.prompt(Lanes.ALL)).hasSize(1);
    change(
        each(
            PORTS,
            i ->
                "{'op':'patch','kind':'port','tenant':'t','name':'p%d','ip':'%s','mac':'%s'}"
                    .formatted(i, ip(i), mac(PORTS - 1 - i))));

    var cold = new StrictChassis(_ -> true);
    var snapshot = new ArrayList<byte[]>();
    compiler.snapshot(Lanes.ALL).forEachRemaining(snapshot::add);
    cold.apply(snapshot.subList(Pipeline.BASE.size(), snapshot.size()), List.of());
    assertThat(chassis.tables()).isEqualTo(cold.tables());
  }

  private static List<byte[]> groupRules(Lanes lanes) {
    return lanes.both(Lanes.ALL).stream()
        .filter(record -> ChassisRecord.decode(record) instanceof ChassisRecord.GroupRuleAdd)
        .toList();
  }

  private static String ip(int port) {
    return "10.0.%d.%d".formatted(1 + port / 200, 1 + port % 200);
  }

  private static String mac(int port) {
    return "02:aa:00:00:%02x:%02x".formatted(port >> 8, port & 255);
  }

  private static String join(int port, String groups) {
    return "{'op':'patch','kind':'port','tenant':'t','name':'p%d','security_groups':[%s]}"
        .formatted(port, groups);
  }

  private static String group(int servicePort) {
    return "{'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[%s]}"
        .formatted(
            each(
                RULES,
                i ->
                    "{'direction':'ingress','protocol':'tcp','port_min':%d,'port_max':%1$d,'remote_cidr':'%s/32'}"
                        .formatted(servicePort, ip(i))));
  }

  private static String each(int count, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(joining(","));
  }

  private Lanes change(String ops) {
    return compile(saved.accept("[" + ops + "]"));
  }

  private Lanes compile(Group group) {
    Lanes lanes = Lanes.of(compiler, group.records());
    chassis.apply(lanes.prompt(Lanes.ALL), lanes.bulk(Lanes.ALL));
    return lanes;
  }

  @Test
  void newLabelsSendNothing() {
    assertThat(
            change(
                    each(
                        PORTS,
                        i ->
                            "{'op':'patch','kind':'port','tenant':'t','name':'p%d','labels':{'a':'b'}}"
                                .formatted(i)))
                .both(Lanes.ALL))
        .isEmpty();
  }

  @Test
  void aBalancersWaysBackAreRebuiltOnlyForTheMembersThatChange() {
    change(
        "{'op':'put','kind':'port','tenant':'t','name':'vip','subnet':'s'},"
            + "{'op':'put','kind':'load_balancer','tenant':'t','name':'b','port':'vip','members':[%s],'listeners':[%s]}"
                .formatted(
                    each(64, i -> "'p" + i + "'"),
                    each(16, i -> "{'protocol':'tcp','port':" + (1 + i) + "}")));
    Lanes lanes = change("{'op':'patch','kind':'port','tenant':'t','name':'p40','enabled':false}");
    assertThat(lanes.prompt(Lanes.ALL)).hasSizeGreaterThan(32);
    assertThat(lanes.bulk(Lanes.ALL)).isEmpty();
  }
}
