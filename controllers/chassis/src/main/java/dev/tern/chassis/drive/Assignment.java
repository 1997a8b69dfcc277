package dev.tern.chassis.drive;

import dev.tern.node.map.Rollout;
import org.jspecify.annotations.Nullable;

/**
 * What the newest {@link Rollout} means for a node. Whatever it says, the node goes on serving the
 * switches that hold its rules, until the other tier has taken them.
 *
 * @param rules the node's rules version
 * @param valid whether an input controller has just stood by it
 */
public record Assignment(int rules, @Nullable Rollout rollout, boolean valid) {
  /** Whether the switch is to have another release's rules, so that this one must not fill it. */
  boolean elsewhere(int switchKey) {
    return rollout != null && rollout.rulesFor(switchKey) != rules;
  }

  /** Whether it is to have this release's, by some rollout. */
  boolean here(int switchKey) {
    return rollout != null && !elsewhere(switchKey);
  }

  /** Whether another release's rules may be replaced on it now. */
  boolean mayTake(int switchKey) {
    return valid && here(switchKey);
  }
}
