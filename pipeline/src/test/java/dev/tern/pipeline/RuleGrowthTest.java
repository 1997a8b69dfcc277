package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Limits;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RuleGrowthTest {
  private final Saved saved = new Saved();

  @BeforeEach
  void tenant() {
    saved.accept(Saved.putSwitches(2));
    saved.accept(
        """
        [{'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/16'},
         {'op':'put','kind':'security_group','tenant':'t','name':'peers','rules':[
            {'direction':'ingress','remote_group':'peers'},
            {'direction':'egress','remote_group':'peers'}]}]
        """);
  }

  @Test
  void aSelfReferringGroupGrowsLinearlyAndOnlyWhereItIsEnforced() {
    saved.accept(list(1, _ -> port("bystander", "hv-1", "[]")));
    for (int members : new int[] {10, 100, 1000}) {
      saved.accept(list(members, i -> port("p" + i, "hv-0", "['peers']")));
      TenantRules rules = PlainCompiler.compile(saved.resourcesOf("t"));
      assertThat(rules.on(rules.span().first())).hasSize(6 * members + 2 + 2);
      assertThat(rules.on(rules.span().last())).hasSize(2 * members + 6);
    }
  }

  @Test
  void theLargestRuleIsFarBelowTheSizeOfAMessage() {
    int groups = Limits.GROUPS_PER_PORT;
    String group = "{'op':'put','kind':'security_group','tenant':'t','name':'g%d','rules':[]}";
    saved.accept(list(groups, group::formatted));
    saved.accept(list(1, _ -> port("p", "hv-0", list(groups, i -> "'g" + i + "'"))));

    TenantRules rules = PlainCompiler.compile(saved.resourcesOf("t"));
    assertThat(rules.on(rules.span().first()))
        .isNotEmpty()
        .allSatisfy(rule -> assertThat(rule.bytes().length).isLessThan(1_000));
    // Open vSwitch gives up on a packet after 4,096 resubmits.
    assertThat(groups * (groups + 3) + Table.values().length).isLessThan(4_096);
  }

  @Test
  void aPortRangeIsCoveredExactlyByAtMostThirtyRules() {
    var random = new Random(1);
    assertCovered(1, 65_534);
    assertCovered(0, 65_535);
    for (int i = 0; i < 20; i++) {
      int min = random.nextInt(65_536);
      assertCovered(min, random.nextInt(min, 65_536));
    }
  }

  private static void assertCovered(int min, int max) {
    var allow =
        new SecurityGroup.Rule(
            SecurityGroup.Direction.EGRESS,
            SecurityGroup.Protocol.UDP,
            min,
            max,
            null,
            Resource.NO_KEY);
    List<Match.Term> blocks =
        Pipeline.allowRules(new SecurityGroup(1, 1, "g", 1, List.of(allow))).keySet().stream()
            .map(EncodedRule::decode)
            .map(rule -> rule.map(Rule::match).orElseThrow())
            .map(match -> match.term(Register.SERVICE_PORT.slice().field()))
            .toList();
    assertThat(blocks).hasSizeLessThanOrEqualTo(30);
    int[] covered =
        IntStream.range(0, 65_536)
            .filter(
                port ->
                    blocks.stream().anyMatch(b -> ((port ^ b.value()) & b.mask() & 0xffff) == 0))
            .toArray();
    assertThat(covered).hasSize(max - min + 1).startsWith(min).endsWith(max);
  }

  private static String port(String name, String host, String groups) {
    return """
        {'op':'put','kind':'port','tenant':'t','name':'%s','subnet':'s','switch':'%s',
         'security_groups':%s}
        """
        .formatted(name, host, groups);
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(",", "[", "]"));
  }
}
