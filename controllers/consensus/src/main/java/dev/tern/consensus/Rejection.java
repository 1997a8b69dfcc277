package dev.tern.consensus;

/**
 * Why a request was turned away, having changed nothing.
 *
 * @param reason a sentence for the user
 */
public record Rejection(Kind kind, String reason) {
  /** What the caller can do about it. */
  public enum Kind {
    /** Too much is waiting: try again shortly. */
    OVERLOADED,
    /** There is no majority, or this member has not caught up: try again, or try another. */
    UNAVAILABLE,
    /** The request can never succeed as it stands. */
    INVALID
  }
}
