package dev.tern.confirm.tier;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.ReportDemand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells chassis nodes what somebody waits for, so that they report promptly only once that is done.
 * A stream of waits asks for every report some way ahead, and so costs no message for each.
 */
public final class AwaitedGroups {
  private static final long STREAM_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int GROUPS_AHEAD = 128;

  /** Changes are named no faster than one message in this time, but for a short burst. */
  private static final long NANOS_PER_MESSAGE = 500_000;

  private static final int BURST = 16;

  private final List<ChassisLink> links = new ArrayList<>();
  private long awaited;
  private long newest;
  private long namedAhead;
  private long namedNanos;
  private long askedNanos;

  void add(ChassisLink link) {
    links.add(link);
    link.tellAwaited(new ReportDemand(newest, newest, null));
  }

  void remove(ChassisLink link) {
    links.remove(link);
  }

  public void await(AwaitedChange change, long nowNanos) {
    if (change.group() <= awaited) {
      return;
    }
    boolean named = ReportDemand.canName(change) && mayName(nowNanos);
    if (!named) {
      awaited = change.group() + (nowNanos - askedNanos < STREAM_NANOS ? GROUPS_AHEAD : 0);
    }
    askedNanos = nowNanos;
    newest = Math.max(newest, Math.max(awaited, change.group()));
    var demand = new ReportDemand(newest, awaited, named ? change : null);
    links.forEach(link -> link.tellAwaited(demand));
  }

  private boolean mayName(long nowNanos) {
    long cost = NANOS_PER_MESSAGE * links.size();
    namedAhead = namedAhead == 0 ? 0 : Math.max(0, namedAhead - (nowNanos - namedNanos));
    namedNanos = nowNanos;
    boolean may = namedAhead < BURST * cost;
    namedAhead += may ? cost : 0;
    return may;
  }
}
