package dev.tern.chassis.session;

import dev.tern.chassis.table.TableComparison;
import dev.tern.node.ProtocolException;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.InterfaceMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One dump, as its parts arrive. The agent's tables are left out. */
final class FlowDump {
  private static final int MOST_RULES = 4 << 20;

  final List<EncodedRule> versionTable = new ArrayList<>(1);

  private final @Nullable TableComparison comparison;
  private final @Nullable ToLongFunction<EncodedRule> digests;
  private long sum;
  private boolean versionRespelled;
  private int rules;
  private long heldBytes;
  private boolean sealedByAgent;

  private FlowDump(
      @Nullable TableComparison comparison, @Nullable ToLongFunction<EncodedRule> digests) {
    this.comparison = comparison;
    this.digests = digests;
    heldBytes = comparison == null ? 0 : (long) Job.WANTED_BYTES * comparison.ownRules();
  }

  static FlowDump ofVersion() {
    return new FlowDump(null, null);
  }

  static FlowDump comparing(TableComparison comparison) {
    return new FlowDump(comparison, null);
  }

  static FlowDump summing(ToLongFunction<EncodedRule> digests) {
    return new FlowDump(null, digests);
  }

  void add(EncodedRule asListed) {
    int table = asListed.table();
    if (InterfaceMap.hasTable(table)) {
      return;
    } else if (++rules > MOST_RULES) {
      throw new ProtocolException("it holds more than " + MOST_RULES + " rules");
    }
    boolean kept = false;
    if (table == Version.TABLE) {
      kept = versionTable.add(asListed.respelled());
      versionRespelled |= !versionTable.getLast().equals(asListed);
    } else if (digests != null) {
      sum += digests.applyAsLong(asListed);
    } else if (comparison != null) {
      kept = !comparison.listed(asListed);
      sealedByAgent |= kept && table == 0 && asListed.respelled().equals(InterfaceMap.SEAL);
    }
    heldBytes += kept ? Job.LISTED_BYTES + asListed.bytes().length : 0;
  }

  /** The version too. */
  int rules() {
    return rules;
  }

  /** Of the digests of all rules outside the version's table, if it is {@link #summing}. */
  long sum() {
    return sum;
  }

  boolean versionRespelled() {
    return versionRespelled;
  }

  boolean sealedByAgent() {
    return sealedByAgent;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** The comparison of all but the version's table. */
  TableComparison comparison() {
    return Objects.requireNonNull(comparison);
  }

  /** Adds to it whatever stands in the version's table beside this rule. */
  void compareBeside(EncodedRule version) {
    for (EncodedRule rule : versionTable) {
      if (!rule.key().equals(version.key())) {
        comparison().listed(rule);
      }
    }
  }
}
