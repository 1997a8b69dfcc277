package dev.tern.node;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One connection, used only from its loop. */
public interface Link {
  /** Whose certificate the other end has shown; null without TLS. Ask while the link is open. */
  default @Nullable Identity peer() {
    return null;
  }

  /** A growable buffer to fill with whole frames and pass to {@link #send}. */
  ByteBuf buffer(int expectedBytes);

  /** Takes the buffer and writes it at once. On a closed link it is dropped. */
  void send(ByteBuf frames);

  /** False while the link is closed or much is queued; {@link LinkHandler#writable} follows. */
  boolean writable();

  /** Closes the link. No frame is delivered after this; {@link LinkHandler#closed} comes later. */
  void close(String reason);

  /** Whether the other end's certificate has been revoked since this process started. */
  default boolean peerRevoked() {
    return false;
  }
}
