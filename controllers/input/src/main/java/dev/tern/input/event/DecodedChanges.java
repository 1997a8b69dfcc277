package dev.tern.input.event;

import dev.tern.config.command.Altered;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.SavedChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Decodes a large change once for all the followers that it concerns. Thread-safe. */
final class DecodedChanges {
  private static final int LARGE_BYTES = 1 << 10;

  /** Of changes as they are saved. Decoded, they take five times as much. */
  private static final int KEPT_BYTES = 4 << 20;

  record Decoded(long revision, SavedChange.Origin origin, List<Altered.Step> steps, int bytes) {}

  private final SequencedMap<ChangePlace, Decoded> large = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  Decoded of(SavedChange change) {
    return change.encoded().readableBytes() < LARGE_BYTES ? decode(change) : remembered(change);
  }

  private synchronized Decoded remembered(SavedChange change) {
    Decoded decoded = large.get(ChangePlace.of(change));
    if (decoded == null) {
      decoded = decode(change);
      large.put(ChangePlace.of(change), decoded);
      // No change counts for over half, or the next small one would push the largest out.
      bytes += weight(decoded);
      while (bytes > KEPT_BYTES) {
        bytes -= weight(large.pollFirstEntry().getValue());
      }
    }
    return decoded;
  }

  private static int weight(Decoded decoded) {
    return Math.min(decoded.bytes, KEPT_BYTES / 2);
  }

  private static Decoded decode(SavedChange change) {
    Altered altered = change.altered();
    return new Decoded(
        altered.revision(),
        change.origin(),
        altered.steps(change.change().ops()),
        change.encoded().readableBytes());
  }
}
