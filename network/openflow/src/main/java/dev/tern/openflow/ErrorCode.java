package dev.tern.openflow;

import java.util.Map;

/** Why a switch refused a request: OpenFlow's error type, and a code within that type. */
public record ErrorCode(int type, int code) {
  /** A checked add met an overlapping rule. */
  public static final ErrorCode OVERLAP = new ErrorCode(5, 3);

  /** A rule names a group that does not exist, as after {@link FlowCommand#ASSERT_ABSENT}. */
  public static final ErrorCode UNKNOWN_GROUP = new ErrorCode(2, 9);

  public static final ErrorCode TABLE_FULL = new ErrorCode(5, 1);

  /** There is no such bundle, perhaps because it expired. */
  public static final ErrorCode UNKNOWN_BUNDLE = new ErrorCode(17, 2);

  /** A commit failed because of one of its messages, which has had its own error. */
  public static final ErrorCode BUNDLE_MESSAGE_FAILED = new ErrorCode(17, 13);

  /** A bundle stood idle for too long and was discarded. */
  public static final ErrorCode BUNDLE_TIMEOUT = new ErrorCode(17, 14);

  private static final Map<ErrorCode, String> CAUSES =
      Map.of(
          OVERLAP, "a rule overlaps another",
          UNKNOWN_GROUP, "a rule is in the way",
          TABLE_FULL, "a table is full",
          UNKNOWN_BUNDLE, "no such bundle",
          BUNDLE_MESSAGE_FAILED, "a message in the bundle failed",
          BUNDLE_TIMEOUT, "the bundle expired");

  private static final Map<Integer, String> TYPES =
      Map.of(
          0, "no common OpenFlow version",
          1, "bad request",
          2, "bad action",
          3, "bad instruction",
          4, "bad match",
          5, "a rule was refused",
          17, "a bundle was refused");

  @Override
  public String toString() {
    String cause = CAUSES.getOrDefault(this, TYPES.getOrDefault(type, "refused"));
    return cause + " (OpenFlow error " + type + "/" + code + ")";
  }
}
