package dev.tern.consensus;

/** Carries a {@link Refusal} through a future or out of a blocking call. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal.Kind kind;
  private final String reason;

  public RefusedException(Refusal refusal) {
    super(refusal.reason(), null, false, false);
    this.kind = refusal.kind();
    this.reason = refusal.reason();
  }

  public Refusal refusal() {
    return new Refusal(kind, reason);
  }
}
