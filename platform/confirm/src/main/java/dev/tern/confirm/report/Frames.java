package dev.tern.confirm.report;

/** The frame types of the link that a chassis node dials to each input controller. */
public final class Frames {
  public static final int FORMAT = 3;

  /**
   * Chassis: format, shard index, shard count, node name, the last type that it may be sent, its
   * rules version, the indexes of its further shards, and a hash of the names of its tier's nodes.
   */
  public static final int HELLO = 1;

  /** Chassis: one {@link LaggingSwitch}, which replaces the last word on that switch. */
  public static final int LAGGING = 2;

  /** Chassis: a question's number. */
  public static final int ASK_COMMIT_POINT = 4;

  /** Input: the question's number, cluster id, group. */
  public static final int COMMIT_POINT = 5;

  /** Input: a switch's key. One at a time on a link. */
  public static final int ASK_RULES = 6;

  /** Chassis: a list of rules as text. */
  public static final int SOME_RULES = 7;

  /** Chassis: whether the switch exists, and the group. */
  public static final int END_OF_RULES = 8;

  /** Input: the hosts and ports of the input controllers that vote, whenever they change. */
  public static final int VOTERS = 9;

  /** Chassis: a switch's key, and a {@link SeatReport} unless the last one is taken back. */
  public static final int SEATS = 10;

  /** Input: an {@link Adoption}. */
  public static final int ASK_ADOPTION = 11;

  /**
   * Chassis: an {@link Adoption}, with the rules that it would add and remove; or {@link
   * NamedTunnels}.
   */
  public static final int ADOPTION = 12;

  /** Input: asks for one back. Chassis: every word on seats until the question has been sent. */
  public static final int ECHO = 13;

  /**
   * Chassis: a {@link Progress} that lists only the tenants whose first group in flight has
   * changed; then those that have none left, and the {@link Progress#frontier}.
   */
  static final int PROGRESS_CHANGE = 14;

  /** Chassis: the index of the shard that reports are about from now on. */
  public static final int SHARD = 15;

  /**
   * Input: a {@link ReportDemand}. A chassis node that has had one reports anything else only now
   * and then.
   */
  public static final int AWAITED = 16;

  /** Input: its first frame, after which it may be sent the next. */
  public static final int JUDGES_STAMPS = 17;

  /** Chassis: a {@link HistoryStamp}, again and again. Input: its verdict, and the same stamp. */
  public static final int STAMP = 18;

  /** Input: a cluster id, and a group that another node of the tier has and this one lacks. */
  public static final int OTHERS_HEAD = 19;

  /**
   * Input: a switch's key. Chassis: the same, once it has sent a word on that switch's seats which
   * rests on nothing older than the question. Release 0.7.0 has only the {@link #ECHO}.
   */
  public static final int LOOK_AGAIN = 20;

  /**
   * Input: whether it has a majority, and a {@code Rollout} unless that is still the last one sent.
   * Chassis, once it has had such a frame: the newest that it knows. Release 0.7.0 has neither.
   */
  public static final int ROLLOUT = 25;

  /**
   * Chassis: the hash of its tier's names, and the indexes of all its shards, in place of those of
   * the hello. Only a map changes them.
   */
  public static final int SHARDS = 30;

  private Frames() {}
}
