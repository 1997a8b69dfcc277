package dev.tern.check;

import java.util.Arrays;
import tools.jackson.databind.JsonNode;

/**
 * An answer which said that only switches out of reach lacked a change, and when the others logged
 * it. Those switches are kept as hashes of their names, so that millions of answers fit in memory.
 */
final class Reached {
  final long answeredUs;
  private final int[] away;
  private long lastInstallUs;

  Reached(long answeredUs, JsonNode pending) {
    this.answeredUs = answeredUs;
    away = pending.valueStream().mapToInt(name -> name.asString().hashCode()).sorted().toArray();
  }

  synchronized void installedAt(String switchName, long timeUs) {
    if (Arrays.binarySearch(away, switchName.hashCode()) < 0) {
      lastInstallUs = Math.max(lastInstallUs, timeUs);
    }
  }

  /** When the last of the other switches logged it, or 0 if it touched none. */
  synchronized long lastInstallUs() {
    return lastInstallUs;
  }
}
