package dev.tern.chassis.session;

import dev.tern.chassis.table.TableComparison;
import dev.tern.node.ProtocolException;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ListedRules;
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
  private final @Nullable ToLongFunction<ListedRules> digests;
  private long sum;
  private boolean versionRespelled;
  private int rules;
  private long heldBytes;
  private boolean sealedByAgent;

  private FlowDump(
      @Nullable TableComparison comparison, @Nullable ToLongFunction<ListedRules> digests) {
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

  static FlowDump summing(ToLongFunction<ListedRules> digests) {
    return new FlowDump(null, digests);
  }

  /** Takes the rule at which the dump stands. */
  void add(ListedRules listed) {
    int table = listed.table();
    if (InterfaceMap.hasTable(table)) {
      return;
    } else if (++rules > MOST_RULES) {
      throw new ProtocolException("it holds more than " + MOST_RULES + " rules");
    }
    boolean kept = false;
    if (table == Version.TABLE) {
      EncodedRule asListed = listed.rule();
      kept = versionTable.add(asListed.respelled());
      versionRespelled |= !versionTable.getLast().equals(asListed);
    } else if (digests != null) {
      sum += digests.applyAsLong(listed);
    } else if (comparison != null) {
      EncodedRule asListed = listed.rule();
      kept = !comparison.listed(asListed);
      sealedByAgent |= kept && table == 0 && asListed.respelled().equals(InterfaceMap.SEAL);
    }
    heldBytes += kept ? Job.LISTED_BYTES + listed.length() : 0;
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
