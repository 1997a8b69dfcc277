package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.SwitchFeature;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BaseRulesTest {
  /** Each costs 4,000 rules in the benchmark, and its share of every fill. */
  @Test
  void aSwitchThatUsesNoFeatureHoldsFewRules() {
    assertThat(BaseRules.forFeatures(0)).hasSizeLessThanOrEqualTo(430);
    assertThat(BaseRules.forFeatures(SwitchFeature.SETS - 1)).hasSameSizeAs(Pipeline.BASE);
  }

  @Test
  void onlyTheGatewayHoldsAGatewaysRules() {
    var saved = new Saved();
    saved.accept(Saved.putSwitches(3));
    saved.accept(
        """
        [{'op':'put','kind':'external_network','name':'x','cidr':'203.0.113.0/24','switches':['hv-2']},
         {'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'router','tenant':'t','name':'r','external_network':'x'},
         {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24','router':'r'},
         {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0'}]""");
    assertThat(held(saved)).containsExactly(with(), with(), with(SwitchFeature.GATEWAY));

    saved.accept("[{'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr6':'fd00::/64'}]");
    assertThat(held(saved))
        .containsExactly(
            with(SwitchFeature.IPV6), with(), with(SwitchFeature.IPV6, SwitchFeature.GATEWAY));

    saved.accept("[{'op':'patch','kind':'network','tenant':'t','name':'n','broadcast':true}]");
    assertThat(held(saved).subList(0, 2))
        .containsExactly(with(SwitchFeature.IPV6, SwitchFeature.FLOODS), with());
  }

  /** Without it, so many tenants' uses would run into each other. */
  @Test
  void aSwitchCountsTheUsersOfEachFeatureApart() {
    long ofOneTenant = 10_000 * SwitchFeature.uses(Table.ASK_AROUND.rule(Match.ANY).encode());
    for (int tenants = 1; tenants <= 32_232; tenants++) {
      assertThat(SwitchFeature.withUsers(2L * tenants * SwitchFeature.users(ofOneTenant)))
          .isEqualTo(SwitchFeature.FLOODS.bit());
    }
  }

  private static List<List<EncodedRule>> held(Saved saved) {
    CompiledTenant tenant = PlainCompiler.compile(saved.resourcesOf("t"));
    return saved.machine.switches().map(node -> BaseRules.beside(tenant.on(node.key()))).toList();
  }

  private static List<EncodedRule> with(SwitchFeature... features) {
    return BaseRules.forFeatures(Stream.of(features).mapToInt(SwitchFeature::bit).sum());
  }
}
