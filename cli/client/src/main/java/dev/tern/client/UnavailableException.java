package dev.tern.client;

/** No input controller gave a final answer in time. */
public final class UnavailableException extends RuntimeException {
  private final boolean outcomeUnknown;

  UnavailableException(String message, boolean outcomeUnknown) {
    super(message);
    this.outcomeUnknown = outcomeUnknown;
  }

  /** Whether a change may have been applied all the same. If false, it certainly was not. */
  public boolean outcomeUnknown() {
    return outcomeUnknown;
  }
}
