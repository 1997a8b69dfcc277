package dev.tern.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the checker can find broken. */
public enum Promise {
  /** An acknowledged change is in the committed order, in the group that its answer named. */
  SAVED,
  /** By the end, every switch has applied every group that affects it. */
  DELIVERED,
  /** After every bundle, a table holds exactly the rules of the group that it names. */
  PREFIX,
  /** A switch never names an older group than before, even after a restart. */
  FORWARD_ONLY,
  /** A change is committed exactly as sent or not at all, and never after a definite refusal. */
  ALL_OR_NOTHING,
  /** No bundle strips a table of rules that it should hold. */
  NEVER_FLUSHED,
  /** A saved change is answered and installed in time. */
  BOUNDED_DELAY,
  /** A change, however often sent, and a bundle each take effect once. */
  ONCE,
  /** Every answer and read agrees with the committed order, and with what was answered before. */
  RIGHT_ANSWERS,
  /** When an answer says "installed", every affected switch has already logged the change. */
  INSTALLED,
  /** The logs and the record can be read, and the committed order replays. */
  EVIDENCE;

  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
