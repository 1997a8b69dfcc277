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
  /** Deletes every rule of the table that is within this one's match. */
  DELETE(3, 0),
  /** The same, but only rules whose cookie has the same high half as this one's. */
  DELETE_BY_COOKIE(3, 0),
  /** Deletes the rule with this key, if there is one. */
  DELETE_STRICT(4, 0),
  /** The same, but it spares a rule whose cookie is odd, as {@link #NO_COOKIE} is. */
  DELETE_IF_COOKIE_EVEN(4, 0),
  /**
   * Like {@link #ADD}, but the rule keeps the cookie of the one that it replaces. If it replaces
   * none, its cookie is {@link #NO_COOKIE}.
   */
  ADD_KEEPING_COOKIE(0, 0),
  /**
   * Fails with {@link ErrorCode#UNKNOWN_GROUP} if the table has a rule within this one's match, and
   * with its cookie unless that is 0. It is a modify that names a group which cannot exist: Open
   * vSwitch checks the actions only when some rule matches.
   */
  ASSERT_ABSENT(1, 0);

  public static final long NO_COOKIE = -1;

  final int code;
  final int flags;

  FlowCommand(int code, int flags) {
    this.code = code;
    this.flags = flags;
  }

  boolean adds() {
    return code == ADD.code;
  }
}
