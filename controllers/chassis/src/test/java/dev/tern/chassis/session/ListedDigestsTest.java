package dev.tern.chassis.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelConnection;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ListedRules;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListedDigestsTest {
  private static final int FIRST_FIELD = EncodedRule.MATCH + 4;
  private static final int FIELD_BYTES = 8;

  private static EncodedRule written(int number) {
    Match match = Match.ANY.with(MatchField.register(0), number).with(MatchField.register(1), 7);
    return Rule.of(1, 1, match).encode();
  }

  /** With its two fields in the other order. */
  private static EncodedRule listed(EncodedRule written) {
    byte[] bytes = written.bytes().clone();
    System.arraycopy(written.bytes(), FIRST_FIELD, bytes, FIRST_FIELD + FIELD_BYTES, FIELD_BYTES);
    System.arraycopy(written.bytes(), FIRST_FIELD + FIELD_BYTES, bytes, FIRST_FIELD, FIELD_BYTES);
    return EncodedRule.wrap(bytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 10_000, 400_000})
  void rulesInASwitchsOwnSpellingAddUpOnEverySwitch(int rules) {
    List<EncodedRule> table =
        IntStream.range(0, rules).mapToObj(ListedDigestsTest::written).toList();
    List<EncodedRule> dump = table.stream().map(ListedDigestsTest::listed).toList();
    long digest = table.stream().mapToLong(DesiredTable::digestOf).sum();
    var digests = new ListedDigests();
    for (var each : List.of(digests.forTable(rules, true), digests.forTable(rules, true))) {
      assertThat(sum(dump, each)).isEqualTo(digest);
    }
    assertThat(sum(dump, digests.forTable(rules, false))).isNotEqualTo(digest);
    assertThat(sum(table, digests.forTable(rules, false))).isEqualTo(digest);
  }

  private static long sum(List<EncodedRule> dump, ToLongFunction<ListedRules> digests) {
    ByteBuf part = Unpooled.buffer().writeZero(16);
    dump.forEach(rule -> ModelConnection.describe(part, rule));
    var listed = new ListedRules();
    var _ = listed.begin(part);
    long sum = 0;
    while (listed.next()) {
      sum += digests.applyAsLong(listed);
    }
    return sum;
  }
}
