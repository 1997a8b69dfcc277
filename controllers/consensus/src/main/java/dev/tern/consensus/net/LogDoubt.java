package dev.tern.consensus.net;

/**
 * Evidence from outside the log that it has lost saved entries. It stands until a later era.
 *
 * @param evidence what was seen, for the operator
 */
public record LogDoubt(long era, String evidence) {
  /** It is about no era that there is. */
  public static final LogDoubt NONE = new LogDoubt(-1, "");

  /** The one about the later era; this one, if they are about the same. */
  public LogDoubt orLater(LogDoubt other) {
    return other.era > era ? other : this;
  }
}
