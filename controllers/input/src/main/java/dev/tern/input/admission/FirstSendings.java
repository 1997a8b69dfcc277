package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tern.config.command.Command;
import dev.tern.config.command.FirstSending;
import dev.tern.input.http.Deadlines;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * When each refused change was first sent, so that it keeps its age when it returns with its
 * idempotency key. Otherwise every retry would be a new draw, and a few changes would lose them
 * all. The controllers tell each other through the log, since clients go round them.
 */
final class FirstSendings {
  private static final int MOST_REMEMBERED = 1 << 17;
  private static final int MOST_TOLD_AT_ONCE = 2048;
  private static final long TELLING_GAP = MILLISECONDS.toNanos(50);

  private final Int2LongLinkedOpenHashMap nanosByHash = new Int2LongLinkedOpenHashMap();
  private final IntArrayList untold = new IntArrayList();
  private long toldNanos;
  private long refusedNanos;

  FirstSendings(long now) {
    toldNanos = refusedNanos = now;
  }

  /** The present sending, for a change that has not been refused. */
  long of(Ask ask) {
    long first =
        ask.key() == null
            ? ask.sinceNanos()
            : nanosByHash.getOrDefault(hash(ask), ask.sinceNanos());
    return first - ask.sinceNanos() < 0 ? first : ask.sinceNanos();
  }

  void refused(Ask ask, long now) {
    if (ask.key() != null
        && remember(hash(ask), ask.sinceNanos(), now)
        && untold.size() < MOST_TOLD_AT_ONCE) {
      untold.add(hash(ask));
    }
  }

  void heard(List<FirstSending> changes, long now) {
    for (FirstSending change : changes) {
      remember(change.keyHash(), now - MILLISECONDS.toNanos(change.millisAgo()), now);
    }
  }

  /** Returns whether that is news. */
  private boolean remember(int hash, long sentNanos, long now) {
    refusedNanos = now;
    long known = nanosByHash.getOrDefault(hash, now + 1);
    boolean earlier = sentNanos - known < 0;
    nanosByHash.putAndMoveToLast(hash, earlier ? sentNanos : known);
    if (nanosByHash.size() > MOST_REMEMBERED) {
      nanosByHash.removeFirstLong();
    }
    return earlier;
  }

  /** Logs the news, if that is due. Forgets all once the refusals have ended. */
  void tell(Consumer<Command> log, long now) {
    if (!untold.isEmpty() && now - toldNanos >= TELLING_GAP) {
      toldNanos = now;
      log.accept(new Command.TellRefused(untold.intStream().mapToObj(this::dated).toList()));
      untold.clear();
    } else if (!nanosByHash.isEmpty() && now - refusedNanos > Deadlines.PROMISE) {
      nanosByHash.clear();
      nanosByHash.trim();
    }
  }

  private FirstSending dated(int hash) {
    long nanos = toldNanos - nanosByHash.getOrDefault(hash, toldNanos);
    return new FirstSending(hash, NANOSECONDS.toMillis(nanos));
  }

  private static int hash(Ask ask) {
    return Objects.hash(ask.tenant(), ask.byOperator(), ask.key());
  }
}
