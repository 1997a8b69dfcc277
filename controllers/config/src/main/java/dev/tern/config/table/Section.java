package dev.tern.config.table;

import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/** A part of the {@code State} that an {@code Image} stores under an id, from version 5 on. */
public interface Section {
  /** A new section gives its level here, since an older member refuses an id that it lacks. */
  default int since() {
    return FeatureLevel.OLDEST_PEER;
  }

  /**
   * Runs under the machine's lock. What it returns runs later, on another thread: each writes a
   * block.
   */
  List<Consumer<ByteBuf>> capture();

  /** Reads one block that was captured, into a new state. An older image has nothing to read. */
  void read(ByteBuf in);
}
