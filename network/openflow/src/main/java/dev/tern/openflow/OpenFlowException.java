package dev.tern.openflow;

import java.util.function.Supplier;

/** Bytes that are not OpenFlow, or use a part of it that this codec does not know. */
public final class OpenFlowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OpenFlowException(String message) {
    super(message);
  }

  static void unless(boolean condition, String problem) {
    if (!condition) {
      throw new OpenFlowException(problem);
    }
  }

  /** Runs a decoder, so that truncated bytes and impossible values fail in this one way. */
  static <T> T decoding(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new OpenFlowException("malformed OpenFlow: " + e.getMessage());
    }
  }
}
