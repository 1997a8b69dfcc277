package dev.tern.agent.handover;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a hand-over needs of a tracker. */
interface TrackedConnections {
  void forEach(int zone, Consumer<TrackedConnection> each) throws IOException;

  /** The entry as it is now, if it still is. */
  @Nullable TrackedConnection current(TrackedConnection named) throws IOException;

  /** Returns false if the zone has an entry with these ends, in either direction. */
  boolean add(TrackedConnection connection, int zone) throws IOException;

  void remove(TrackedConnection connection, int zone) throws IOException;
}
