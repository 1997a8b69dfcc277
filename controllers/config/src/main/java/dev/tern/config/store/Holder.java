package dev.tern.config.store;

import dev.tern.model.Resource;
import org.jspecify.annotations.Nullable;

/** A tenant or a switch, with what the store keeps in one piece for it. */
public abstract class Holder {
  public final int key;

  /** The {@code edition} that may write to it, or 0 if none may. */
  long writer;

  /** Null while a change has taken it out of the store. */
  public @Nullable Resource owner;

  Holder(int key, @Nullable Resource owner, long writer) {
    this.key = key;
    this.owner = owner;
    this.writer = writer;
  }

  /** Steps of a {@code LookAhead}, each of which needs what the one before has fetched. */
  abstract long touch(int step);

  final long touchOwner(int step) {
    Resource resource = owner;
    return resource == null
        ? 0
        : step == 0
            ? resource.key()
            : step == 1 ? resource.name().length() : resource.name().charAt(0);
  }

  /** Whether it holds nothing but its owner. */
  abstract boolean isEmpty();
}
