package dev.tern.client;

/** No input controller gave a final answer in time. */
public final class UnavailableException extends RuntimeException {
  private final boolean outcomeUnknown;
  private final boolean savedEarlier;

  UnavailableException(String message, boolean outcomeUnknown, boolean savedEarlier) {
    super(message);
    this.outcomeUnknown = outcomeUnknown;
    this.savedEarlier = savedEarlier;
  }

  /** Whether the same client had saved other changes. */
  public boolean savedEarlier() {
    return savedEarlier;
  }

  /** Whether a change may have been applied all the same. If false, it certainly was not. */
  public boolean outcomeUnknown() {
    return outcomeUnknown;
  }
}
