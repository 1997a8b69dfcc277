package dev.tern.client;

import dev.tern.node.http.RepeatedKey;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** No input controller gave a final answer in time. */
public final class UnavailableException extends RuntimeException {
  private final boolean outcomeUnknown;
  private final boolean savedEarlier;
  private final @Nullable Instant inDoubtSince;

  UnavailableException(
      String message,
      boolean outcomeUnknown,
      boolean savedEarlier,
      @Nullable Instant inDoubtSince) {
    super(message);
    this.inDoubtSince = inDoubtSince;
    this.outcomeUnknown = outcomeUnknown;
    this.savedEarlier = savedEarlier;
  }

  /** The {@link RepeatedKey#since} of a change that it is still safe to repeat, or null. */
  public @Nullable Instant inDoubtSince() {
    return inDoubtSince;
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
