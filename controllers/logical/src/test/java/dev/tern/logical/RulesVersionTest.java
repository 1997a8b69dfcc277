package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Digests;
import dev.tern.node.Placement;
import dev.tern.node.Shard;
import dev.tern.pipeline.Saved;
import dev.tern.pipeline.Table;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Notices a change to the compiler's output. It must raise the rules version, unless no release has
 * that version yet.
 */
class RulesVersionTest {
  /** The digest of the whole output, in its order. A release adds that of its version. */
  private static final Map<Integer, String> RELEASED = Map.of(5, "f5b37d36c9ae3767");

  /** A part of the output, and its digest. Blank lines let changes to neighbours merge. */
  enum Feature {
    ADMISSION("4669842c95402495", Table.ENTER, Table.ADMIT),

    DHCP("f172f8d1abb36106", Table.LEASE, Table.DHCP, Table.MTU),

    SWITCHING(
        "432efbda102effd6",
        Table.ARP,
        Table.ARP_REPLY,
        Table.FORWARD,
        Table.READDRESS,
        Table.TUNNEL,
        Table.ARRIVE,
        Table.CLAIM,
        Table.ADDRESSES),

    ROUTING("f42e65449b955600", EnumSet.range(Table.ROUTER, Table.ECHO)),

    DELIVERY_AND_MIGRATION("89b1b3d765a5e8ad", Table.LOCATE, Table.DELIVER, Table.PASSED),

    SHARED_ADDRESSES("85bc3c6e4e16862d", EnumSet.range(Table.SHARER, Table.HOLDER)),

    SECURITY_GROUPS(
        "a467a4a4e06c5e75", Table.ALLOW, Table.GROUPS, Table.GROUP, Table.DIGITS, Table.UNARY),

    SIZES("3088b35f623454c3", Table.NARROWER, Table.OWN_ERROR, Table.SIZE, Table.SIZED),

    QUESTIONS("d4508b768c789215", Table.ASK, Table.ASKED, Table.RESUME),

    WAY_OUT(
        "e2ed61af7d2b4ebc",
        Table.OUTSIDE,
        Table.ENTRANCE,
        Table.FLOATING,
        Table.TRANSLATE,
        Table.TRANSLATED,
        Table.UPLINK,
        Table.ON_LINK,
        Table.DEPART,
        Table.INWARD,
        Table.SOURCE,
        Table.SENDER),

    /** Every table that no other feature names. */
    CONNECTIONS("6c0013436b08eeed"),

    /** Records that neither add nor remove a rule. */
    SPANS("af03011671cca84f");

    private final String digest;

    @SuppressWarnings("ImmutableEnumChecker") // It is a copy that cannot be changed.
    private final Set<Table> tables;

    Feature(String digest, Table... tables) {
      this(digest, Set.of(tables));
    }

    Feature(String digest, Set<Table> tables) {
      this.digest = digest;
      this.tables = Set.copyOf(tables);
    }

    static Feature of(int table) {
      return EnumSet.allOf(Feature.class).stream()
          .filter(feature -> feature.tables.contains(Table.withId(table)))
          .findFirst()
          .orElse(CONNECTIONS);
    }
  }

  private static final Shard WHOLE = new Shard(0, 1);

  private static final List<String> CHANGES =
      List.of(
          """
          [{'op':'put','kind':'external_network','name':'x','cidr':'203.0.113.0/24',
            'switches':['hv-0','hv-3']},
           {'op':'put','kind':'tenant','name':'t'},
           {'op':'put','kind':'network','tenant':'t','name':'n'},
           {'op':'put','kind':'network','tenant':'t','name':'m','mtu':1400},
           {'op':'put','kind':'router','tenant':'t','name':'r','external_network':'x',
            'routes':[{'destination':'172.16.0.0/12','nexthop':'10.0.0.9'}]},
           {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24',
            'router':'r','dns_servers':['192.0.2.53']},
           {'op':'put','kind':'subnet','tenant':'t','name':'u','network':'m','cidr':'10.0.2.0/24',
            'router':'r'},
           {'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[
            {'direction':'egress'},
            {'direction':'ingress','protocol':'icmp','remote_group':'g'},
            {'direction':'ingress','protocol':'sctp'},
            {'direction':'ingress','protocol':'udp','port_min':53,'port_max':53},
            {'direction':'ingress','protocol':'tcp','port_min':80,'port_max':90,
             'remote_cidr':'10.1.0.0/16'}]},
           {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0',
            'iface_id':'a','security_groups':['g']},
           {'op':'put','kind':'port','tenant':'t','name':'b','subnet':'s','switch':'hv-1',
            'iface_id':'b','filtered':false},
           {'op':'put','kind':'port','tenant':'t','name':'c','subnet':'u','switch':'hv-1',
            'iface_id':'c','security_groups':['g'],
            'allowed_address_pairs':[{'ip':'10.0.2.200'},{'ip':'172.16.0.0/12'}]},
           {'op':'put','kind':'port','tenant':'t','name':'d','subnet':'u','switch':'hv-2',
            'iface_id':'d','security_groups':['g'],
            'allowed_address_pairs':[{'ip':'10.0.2.200','mac':'00:00:5e:00:01:01'}]},
           {'op':'put','kind':'floating_ip','tenant':'t','name':'f','external_network':'x',
            'port':'a'}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'c','migrating_to':'hv-2'}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'c','switch':'hv-2',
            'migrating_to':null}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'c','migrating_to':'hv-3'}]""",
          """
          [{'op':'patch','kind':'port','tenant':'t','name':'a','switch':'hv-2'},
           {'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr':'10.0.1.0/24'},
           {'op':'delete','kind':'switch','name':'hv-0','cascade':true}]""");

  private static final List<byte[]> OUTPUT = compile();

  @ParameterizedTest
  @EnumSource
  void eachFeaturesOutputIsAsDeclared(Feature feature) {
    List<byte[]> part = OUTPUT.stream().filter(record -> featureOf(record) == feature).toList();
    assertThat(part).isNotEmpty();
    assertThat(digest(part))
        .as("the output of %s changed: write its digest here", feature)
        .isEqualTo(feature.digest);
  }

  @Test
  void aReleasedVersionKeepsItsOutput() {
    String whole = digest(OUTPUT);
    assertThat(RELEASED.getOrDefault(ChassisRecord.RULES_VERSION, whole))
        .as("the output changed: raise RULES_VERSION, also in docs/operations.md")
        .isEqualTo(whole);
    assertThat(RELEASED.keySet())
        .as("only the newest version may be unreleased")
        .contains(ChassisRecord.RULES_VERSION - 1);
  }

  private static List<byte[]> compile() {
    var saved = new Saved();
    var compiler =
        new IncrementalCompiler(WHOLE, Placement.ring(1), LogicalController.PROMPT_RULES);
    var groups = new ArrayList<>(List.of(saved.accept(Saved.putSwitches(4))));
    CHANGES.forEach(change -> groups.add(saved.accept(change)));
    List<byte[]> records = new ArrayList<>();
    groups.forEach(
        group ->
            records.addAll(Lanes.of(compiler, group.records(), Placement.ring(1)).both(WHOLE)));
    compiler.snapshot(WHOLE).forEachRemaining(records::add);
    return records;
  }

  private static Feature featureOf(byte[] record) {
    return switch (ChassisRecord.decode(record)) {
      case ChassisRecord.RuleAdd add -> Feature.of(tableOf(add.rule()));
      case ChassisRecord.GroupRuleAdd add -> Feature.of(add.rule().table());
      case ChassisRecord.RuleRemove _, ChassisRecord.GroupRuleRemove _ ->
          featureOf(additionUndoneBy(record));
      default -> Feature.SPANS;
    };
  }

  private static byte[] additionUndoneBy(byte[] removal) {
    return OUTPUT.stream()
        .filter(RulesVersionTest::isAddition)
        .filter(addition -> Arrays.equals(ChassisRecord.removalOf(addition), removal))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isAddition(byte[] record) {
    ChassisRecord decoded = ChassisRecord.decode(record);
    return decoded instanceof ChassisRecord.RuleAdd
        || decoded instanceof ChassisRecord.GroupRuleAdd;
  }

  private static int tableOf(UniversalRule rule) {
    return switch (rule) {
      case UniversalRule.Shared shared -> shared.rule().table();
      case UniversalRule.Local local -> local.rule().table();
      case UniversalRule.Located located -> located.atHome().table();
    };
  }

  private static String digest(List<byte[]> records) {
    long digest = 0;
    for (byte[] record : records) {
      digest = Digests.chain(digest, record);
    }
    return Long.toHexString(digest);
  }
}
