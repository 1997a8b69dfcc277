package dev.tern.config;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** A part of the {@link State} that an {@link Image} stores under an id, from version 5 on. */
interface Section {
  /** Runs under the machine's lock. What it returns runs later, on another thread. */
  Consumer<ByteBuf> capture();

  /** Reads what was captured, into a new state. An older image has nothing to read. */
  void read(ByteBuf in);
}
