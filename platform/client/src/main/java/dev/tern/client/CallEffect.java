package dev.tern.client;

import dev.tern.node.http.NotAfter;

/** What a request may do to the cluster, and so what an answer says of its other tries. */
enum CallEffect {
  /** A read or a dry run. */
  NONE,
  /** A write that is applied whole and once, under its idempotency key. */
  ONCE,
  /** A write that may stop after any of its steps, and is safe to send again. */
  STEPWISE;

  /** What one answer is worth. */
  enum Verdict {
    /** It holds for every try. */
    FINAL,
    /** This try was refused and changed nothing, but another may still be applied. */
    UNKEPT,
    /** This try changed nothing, and a later one may be served. */
    TRY_AGAIN,
    /** This try may have been applied. */
    IN_DOUBT
  }

  Verdict judge(Answer answer) {
    int status = answer.status();
    if (this == NONE) {
      return status == 429 || status >= 502 ? Verdict.TRY_AGAIN : Verdict.FINAL;
    } else if (!answer.isTerns()) {
      // A proxy refuses a request before it passes it on, but can fail at any time.
      return status == 429
          ? Verdict.TRY_AGAIN
          : status / 100 == 3 || status / 100 == 4 ? Verdict.UNKEPT : Verdict.IN_DOUBT;
    } else if (answer.hasType(NotAfter.PROBLEM)) {
      return Verdict.TRY_AGAIN;
    } else if (status == 429 || status == 503) {
      return this == ONCE ? Verdict.TRY_AGAIN : Verdict.IN_DOUBT;
    } else if (status == 401 || answer.hasType("internal") || answer.isUnread()) {
      return Verdict.UNKEPT;
    }
    return status >= 500 ? Verdict.IN_DOUBT : Verdict.FINAL;
  }
}
