package dev.tern.confirm.tier;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.report.HistoryStamp;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.StampQuestion.Verdict;
import dev.tern.confirm.tier.Tier.Voice;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for evidence that the log has gone back. A replica or a switch that is ahead of this member
 * is usual, but none can be ahead of a commit point that is fetched after its report.
 */
public final class Divergences {
  private static final Logger LOG = LoggerFactory.getLogger(Divergences.class);
  private static final int TICKS_PER_QUESTION = 10;

  private record Suspicion(long group, boolean forked, String witness) {}

  private static final BinaryOperator<Suspicion> HIGHER =
      BinaryOperator.maxBy(Comparator.comparingLong(Suspicion::group));

  private final Executor loop;
  private final CommitPoint.Source commitPoints;
  private final LongSupplier historyBegan;
  private final Set<String> logged = new HashSet<>();

  /** Kept, since a group's chain is soon forgotten. */
  private final Set<HistoryStamp> refuted = new HashSet<>();

  private Map<String, Suspicion> shownSinceReview = new HashMap<>();
  private Consumer<Divergence> listener = _ -> {};
  private volatile BooleanSupplier inDoubt = () -> false;
  private volatile ToIntFunction<HistoryStamp> olderMarks = _ -> Chains.NO_MARK;
  private int ticks;
  private volatile boolean judgedOnce;
  private volatile boolean suspects;
  private volatile long highestHeard;

  public Divergences(Executor loop, CommitPoint.Source commitPoints, LongSupplier historyBegan) {
    this.historyBegan = historyBegan;
    this.loop = loop;
    this.commitPoints = commitPoints;
  }

  public void tellTo(Consumer<Divergence> next) {
    listener = next;
  }

  public void doubtWhile(BooleanSupplier condition) {
    inDoubt = condition;
  }

  public void recallMarksFrom(ToIntFunction<HistoryStamp> source) {
    olderMarks = source;
  }

  public long highestHeard() {
    return highestHeard;
  }

  public boolean awaitsFirstVerdict() {
    return suspects && !judgedOnce;
  }

  public boolean due() {
    return ++ticks % TICKS_PER_QUESTION == 0;
  }

  /** Null if it cannot tell yet. If the stamp is evidence, it is noted. */
  public @Nullable Verdict verdictOn(
      String node, HistoryStamp stamp, AppliedLog log, Chains chains) {
    if (stamp.cluster() != log.cluster() || stamp.group() > log.group()) {
      return null;
    }
    int mark = chains.mark(stamp.group());
    mark = mark == Chains.NO_MARK ? olderMarks.applyAsInt(stamp) : mark;
    if (stamp.group() < historyBegan.getAsLong() || mark == stamp.mark()) {
      return Verdict.SOUND;
    } else if (mark == Chains.NO_MARK && !refuted.contains(stamp)) {
      return inDoubt.getAsBoolean() ? null : Verdict.UNKNOWN;
    }
    refuted.add(stamp);
    shownSinceReview.merge(
        node,
        new Suspicion(stamp.group(), true, "a switch of " + node + " holds another group "),
        HIGHER);
    return Verdict.REFUTED;
  }

  public void review(List<Voice> voices, AppliedLog log) {
    Map<String, Suspicion> byNode = shownSinceReview;
    shownSinceReview = new HashMap<>();
    long highest = 0;
    for (Voice voice : voices) {
      Progress said = voice.view().progress();
      if (said.cluster() == 0 || said.cluster() != log.cluster()) {
        continue;
      }
      highest = Math.max(highest, Math.max(said.head(), said.held()));
      String node = voice.link().node();
      Suspicion found;
      if (voice.historyCheck().refuted()) {
        found = new Suspicion(said.head(), true, node + " has computed another group ");
      } else if (!voice.historyCheck().proved()) {
        found = new Suspicion(said.head(), false, node + " has computed group ");
      } else if (said.held() > log.group()) {
        found = new Suspicion(said.held(), false, "a switch of " + node + " holds group ");
      } else {
        continue;
      }
      byNode.merge(node, found, HIGHER);
    }
    highestHeard = highest;
    suspects = !byNode.isEmpty();
    if (suspects) {
      commitPoints.fetch(point -> loop.execute(() -> judge(byNode, log.cluster(), point)));
    } else {
      judgedOnce |= highest != 0;
    }
  }

  /** What lies before a new history is known to be lost, and is no evidence against that one. */
  private void judge(Map<String, Suspicion> byNode, long cluster, CommitPoint point) {
    byNode.forEach(
        (node, found) -> {
          if (point.cluster() == cluster
              && found.group >= historyBegan.getAsLong()
              && (found.forked || found.group > point.group())) {
            String witness = found.witness + found.group;
            if (logged.add(node + historyBegan.getAsLong())) {
              LOG.error("{}, but the log ends at group {}", witness, point.group());
            }
            listener.accept(new Divergence(found.group, point.group(), node, witness));
          }
        });
    judgedOnce = true;
  }
}
