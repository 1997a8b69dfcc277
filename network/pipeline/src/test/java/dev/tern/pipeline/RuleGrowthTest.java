package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Limits;
import dev.tern.pipeline.core.Table;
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
      CompiledTenant rules = PlainCompiler.compile(saved.resourcesOf("t"));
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

    CompiledTenant rules = PlainCompiler.compile(saved.resourcesOf("t"));
    assertThat(rules.on(rules.span().first()))
        .isNotEmpty()
        .allSatisfy(rule -> assertThat(rule.bytes().length).isLessThan(1_000));
    // Open vSwitch gives up on a packet after 4,096 resubmits. A port may judge it twice.
    assertThat(2 * (groups * (groups + 3) + Table.values().length) + Long.SIZE).isLessThan(4_096);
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
