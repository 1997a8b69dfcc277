package dev.tern.confirm.tier;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells chassis nodes how far somebody waits, so that they report promptly only then. A stream of
 * waits asks ahead, and so costs no message for each.
 */
public final class AwaitedGroups {
  private static final long STREAM_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int GROUPS_AHEAD = 128;

  private final List<ChassisLink> links = new ArrayList<>();
  private long awaited;
  private long askedNanos;

  void add(ChassisLink link) {
    links.add(link);
    link.tellAwaited(awaited);
  }

  void remove(ChassisLink link) {
    links.remove(link);
  }

  public void await(long group, long nowNanos) {
    if (group > awaited) {
      awaited = group + (nowNanos - askedNanos < STREAM_NANOS ? GROUPS_AHEAD : 0);
      askedNanos = nowNanos;
      links.forEach(link -> link.tellAwaited(awaited));
    }
  }
}
