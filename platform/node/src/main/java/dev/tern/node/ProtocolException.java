package dev.tern.node;

/** The other end of a link sent something that makes no sense. It closes that link only. */
public final class ProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ProtocolException(String message) {
    super(message);
  }
}
