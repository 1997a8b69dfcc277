package dev.tern.chassis.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.BaseRule;
import dev.tern.universal.ChassisRecord.HeldPart;
import dev.tern.universal.ChassisRecord.Hold;
import dev.tern.universal.ChassisRecord.RuleAdd;
import dev.tern.universal.ChassisRecord.SpanJoin;
import dev.tern.universal.ChassisRecord.SpanLeave;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.SwitchFeature;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeatureRulesTest {
  private static final int SWITCH = 1;
  private static final EncodedRule PLAIN = Rule.of(0, 0, Match.ANY).encode();
  private static final EncodedRule FOR_IPV6 = Rule.of(0, 1, Match.ANY).encode();
  private static final List<byte[]> BASE =
      encoded(
          new BaseRule(0, PLAIN),
          new BaseRule(SwitchFeature.IPV6.bit(), FOR_IPV6),
          new SwitchPut(SWITCH, "hv", new Endpoint("127.0.0.1", 1, false), 1, 0, 0, false));

  private final RuleStore store = new RuleStore(_ -> true);
  private final List<String> heard = new ArrayList<>();
  private final RuleStore.Listener listener =
      new RuleStore.Listener() {
        @Override
        public void updated(int switchKey, Update update) {
          Delta delta = update.delta(switchKey);
          if (delta.adds().contains(FOR_IPV6)) {
            heard.add("came in " + update.group());
          }
          if (delta.deletes().contains(FOR_IPV6)) {
            heard.add("went in " + update.group());
          }
        }
      };

  @Test
  void theyComeWithTheFirstUseAndGoWithTheLast() {
    store.load(BASE);
    store.apply(at(1), encoded(new SpanJoin(1, SWITCH), use(1)), listener);
    store.apply(at(2), encoded(new SpanJoin(2, SWITCH), use(2)), listener);
    store.apply(at(3), encoded(new SpanLeave(1, SWITCH)), listener);
    assertThat(fill()).contains(PLAIN, FOR_IPV6).hasSize(3);
    store.apply(at(4), List.of(ChassisRecord.removalOf(use(2).encode())), listener);

    assertThat(heard).containsExactly("came in 1", "went in 4");
    assertThat(fill()).containsExactly(PLAIN);
  }

  @Test
  void theyComeWithTheEarlierGroupThoughItsPartArrivesLater() {
    store.load(BASE);
    store.apply(at(1), encoded(new Hold(1, SWITCH)), listener);
    store.apply(at(2), encoded(new SpanJoin(2, SWITCH), use(2)), listener);
    assertThat(fill()).containsExactly(PLAIN);
    assertThat(store.deliver(at(1), encoded(new HeldPart(1, 2), new SpanJoin(1, SWITCH), use(1))))
        .isTrue();
    store.work(100, listener);

    assertThat(heard).containsExactly("came in 1");
    assertThat(fill()).contains(FOR_IPV6).hasSize(4);
  }

  @Test
  void aLoadMayBringThemAfterTheirUse() {
    store.load(encoded(new SpanJoin(1, SWITCH), use(1)));
    store.load(BASE);
    assertThat(fill()).contains(PLAIN, FOR_IPV6).hasSize(3);
  }

  /** The table's digest must be that of these rules. */
  private List<EncodedRule> fill() {
    List<EncodedRule> rules = new ArrayList<>();
    store.forEachSwitch(
        _ -> true,
        (_, table) -> {
          rules.addAll(Deltas.of(table.fill(), SWITCH).adds());
          assertThat(table.digest())
              .isEqualTo(rules.stream().mapToLong(DesiredTable::digestOf).sum());
        });
    return rules;
  }

  private static RuleAdd use(int tenant) {
    return new RuleAdd(
        UniversalRule.shared(tenant, Rule.of(SwitchFeature.SUBNET6, tenant, Match.ANY)));
  }

  private static Position at(long group) {
    return new Position(1, group, 0);
  }

  private static List<byte[]> encoded(ChassisRecord... records) {
    return Stream.of(records).map(ChassisRecord::encode).toList();
  }
}
