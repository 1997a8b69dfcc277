package dev.tern.chassis.session;

import dev.tern.chassis.table.Delta;
import dev.tern.openflow.EncodedRule;
import java.util.BitSet;
import java.util.List;

/**
 * What a switch has taken into a bundle on one connection, and so cannot reject on it: rules of the
 * same {@linkplain EncodedRule#shape shapes}. Another connection may lead to another build.
 */
final class Accepted {
  private final BitSet adds = new BitSet();
  private final BitSet deletes = new BitSet();
  private boolean seal;

  /** Whether the switch will accept every message of a sealed bundle with this delta. */
  boolean covers(Delta delta) {
    return seal && has(adds, delta.adds()) && has(deletes, delta.deletes());
  }

  /** A barrier after this bundle was answered, with no error before it. */
  void learn(Delta delta, boolean sealed) {
    seal |= sealed;
    put(adds, delta.adds());
    put(deletes, delta.deletes());
    deletes.or(adds);
  }

  void forget() {
    seal = false;
    adds.clear();
    deletes.clear();
  }

  private static boolean has(BitSet shapes, List<EncodedRule> rules) {
    for (int i = 0; i < rules.size(); i++) {
      int shape = rules.get(i).shape();
      if (shape == EncodedRule.NO_SHAPE || !shapes.get(shape)) {
        return false;
      }
    }
    return true;
  }

  private static void put(BitSet shapes, List<EncodedRule> rules) {
    for (EncodedRule rule : rules) {
      if (rule.shape() != EncodedRule.NO_SHAPE) {
        shapes.set(rule.shape());
      }
    }
  }
}
