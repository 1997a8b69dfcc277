package dev.tern.config;

import dev.tern.config.ReleasedOfports.Release;
import dev.tern.config.Releases.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases of the last {@link ReleasedOfports#RESTING_CHANGES} changes, by slot. Removing each
 * as it expires would miss the cache, so they are kept in two generations, and the older is dropped
 * whole.
 */
final class RestingNumbers {
  private Releases newer = new Releases();

  /** Never written to, so copies share it. */
  private Releases older = new Releases();

  private long olderExpiresAt;
  private long revision;

  void add(long slot, Release release) {
    newer.add(slot, release);
  }

  void age(long now) {
    revision = now;
    if (olderExpiresAt <= now) {
      older = newer;
      newer = new Releases();
      olderExpiresAt = now + ReleasedOfports.RESTING_CHANGES;
    }
  }

  @Nullable Release get(long slot) {
    Release release = newer.get(slot);
    release = release == null ? older.get(slot) : release;
    return release != null && rests(release) ? release : null;
  }

  /** Oldest first. */
  List<Entry> inOrder() {
    return Stream.concat(
            older.inOrder().stream().filter(entry -> newer.get(entry.slot()) == null),
            newer.inOrder().stream())
        .filter(entry -> rests(entry.release()))
        .toList();
  }

  RestingNumbers copy() {
    var copy = new RestingNumbers();
    copy.newer = newer.copy();
    copy.older = older;
    copy.olderExpiresAt = olderExpiresAt;
    copy.revision = revision;
    return copy;
  }

  private boolean rests(Release release) {
    return release.revision() + ReleasedOfports.RESTING_CHANGES > revision;
  }
}
