package dev.tern.confirm.log;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The changes that the log has recorded as installed. Nobody is told that one is until it is here,
 * since a replica that starts while a switch is away cannot learn that again. One thread adds, and
 * any may read.
 */
public final class InstalledChanges {
  /**
   * A subject may always have so many. Only a change that is held up parts two spans, as when the
   * tenant leaves a dead switch.
   */
  private static final int OWN_SPANS = 1024;

  /**
   * All subjects together may have so many more. That is one for each change of a usual history.
   */
  public static final int SHARED_SPANS = 1 << 20;

  /**
   * No history or kept answer reaches so many groups back, so nobody can ask about those before.
   */
  private static final long KEPT_GROUPS = 1 << 24;

  private static final long EXPIRY_STEP = 1 << 16;

  /** One part in so many of the shared spans goes at a time. */
  private static final int DROPPED_PARTS = 256;

  /** The exceptions. */
  public final LostRules lost = new LostRules();

  private int shared;

  /** Each by its last group. No two touch. */
  private final Map<Integer, NavigableMap<Long, InstalledSpan>> bySubject =
      new ConcurrentHashMap<>();

  private volatile long through;

  /** Every switch has confirmed every group through this one. */
  public long through() {
    return through;
  }

  /** Its latest, in order. Each ends beyond {@link #through}. */
  public List<InstalledSpan> spansOf(int subject) {
    return of(subject).descendingMap().values().stream().limit(OWN_SPANS).toList().reversed();
  }

  private NavigableMap<Long, InstalledSpan> of(int subject) {
    return bySubject.getOrDefault(subject, Collections.emptyNavigableMap());
  }

  /** All of them. Each subject's are in order. */
  public List<InstalledSpan> spans() {
    return bySubject.values().stream().flatMap(own -> own.values().stream()).toList();
  }

  public boolean covers(AwaitedChange change) {
    boolean all = change.tenants().length + change.switches().length > 0;
    for (int i = 0; all && i < change.tenants().length; i++) {
      all = covers(change.tenants()[i], change);
    }
    for (int i = 0; all && i < change.switches().length; i++) {
      all = covers(~change.switches()[i], change);
    }
    // Last, since a span goes only once this has passed it.
    return all || change.group() <= through;
  }

  private boolean covers(int subject, AwaitedChange change) {
    Map.Entry<Long, InstalledSpan> around = of(subject).ceilingEntry(change.group());
    return around != null && around.getValue().from() <= change.since();
  }

  /**
   * Takes one command of the log.
   *
   * @param mostShared past this, the oldest of the shared spans go
   */
  public void add(long allThrough, List<InstalledSpan> spans, int mostShared) {
    if (allThrough > through) {
      through = allThrough;
      dropThrough(allThrough);
    }
    spans.stream().filter(span -> span.through() > through).forEach(this::join);
    if (shared > mostShared) {
      dropOldest(mostShared - mostShared / DROPPED_PARTS);
    }
  }

  /** The oldest of all, since their changes are the first to leave the history and the answers. */
  private void dropOldest(int sharedLeft) {
    var subjects =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(subject -> of(subject).firstKey())
                .thenComparing(Comparator.naturalOrder()));
    bySubject.keySet().stream().filter(subject -> excess(of(subject)) > 0).forEach(subjects::add);
    for (; shared > sharedLeft; shared--) {
      int subject = subjects.remove();
      of(subject).pollFirstEntry();
      if (excess(of(subject)) > 0) {
        subjects.add(subject);
      }
    }
  }

  /** What it swallows goes last, so that a reader always finds one or the other. */
  private void join(InstalledSpan span) {
    NavigableMap<Long, InstalledSpan> own =
        bySubject.computeIfAbsent(span.subject(), _ -> new ConcurrentSkipListMap<>());
    List<InstalledSpan> touching =
        own.tailMap(span.from() - 1).values().stream()
            .takeWhile(other -> other.from() <= span.through() + 1)
            .toList();
    InstalledSpan joined =
        touching.isEmpty() ? span : InstalledSpan.join(touching, List.of(span)).getFirst();
    shared -= excess(own);
    own.put(joined.through(), joined);
    own.subMap(joined.from(), joined.through()).clear();
    shared += excess(own);
  }

  private static int excess(Map<Long, InstalledSpan> own) {
    return Math.max(0, own.size() - OWN_SPANS);
  }

  /**
   * Call for each group. While one dead switch holds {@link #through} back, tenants come and go.
   */
  public void reached(long group) {
    if (group % EXPIRY_STEP == 0) {
      dropThrough(group - KEPT_GROUPS);
    }
  }

  /** Takes back all that is recorded of later groups. */
  public void endAt(long group) {
    for (NavigableMap<Long, InstalledSpan> own : bySubject.values()) {
      Map.Entry<Long, InstalledSpan> later = own.higherEntry(group);
      if (later != null && later.getValue().from() <= group) {
        InstalledSpan span = later.getValue();
        own.put(group, new InstalledSpan(span.subject(), span.from(), group));
      }
      own.tailMap(group, false).clear();
    }
    dropThrough(through);
  }

  private void dropThrough(long group) {
    bySubject.values().forEach(own -> own.headMap(group, true).clear());
    bySubject.values().removeIf(Map::isEmpty);
    shared = bySubject.values().stream().mapToInt(InstalledChanges::excess).sum();
  }
}
