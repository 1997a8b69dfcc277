package dev.tern.input.event;

import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.InstallDates;
import dev.tern.input.history.SavedChange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Has the log record late changes as they are installed, once for all followers that are owed an
 * {@link OwedStretch}. Like changes mostly wait for the same switches. So a pass asks about the
 * first and last of each sort, and a few between, and goes on only with a sort that has moved.
 * Thread-safe.
 */
public final class HeldChanges {
  private static final long PASS_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int SCANNED_BYTES = 4 << 20;
  private static final int ASKED_AT_ONCE = 1024;

  /** The groups with a change that reaches these tenants and switches, and has no date. */
  private static final class Sort {
    final ChangeScope like;
    final LongArrayList groups = new LongArrayList(2);
    int resume;
    boolean moved;

    Sort(ChangeScope like) {
      this.like = like;
    }
  }

  private final GroupHistory history;
  private final Function<ChangeScope, CompletableFuture<Boolean>> installed;
  private final LongSupplier nanoTime;
  private final Executor worker;
  private final Map<ChangeScope, Sort> sorts = new LinkedHashMap<>();
  private final Queue<Sort> due = new ArrayDeque<>();
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(true);
  private long passedNanos;
  private long nextGroup;
  private long wantedGroup;
  private volatile boolean halfway;

  /**
   * @param installed says whether a change is installed just now, and has the log date a yes
   */
  public HeldChanges(
      GroupHistory history,
      Function<ChangeScope, CompletableFuture<Boolean>> installed,
      LongSupplier nanoTime,
      Executor worker) {
    this.history = history;
    this.installed = installed;
    this.nanoTime = nanoTime;
    this.worker = worker;
    passedNanos = nanoTime.getAsLong() - PASS_NANOS;
  }

  /** Goes on with the changes through a group. Callers share a turn. */
  synchronized CompletableFuture<?> review(long through) {
    wantedGroup = Math.max(wantedGroup, Math.min(through, history.newest()));
    if (underWay.isDone() && (halfway || nanoTime.getAsLong() - passedNanos >= PASS_NANOS)) {
      long last = wantedGroup;
      underWay = CompletableFuture.completedFuture(true).thenComposeAsync(_ -> turn(last), worker);
    }
    return underWay;
  }

  /** Whether the next review has work at once. */
  boolean isHalfway() {
    return halfway;
  }

  /** One runs at a time. */
  private CompletableFuture<?> turn(long last) {
    long first = Math.max(history.oldest(), history.dates().through() + 1);
    boolean more = gather(first, last);
    if (due.isEmpty() && nanoTime.getAsLong() - passedNanos >= PASS_NANOS) {
      passedNanos = nanoTime.getAsLong();
      sorts.values().removeIf(sort -> sort.groups.isEmpty() || sort.groups.topLong() < first);
      due.addAll(sorts.values());
    }
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    List<Runnable> afterwards = new ArrayList<>();
    while (!due.isEmpty() && answers.size() < ASKED_AT_ONCE) {
      afterwards.add(ask(due.remove(), first, answers));
    }
    halfway = false;
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenRunAsync(
            () -> {
              afterwards.forEach(Runnable::run);
              halfway = more || !due.isEmpty();
            },
            worker);
  }

  /** Returns whether there are more. */
  private boolean gather(long first, long last) {
    nextGroup = Math.max(nextGroup, first);
    for (long bytes = 0; nextGroup <= last && bytes < SCANNED_BYTES; nextGroup++) {
      GroupHistory.Entry entry = history.find(nextGroup);
      if (entry == null) {
        return false;
      }
      bytes += entry.encoded().length;
      for (SavedChange change : entry.changes()) {
        if (!change.idle() && history.dates().of(change.reach()) == InstallDates.NONE) {
          LongArrayList groups =
              sorts.computeIfAbsent(change.reach().in(Long.MAX_VALUE), Sort::new).groups;
          if (groups.isEmpty() || groups.topLong() != nextGroup) {
            groups.add(nextGroup);
          }
        }
      }
    }
    return nextGroup <= last;
  }

  /** Gives what to do once the answers are there. */
  private Runnable ask(Sort sort, long first, List<CompletableFuture<Boolean>> answers) {
    LongArrayList groups = sort.groups;
    if (groups.getLong(0) < first) {
      groups.removeIf(group -> group < first);
    }
    if (groups.isEmpty()) {
      return () -> {};
    }
    int start = sort.resume < groups.size() ? sort.resume : 0;
    int share = sort.moved ? ASKED_AT_ONCE : Math.max(1, ASKED_AT_ONCE / sorts.size());
    int end = Math.min(groups.size(), start + share);
    var some = new LongLinkedOpenHashSet(groups.subList(start, end));
    some.add(groups.getLong(0));
    some.add(groups.topLong());
    long[] asked = some.toLongArray();
    int before = answers.size();
    for (long group : asked) {
      answers.add(installed.apply(sort.like.in(group)));
    }
    return () -> {
      var done = new LongOpenHashSet();
      sort.resume = end;
      for (int i = 0; i < asked.length; i++) {
        if (answers.get(before + i).join()) {
          done.add(asked[i]);
          sort.resume -= asked[i] <= groups.getLong(end - 1) ? 1 : 0;
        }
      }
      sort.moved = !done.isEmpty() && groups.removeAll(done);
      if (sort.moved && !groups.isEmpty()) {
        due.add(sort);
      }
    };
  }
}
