package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.store.RuleEstimate;
import dev.tern.model.Extent;
import dev.tern.model.Network;
import dev.tern.model.Resource;
import dev.tern.node.Sha256;
import dev.tern.openflow.MatchField;
import dev.tern.universal.UniversalRule;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two counts of a tenant's rules: one follows the pipeline, and one must never move. */
class RuleBoundsTest {
  /** Every resource has as many rules as it can have. */
  private static final String TENANT =
      """
      [{'op':'put','kind':'tenant','name':'t'},
       {'op':'put','kind':'network','tenant':'t','name':'n'},
       {'op':'put','kind':'router','tenant':'t','name':'r',
        'routes':[{'destination':'0.0.0.0/0','nexthop':'10.0.0.9'}]},
       {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24',
        'router':'r'},
       {'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[
        {'direction':'egress'},
        {'direction':'ingress','protocol':'udp','port_min':53,'port_max':53},
        {'direction':'ingress','protocol':'udp','port_min':1,'port_max':65534}]},
       {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0',
        'security_groups':['g']},
       {'op':'put','kind':'port','tenant':'t','name':'b','subnet':'s','switch':'hv-1',
        'security_groups':['g']}]""";

  private final Saved saved = new Saved();

  RuleBoundsTest() {
    saved.accept(Saved.putSwitches(2));
    saved.accept(TENANT);
  }

  @Test
  void anExtentCountsEveryRule() {
    saved.accept(
        "[{'op':'patch','kind':'subnet','tenant':'t','name':'s','metadata':true,'dns_domain':'t','cidr6':'fd00::/64'}]");
    List<Resource> resources = saved.resourcesOf("t");
    for (Resource resource : resources) {
      Recipe recipe = Pipeline.recipe(resource);
      List<Recipe.Fact> read = Facts.among(resources).readBy(recipe);
      assertThat(recipe.spanRules(read)).hasSize(recipe.mostShared());
      assertThat(recipe.enforcedRules()).hasSize(recipe.mostEnforced());
      for (Extent.Site site : recipe.sites()) {
        assertThat(recipe.localRules(site, read)).hasSize(recipe.mostLocal());
      }
    }
  }

  @Test
  void aTenantThatServesNothingKeepsItsRules() {
    var before = PlainCompiler.compile(saved.resourcesOf("t")).rules();
    saved.accept(
        """
        [{'op':'patch','kind':'subnet','tenant':'t','name':'s','service_ip':'192.0.2.254'},
         {'op':'patch','kind':'port','tenant':'t','name':'a','instance_id':'i','project_id':'p'}]""");
    assertThat(PlainCompiler.compile(saved.resourcesOf("t")).rules()).hasSameElementsAs(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "'r'"})
  void aProviderNetworkKeepsWithinItsExtentsAndItsEstimate(String router) {
    saved.accept(
        """
        [{'op':'put','kind':'external_network','name':'x','cidr':'192.0.2.0/24','cidr6':'2001:db8::/64','switches':['hv-1']},
         {'op':'put','kind':'network','tenant':'t','name':'lab','external_network':'x'},
         {'op':'put','kind':'subnet','tenant':'t','name':'lab','network':'lab','router':%s,
          'cidr':'192.0.2.0/24','cidr6':'2001:db8::/64','metadata':true},
         {'op':'put','kind':'port','tenant':'t','name':'c','subnet':'lab','switch':'hv-0','ip':'192.0.2.5',
          'security_groups':['g'],'allowed_address_pairs':[{'ip':'192.0.2.9'}],'migrating_to':'hv-1'}]"""
            .formatted(router));
    List<Resource> resources = saved.resourcesOf("t");
    for (Resource resource :
        resources.stream().filter(it -> List.of("lab", "c").contains(it.name())).toList()) {
      Recipe recipe = Pipeline.recipe(resource);
      List<Recipe.Fact> read = Facts.among(resources).readBy(recipe);
      assertThat(recipe.spanRules(read))
          .hasSizeLessThanOrEqualTo(recipe.mostShared())
          .hasSizeLessThanOrEqualTo(
              RuleEstimate.sharedRules(resource) + RuleEstimate.later(resource));
      for (Extent.Site site : recipe.sites()) {
        assertThat(recipe.localRules(site, read))
            .hasSizeLessThanOrEqualTo(recipe.mostLocal())
            .hasSizeLessThanOrEqualTo(RuleEstimate.localRules(resource) / recipe.sites().size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'anti_spoofing':false,'filtered':false",
        "'allowed_address_pairs':[{'ip':'fd00::9','mac':'00:00:5e:00:02:01'}]",
        "'allowed_address_pairs':[{'ip':'10.0.0.128/25'}]",
        "'enabled':true"
      })
  void floodsKeepWithinTheirExtentsAndTheEstimate(String fields) {
    saved.accept(
        """
        [{'op':'patch','kind':'network','tenant':'t','name':'n','broadcast':true},
         {'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr6':'fd00::/64','dhcp':false,'metadata':true},
         {'op':'delete','kind':'port','tenant':'t','name':'b'},
         {'op':'patch','kind':'security_group','tenant':'t','name':'g','rules':[]},
         {'op':'patch','kind':'port','tenant':'t','name':'a',%s}]"""
            .formatted(fields));
    List<Resource> resources = saved.resourcesOf("t");
    Facts facts = Facts.among(resources);
    Audiences audiences = Audiences.among(resources, facts);
    Stream<Recipe> parts =
        resources.stream()
            .filter(Network.class::isInstance)
            .flatMap(network -> audiences.of(network.key(), _ -> true).stream());
    assertThat(Stream.concat(parts, resources.stream().map(Pipeline::recipe)))
        .allSatisfy(
            recipe -> {
              List<Recipe.Fact> read = facts.readBy(recipe);
              assertThat(recipe.spanRules(read)).hasSizeLessThanOrEqualTo(recipe.mostShared());
              assertThat(recipe.sites())
                  .allMatch(site -> recipe.localRules(site, read).size() <= recipe.mostLocal());
            });
    RuleEstimate estimate = RuleEstimate.of(resources);
    List<UniversalRule> rules = PlainCompiler.compile(resources).rules();
    assertThat(rules.stream().filter(UniversalRule.Local.class::isInstance).count())
        .isLessThanOrEqualTo(estimate.perSwitch() - estimate.toJoin());
    assertThat(rules.stream().filter(rule -> !(rule instanceof UniversalRule.Local)).count())
        .isLessThanOrEqualTo(estimate.toJoin() + estimate.laterPerSwitch());
  }

  /**
   * The digest is that of the rules before there was IPv6. Another change to them needs a new one.
   */
  @Test
  void aTenantWithNoIpv6KeepsItsRules() {
    var plain = new Saved();
    plain.accept(Saved.putSwitches(4));
    var text = new StringBuilder();
    for (String change : EveryFeature.IPV4) {
      plain.accept(change);
      CompiledTenant tenant = PlainCompiler.compile(plain.resourcesOf("t"));
      tenant.span().stream()
          .flatMap(at -> tenant.on(at).stream())
          .map(rule -> rule.decode().orElseThrow())
          .forEach(rule -> rule.appendTo(text));
    }
    assertThat(Long.toHexString(Sha256.of(text.toString()).getLong()))
        .isEqualTo("547d64365eff0637");
  }

  /** Stored logs were accepted and refused by these figures. */
  @Test
  void theFrozenEstimateKeepsItsValues() {
    RuleEstimate estimate = RuleEstimate.of(saved.resourcesOf("t"));

    assertThat(estimate.perSwitch()).isEqualTo(52);
    assertThat(estimate.inAll()).isEqualTo(96);
  }

  @Test
  void theEstimateCountsTheRulesThatCameLater() {
    saved.accept(
        """
        [{'op':'patch','kind':'security_group','tenant':'t','name':'g',
          'rules':[{'direction':'ingress','remote_cidr':'192.0.2.0/24'}]}]""");
    RuleEstimate estimate = RuleEstimate.of(saved.resourcesOf("t"));
    CompiledTenant tenant = PlainCompiler.compile(saved.resourcesOf("t"));

    assertThat(estimate.laterPerSwitch()).isEqualTo(2);
    assertThat(estimate.laterPlacedFilters()).isEqualTo(2);
    assertThat(tenant.span().stream().mapToLong(at -> tenant.on(at).size()).sum())
        .isEqualTo(estimate.inAll() + estimate.laterInAll());
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "'fd00::/64'"})
  void theEstimateCountsABalancersRulesBesideItsMembers(String cidr6) {
    saved.accept(
        """
        [{'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr6':%s},
         {'op':'put','kind':'port','tenant':'t','name':'vip','subnet':'s'}]"""
            .formatted(cidr6));
    for (String listeners : List.of("[]", "[{'protocol':'tcp','port':80}]")) {
      saved.accept(
          """
          [{'op':'put','kind':'load_balancer','tenant':'t','name':'lb','port':'vip',
            'members':['a'],'listeners':%s}]"""
              .formatted(listeners));
      List<Resource> resources = saved.resourcesOf("t");
      Resource balancer =
          resources.stream().filter(it -> it.name().equals("lb")).findFirst().orElseThrow();
      Recipe recipe = Pipeline.recipe(balancer);
      List<Recipe.Fact> read = Facts.among(resources).readBy(recipe);
      assertThat(recipe.spanRules(read))
          .hasSizeLessThanOrEqualTo(RuleEstimate.sharedRules(balancer));
      assertThat(recipe.localRules(recipe.sites().getFirst(), read))
          .as(listeners)
          .hasSizeLessThanOrEqualTo(
              RuleEstimate.localRules(balancer) + RuleEstimate.laterLocal(balancer));
    }
  }

  @Test
  void noTwoBaseRulesHaveOneKey() {
    assertThat(Pipeline.BASE.stream().map(rule -> rule.on(0).decode().orElseThrow().key()))
        .doesNotHaveDuplicates();
  }

  /** Open vSwitch leaves such a match out of a dump, so the table would never read as right. */
  @Test
  void noRuleMatchesAConnectionsPortsWithoutItsProtocol() {
    assertThat(Pipeline.BASE.stream().map(rule -> rule.on(0).decode().orElseThrow().match()))
        .filteredOn(
            match ->
                match.term(MatchField.CT_TP_SRC) != null
                    || match.term(MatchField.CT_TP_DST) != null)
        .isNotEmpty()
        .allMatch(match -> match.value(MatchField.CT_NW_PROTO) != 0);
  }
}
