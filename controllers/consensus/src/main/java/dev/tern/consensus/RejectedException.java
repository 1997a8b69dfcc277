package dev.tern.consensus;

import java.util.concurrent.CompletableFuture;

/** Carries a {@link Rejection} through a future or out of a blocking call. */
public final class RejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Rejection.Kind kind;
  private final String reason;

  public RejectedException(Rejection refusal) {
    this(refusal.kind(), refusal.reason());
  }

  RejectedException(Rejection.Kind kind, String reason) {
    super(reason, null, false, false);
    this.kind = kind;
    this.reason = reason;
  }

  static <T> CompletableFuture<T> future(Rejection.Kind kind, String reason) {
    return CompletableFuture.failedFuture(new RejectedException(kind, reason));
  }

  public Rejection refusal() {
    return new Rejection(kind, reason);
  }
}
