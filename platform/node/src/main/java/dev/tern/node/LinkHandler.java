package dev.tern.node;

import io.netty.buffer.ByteBuf;

/** The callbacks of one link, all on its loop. */
public interface LinkHandler {
  void opened(Link link);

  /**
   * One whole frame, valid only during the call. An exception thrown here closes this link and
   * nothing else, so decode fully before changing any state.
   */
  void frame(ByteBuf frame);

  /** Part of a frame has come. A long one can take many seconds on a slow line. */
  default void receiving() {}

  /** The link has drained and takes more. */
  default void writable() {}

  /** The last call, made once, whether or not the link ever opened. */
  void closed(String reason);
}
