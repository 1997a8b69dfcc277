package dev.tern.confirm.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The input controllers' answers about one {@link HistoryStamp}. One that has restarted may no
 * longer know the group's chain, so its ignorance clears the stamp only if the others know no
 * better.
 */
public final class StampQuestion {
  /** What one input controller's log has at the stamp's group. */
  public enum Verdict {
    SOUND,
    UNKNOWN,
    REFUTED
  }

  /** How long the others have to object. One of them may be down. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);

  public final List<Runnable> waiting = new ArrayList<>();
  private final Map<Object, Verdict> byLink = new HashMap<>();
  private long firstAnsweredAt;

  public void answered(Object link, Verdict verdict, long now) {
    firstAnsweredAt = byLink.isEmpty() ? now : firstAnsweredAt;
    byLink.put(link, verdict);
  }

  public void closed(Object link) {
    byLink.remove(link);
  }

  public boolean cleared(int inputs, long now) {
    return byLink.containsValue(Verdict.SOUND)
        || (!byLink.isEmpty()
            && !byLink.containsValue(Verdict.REFUTED)
            && (byLink.size() >= inputs || now - firstAnsweredAt >= PATIENCE_NANOS));
  }
}
