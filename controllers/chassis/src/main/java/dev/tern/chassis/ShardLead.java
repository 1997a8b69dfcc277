package dev.tern.chassis;

import io.prometheus.metrics.core.metrics.Counter;
import java.util.Locale;

/**
 * Which of a shard's replicas drives the switches that both can reach. One leads in even terms and
 * the other in odd ones, and a replica takes over by starting the next term. So twins that hear
 * each other agree, whatever each thinks of the other.
 */
final class ShardLead {
  /** What is wrong with the twin, so that this replica would do better. */
  enum Flaw {
    NONE,
    /** It is not connected, not loaded or silent. */
    ABSENT,
    /** It gets or computes its groups later. */
    BEHIND,
    /** It has a slower path to the switches, or often stands still. */
    SLOW
  }

  private static final Counter TAKEOVERS =
      Counter.builder()
          .name("tern_chassis_takeovers_total")
          .help("Times that a replica took a shard from its twin, by what was wrong with the twin")
          .labelNames("flaw")
          .withoutExemplars()
          .register();

  /** The first replica must be as good as the second for this long to take the shard back. */
  private static final int LEAST_TRIAL_TICKS = 100;

  private static final int MOST_TRIAL_TICKS = 64 * LEAST_TRIAL_TICKS;

  private boolean even;
  private long term;
  private int trialTicks = LEAST_TRIAL_TICKS;
  private int goodTicks;
  private long ticksSinceRelief = 2 * MOST_TRIAL_TICKS;
  private boolean relieves;

  ShardLead(boolean ours) {
    even = ours;
    TAKEOVERS.initLabelValues(label(Flaw.ABSENT));
  }

  private static String label(Flaw flaw) {
    return flaw.name().toLowerCase(Locale.ROOT);
  }

  /** Says which terms are this replica's with a new twin. It still leads if it did. */
  void takeTerms(boolean evenOnes) {
    term += evenOnes == even ? 0 : 1;
    even = evenOnes;
  }

  long term() {
    return term;
  }

  boolean ours() {
    return (term % 2 == 0) == even;
  }

  /** Whether this replica began the term because the twin was slow. */
  boolean relieves() {
    return relieves && ours();
  }

  /**
   * A replica that is quick only while it has no work would take it back for ever. So each time
   * that it is relieved, it stays out for twice as long.
   */
  void heard(long twinsTerm, boolean relieved) {
    if (twinsTerm > term && relieved) {
      boolean again = ticksSinceRelief < 2 * MOST_TRIAL_TICKS;
      trialTicks = again ? Math.min(2 * trialTicks, MOST_TRIAL_TICKS) : LEAST_TRIAL_TICKS;
      ticksSinceRelief = 0;
    }
    term = Math.max(term, twinsTerm);
  }

  /**
   * @param entitled whether it should lead a twin with no flaw: as the first replica that is as
   *     good, or as the one that stays
   */
  void tick(Flaw flaw, boolean entitled) {
    boolean staysOut = ++ticksSinceRelief < trialTicks;
    goodTicks = entitled && !ours() ? goodTicks + 1 : 0;
    boolean due =
        switch (flaw) {
          case ABSENT, BEHIND -> true;
          case SLOW -> !staysOut;
          case NONE -> !staysOut && goodTicks >= LEAST_TRIAL_TICKS;
        };
    if (due && !ours()) {
      TAKEOVERS.labelValues(label(flaw)).inc();
      term++;
      relieves = flaw == Flaw.SLOW;
    }
  }
}
