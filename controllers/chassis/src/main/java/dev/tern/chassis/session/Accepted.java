package dev.tern.chassis.session;

import dev.tern.chassis.table.Delta;
import dev.tern.openflow.EncodedRule;
import java.util.BitSet;

/**
 * What a switch has taken into a bundle on one connection, and so cannot reject on it: rules of the
 * same {@linkplain EncodedRule#shape shapes}. Another connection may lead to another build.
 */
final class Accepted {
  /** Beside more flow-mods than this, a barrier costs less than a look at each. */
  private static final int MOST_RULES = 20_000;

  private final BitSet adds = new BitSet();
  private final BitSet deletes = new BitSet();
  private boolean seal;

  /** Whether the switch will accept every message of a sealed bundle with this delta. */
  boolean covers(Delta delta) {
    return seal
        && delta.size() <= MOST_RULES
        && !delta.hasMasks()
        && has(adds, delta, true)
        && has(deletes, delta, false);
  }

  /** A barrier after this bundle was answered, with no error before it. */
  void learn(Delta delta, boolean sealed) {
    seal |= sealed;
    put(adds, delta, true);
    put(deletes, delta, false);
    deletes.or(adds);
  }

  void forget() {
    seal = false;
    adds.clear();
    deletes.clear();
  }

  private static boolean has(BitSet shapes, Delta delta, boolean added) {
    return delta.allShapes(added, shape -> shape != EncodedRule.NO_SHAPE && shapes.get(shape));
  }

  private static void put(BitSet shapes, Delta delta, boolean added) {
    delta.allShapes(
        added,
        shape -> {
          if (shape != EncodedRule.NO_SHAPE) {
            shapes.set(shape);
          }
          return true;
        });
  }
}
