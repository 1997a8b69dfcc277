package dev.tern.consensus;

import java.util.concurrent.CompletableFuture;

/** Carries a {@link Refusal} through a future or out of a blocking call. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal.Kind kind;
  private final String reason;

  public RefusedException(Refusal refusal) {
    this(refusal.kind(), refusal.reason());
  }

  RefusedException(Refusal.Kind kind, String reason) {
    super(reason, null, false, false);
    this.kind = kind;
    this.reason = reason;
  }

  static <T> CompletableFuture<T> future(Refusal.Kind kind, String reason) {
    return CompletableFuture.failedFuture(new RefusedException(kind, reason));
  }

  public Refusal refusal() {
    return new Refusal(kind, reason);
  }
}
