package dev.tern.confirm.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The changes that the log has recorded as installed. Nobody is told that one is until it is here,
 * since a replica that starts while a switch is away cannot learn that again. One thread adds, and
 * any may read.
 */
public final class InstalledChanges {
  /** Only a change that is held up parts two spans, as when the tenant leaves a dead switch. */
  private static final int MOST_SPANS = 1024;

  /**
   * No history or kept answer reaches so many groups back, so nobody can ask about those before.
   */
  private static final long KEPT_GROUPS = 1 << 24;

  private static final long EXPIRY_STEP = 1 << 16;

  private final Map<Integer, List<InstalledSpan>> bySubject = new ConcurrentHashMap<>();
  private volatile long through;

  /** Every switch has confirmed every group through this one. */
  public long through() {
    return through;
  }

  /** In order. Each ends beyond {@link #through}. */
  public List<InstalledSpan> spansOf(int subject) {
    return bySubject.getOrDefault(subject, List.of());
  }

  /** The same for all subjects, which are in no order. */
  public List<InstalledSpan> spans() {
    return bySubject.values().stream().flatMap(List::stream).toList();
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
    for (InstalledSpan span : spansOf(subject)) {
      if (span.from() <= change.since() && change.group() <= span.through()) {
        return true;
      }
    }
    return false;
  }

  public void add(long allThrough, List<InstalledSpan> spans) {
    if (allThrough > through) {
      through = allThrough;
      dropThrough(allThrough);
    }
    spans.stream()
        .filter(span -> span.through() > through)
        .collect(Collectors.groupingBy(InstalledSpan::subject))
        .forEach(
            (subject, more) -> {
              List<InstalledSpan> all = InstalledSpan.join(spansOf(subject), more);
              bySubject.put(
                  subject,
                  List.copyOf(all.subList(Math.max(0, all.size() - MOST_SPANS), all.size())));
            });
  }

  /**
   * Call for each group. While one dead switch holds {@link #through} back, tenants come and go.
   */
  public void reached(long group) {
    if (group % EXPIRY_STEP == 0) {
      dropThrough(group - KEPT_GROUPS);
    }
  }

  private void dropThrough(long group) {
    bySubject.values().removeIf(spans -> spans.getLast().through() <= group);
    bySubject.replaceAll(
        (_, spans) ->
            spans.getFirst().through() > group
                ? spans
                : spans.stream().filter(span -> span.through() > group).toList());
  }
}
