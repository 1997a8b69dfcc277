package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Digests;
import dev.tern.node.Shard;
import dev.tern.pipeline.EveryFeature;
import dev.tern.pipeline.Saved;
import dev.tern.pipeline.core.Table;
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
  private static final Map<Integer, String> RELEASED =
      Map.of(
          5,
          "f5b37d36c9ae3767",
          6,
          "7350da1ba3deadcf",
          7,
          "4ed12bcb77305e73",
          8,
          "170c5c10f690a029");

  /** A part of the output, and its digest. Blank lines let changes to neighbours merge. */
  enum Feature {
    ADMISSION("f6cf16d9c47f25fd", Table.ENTER, Table.ADMIT),

    DHCP("3298a9bf0382472", Table.LEASE, Table.DHCP, Table.MTU),

    METADATA_AND_NAMES("6ef14b17f8abc7b", Table.ASKER, Table.TO_SERVICES, Table.FROM_SERVICES),

    SWITCHING(
        "88484d6660d5aa2b",
        Table.ARP,
        Table.ARP_REPLY,
        Table.FORWARD,
        Table.READDRESS,
        Table.TUNNEL,
        Table.ARRIVE,
        Table.CLAIM,
        Table.ADDRESSES),

    ROUTING("ae7596a2cadcabdb", EnumSet.range(Table.ROUTER, Table.ECHO)),

    DELIVERY_AND_MIGRATION("3ccf1c338da5c44d", Table.LOCATE, Table.DELIVER, Table.PASSED),

    SHARED_ADDRESSES("98fb8d2497b3175c", EnumSet.range(Table.SHARER, Table.HOLDER)),

    SECURITY_GROUPS(
        "409dbfa28e8038e0", Table.ALLOW, Table.GROUPS, Table.GROUP, Table.DIGITS, Table.UNARY),

    SIZES("4ee9a933bbfdeada", Table.NARROWER, Table.OWN_ERROR, Table.SIZE, Table.SIZED),

    QUESTIONS("668797745c9ec748", Table.ASK, Table.ASKED, Table.RESUME),

    WAY_OUT(
        "82cd4b4059a9ffe8",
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
        Table.SENDER,
        Table.ORPHAN),

    IPV6("97a0665ebc98a325", EnumSet.range(Table.ADMIT6, Table.TARGET)),

    BALANCERS("18209904562f728c", EnumSet.range(Table.PINNED, Table.STAY)),

    /** Every table that no other feature names. */
    CONNECTIONS("c56cb2899b1f64f5"),

    /** Records that neither add nor remove a rule. */
    SPANS("f9c4aeed2705d7d1");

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
    var compiler = new IncrementalCompiler(WHOLE, 1, LogicalController.PROMPT_RULES);
    var groups = new ArrayList<>(List.of(saved.accept(Saved.putSwitches(4))));
    EveryFeature.CHANGES.forEach(change -> groups.add(saved.accept(change)));
    List<byte[]> records = new ArrayList<>();
    groups.forEach(group -> records.addAll(Lanes.of(compiler, group.records()).both(Lanes.ALL)));
    compiler.snapshot(Lanes.ALL).forEachRemaining(records::add);
    return records;
  }

  private static Feature featureOf(byte[] record) {
    return switch (ChassisRecord.decode(record)) {
      case ChassisRecord.RuleAdd add -> Feature.of(tableOf(add.rule()));
      case ChassisRecord.GroupRuleAdd add -> Feature.of(add.rule().table());
      case ChassisRecord.BaseRule base -> Feature.of(base.rule().table());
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
