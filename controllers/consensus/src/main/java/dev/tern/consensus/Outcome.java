package dev.tern.consensus;

/** What became of a proposed command. */
public sealed interface Outcome<R> {
  /** It is on disk at a majority, and this member has applied it. */
  record Applied<R>(R result) implements Outcome<R> {}

  /** It was not applied and never will be. */
  record Refused<R>(Rejection refusal) implements Outcome<R> {}

  /** It may have been applied or may yet be, once at most. */
  record Unknown<R>(String reason) implements Outcome<R> {}
}
