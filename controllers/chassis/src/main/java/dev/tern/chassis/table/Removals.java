package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import java.util.ArrayList;
import java.util.List;

/**
 * The rules that go from one switch, by key. Under load every bundle needs this, so it allocates
 * little, and looks at a rule's bytes only if another probably has its key.
 */
final class Removals {
  private static final int GONE = -1;

  private final List<EncodedRule> rules;
  private final int buckets;

  /** The head of each bucket's chain, and then each rule's successor. 0 ends a chain. */
  private final int[] links;

  Removals(List<EncodedRule> rules) {
    this.rules = rules;
    buckets = 4 * Integer.highestOneBit(rules.size() | 1);
    links = new int[buckets + rules.size()];
    // In order, so that a key that changes again and again is always found near the head.
    for (int i = rules.size() - 1; i >= 0; i--) {
      int head = rules.get(i).keyHash() & (buckets - 1);
      links[buckets + i] = links[head];
      links[head] = buckets + i;
    }
  }

  /** Takes out one that equals the rule, if there is any. */
  boolean cancel(EncodedRule added) {
    return take(added, true);
  }

  /** Those that are left, but for any whose key one of these takes over. */
  List<EncodedRule> unreplacedBy(List<EncodedRule> adds) {
    adds.forEach(rule -> take(rule, false));
    var left = new ArrayList<EncodedRule>(rules.size());
    for (int i = 0; i < rules.size(); i++) {
      if (links[buckets + i] != GONE) {
        left.add(rules.get(i));
      }
    }
    return left;
  }

  private boolean take(EncodedRule added, boolean equal) {
    int hash = added.keyHash();
    for (int before = hash & (buckets - 1), at; (at = links[before]) != 0; before = at) {
      EncodedRule rule = rules.get(at - buckets);
      if (rule.keyHash() == hash && (equal ? rule.equals(added) : rule.key().equals(added.key()))) {
        links[before] = links[at];
        links[at] = GONE;
        return true;
      }
    }
    return false;
  }
}
