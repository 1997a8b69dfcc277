package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Usage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The right to put a large change in the log. Its cost is known only once it is applied, so until
 * then no input controller sends another. The baton goes to the first that asks in the log, but
 * each lets one go first where a lighter tenant waits. Only speed depends on their agreeing, so a
 * controller that falls silent is simply forgotten.
 */
final class Baton {
  /** Enough for two commits: that one gives the baton up, and that another asks for it. */
  private static final long HEAD_START_NANOS = MILLISECONDS.toNanos(100);

  private static final long SILENCE_NANOS = SECONDS.toNanos(2);
  private static final long REPEAT_NANOS = SILENCE_NANOS / 8;

  private record Heard(Usage usage, long nanos) {}

  private final String self;
  private final Map<String, Heard> heard = new HashMap<>();
  private @Nullable String holder;
  private Usage sent;
  private long sentNanos;
  private boolean echoed = true;
  private boolean mustAnswer;
  private boolean wanted;
  private boolean inUse;
  private boolean announce;
  private long freeSinceNanos;

  Baton(String self) {
    this.self = self;
    sent = new Usage(self, false, 0, false, List.of());
  }

  /** Takes a controller's report, in the order of the log. */
  void heard(Usage usage, long nowNanos) {
    forgetSilent(nowNanos);
    heard.put(usage.node(), new Heard(usage, nowNanos));
    echoed |= usage.node().equals(self) && usage.equals(sent);
    mustAnswer |= usage.deaf() && !sent.deaf();
    if (usage.baton() && holder == null) {
      holder = usage.node();
    } else if (!usage.baton() && usage.node().equals(holder)) {
      holder = null;
      freeSinceNanos = nowNanos;
    }
  }

  /**
   * Says whether the next large change may go now. The baton is then in use until {@link #done}.
   *
   * @param lighter which payers should go before that change, or null if none here is ready to go
   */
  boolean take(@Nullable Predicate<String> lighter, long nowNanos) {
    forgetSilent(nowNanos);
    if (inUse || lighter == null || (holder != null && !holder.equals(self))) {
      freeSinceNanos = nowNanos;
      wanted = inUse;
      return false;
    }
    wanted =
        nowNanos - freeSinceNanos > HEAD_START_NANOS
            || heard.values().stream()
                .filter(other -> !other.usage.node().equals(self))
                .noneMatch(other -> other.usage.waiting().stream().anyMatch(lighter));
    inUse = wanted && holder != null && sent.baton();
    announce = inUse;
    return inUse;
  }

  /** Whether the baton is held for a change of this payer. */
  boolean isFor(String payer) {
    Heard report = holder == null ? null : heard.get(holder);
    return report != null && report.usage.waiting().contains(payer);
  }

  void done(long nowNanos) {
    inUse = false;
    freeSinceNanos = nowNanos;
  }

  /** What the other controllers should now be told, if anything. A calm cluster says nothing. */
  @Nullable Usage report(boolean deaf, long written, List<String> next, long nowNanos) {
    List<String> waiting = inUse && !announce ? sent.waiting() : next;
    boolean news =
        wanted != sent.baton()
            || (echoed && (mustAnswer || wanted != self.equals(holder)))
            || ((echoed || announce) && !waiting.equals(sent.waiting()));
    announce = false;
    boolean repeats = wanted || deaf || sent.deaf() || !waiting.isEmpty() || !echoed;
    if (!news && !(repeats && nowNanos - sentNanos > REPEAT_NANOS)) {
      return null;
    }
    sent = new Usage(self, deaf, written, wanted, waiting);
    sentNanos = nowNanos;
    echoed = false;
    mustAnswer = false;
    return sent;
  }

  private void forgetSilent(long nowNanos) {
    heard.values().removeIf(report -> nowNanos - report.nanos > SILENCE_NANOS);
    holder = heard.containsKey(holder) ? holder : null;
  }
}
