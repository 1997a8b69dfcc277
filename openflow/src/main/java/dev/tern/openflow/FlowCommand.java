package dev.tern.openflow;

/** What a flow-mod does with its rule. */
public enum FlowCommand {
  /** Adds the rule, replacing any with the same key. */
  ADD(0, 0),
  /**
   * Like {@link #ADD} if a rule has this very key. Otherwise it fails if any rule of the same table
   * and priority could match the same packet.
   */
  ADD_CHECKING_OVERLAP(0, 2),
  /** Deletes the rule with this key, if there is one. */
  DELETE_STRICT(4, 0);

  final int code;
  final int flags;

  FlowCommand(int code, int flags) {
    this.code = code;
    this.flags = flags;
  }
}
