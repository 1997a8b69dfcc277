package dev.tern.check;

import dev.tern.load.Exchange;
import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a client knows of one change, cut down so that millions fit in memory.
 *
 * @param ops a hash of its operations
 * @param waitedForAll whether its answer also waited for switches that are away
 * @param refusals each time that it was turned away before it was saved or finally rejected
 * @param group the group that acknowledged it, or 0
 * @param resources a hash of the resources in the acknowledgement
 * @param installedUs when an answer first said "installed", or {@link #NEVER}
 * @param reached the first answer that left only switches out of reach, if any did
 * @param waitRanOutUs the longest that an attempt waited, only to be told "not installed"; or -1
 * @param mayBeApplied false if every attempt was definitely refused
 */
record SentChange(
    String key,
    int ops,
    boolean waited,
    boolean waitedForAll,
    long scheduledUs,
    long firstSentUs,
    List<Refusal> refusals,
    long answeredUs,
    long group,
    int resources,
    long installedUs,
    @Nullable Reached reached,
    long waitRanOutUs,
    boolean mayBeApplied) {
  static final long NEVER = Long.MAX_VALUE;

  /**
   * A 429 or 503.
   *
   * @param resumedUs the first moment from then on at which some node had the change, or may have
   */
  record Refusal(int status, long answeredUs, long resumedUs) {}

  /** Also reports attempts whose answers contradict each other. */
  static SentChange of(String key, Exchange exchange, Findings findings) {
    long firstSentUs = NEVER;
    long answeredUs = NEVER;
    long installedUs = NEVER;
    Reached reached = null;
    long waitRanOutUs = -1;
    boolean waited = exchange.path().contains("wait=");
    long group = 0;
    int resources = 0;
    boolean mayBeApplied = false;
    for (Attempt attempt : exchange.attempts()) {
      firstSentUs = Math.min(firstSentUs, attempt.sentUs());
      mayBeApplied |= attempt.status() == 200 || attempt.outcomeUnknown();
      if (attempt.status() != 200) {
        continue;
      }
      JsonNode answer = Json.MAPPER.readTree(attempt.answer());
      long answeredGroup = answer.path("group").asLong();
      answer.path("resources").forEach(ClientHistory::withoutUp);
      int answeredResources = answer.path("resources").hashCode();
      if (group != 0 && (answeredGroup != group || answeredResources != resources)) {
        findings.add(
            Promise.ONCE,
            key + " got two different answers, in groups " + group + " and " + answeredGroup);
      }
      group = answeredGroup;
      resources = answeredResources;
      answeredUs = Math.min(answeredUs, attempt.answeredUs());
      if (answer.path("installed").asBoolean(false)) {
        installedUs = Math.min(installedUs, attempt.answeredUs());
      } else if (answer.path("reached").asBoolean(false)) {
        if (reached == null || attempt.answeredUs() < reached.answeredUs) {
          reached = new Reached(attempt.answeredUs(), answer.path("pending_switches"));
        }
      } else if (waited) {
        waitRanOutUs = Math.max(waitRanOutUs, attempt.answeredUs() - attempt.sentUs());
      }
    }
    long decidedUs = group != 0 ? answeredUs : firstRejectedUs(exchange);
    var refusals = new ArrayList<Refusal>();
    for (Attempt attempt : exchange.attempts()) {
      if (attempt.turnedAway() && attempt.answeredUs() < decidedUs) {
        long atUs = attempt.answeredUs();
        refusals.add(new Refusal(attempt.status(), atUs, nextInCluster(exchange, atUs)));
      } else if (group != 0 && attempt.status() / 100 == 4 && !attempt.turnedAway()) {
        findings.add(Promise.ONCE, key + " was both saved and refused: " + attempt.answer());
      }
    }
    return new SentChange(
        key,
        Json.MAPPER.readTree(String.valueOf(exchange.body())).path("ops").hashCode(),
        waited,
        exchange.path().contains("wait=installed"),
        exchange.scheduledUs(),
        firstSentUs,
        List.copyOf(refusals),
        answeredUs,
        group,
        resources,
        installedUs,
        reached,
        waitRanOutUs,
        mayBeApplied);
  }

  /** A client that has its 404 waits no more, whatever becomes of a copy at a paused node. */
  private static long firstRejectedUs(Exchange exchange) {
    return exchange.attempts().stream()
        .filter(attempt -> attempt.status() / 100 == 4 && !attempt.turnedAway())
        .mapToLong(Attempt::answeredUs)
        .min()
        .orElse(NEVER);
  }

  private static long nextInCluster(Exchange exchange, long fromUs) {
    return exchange.attempts().stream()
        .filter(attempt -> !attempt.turnedAway() || attempt.answeredUs() > fromUs)
        .mapToLong(attempt -> Math.max(fromUs, attempt.sentUs()))
        .min()
        .orElse(fromUs);
  }

  /** Its first sending, or the sending after the last refusal that has an excuse. */
  long waitingSinceUs(Predicate<Refusal> excused) {
    return refusals.stream()
        .filter(excused)
        .mapToLong(Refusal::resumedUs)
        .reduce(firstSentUs, Math::max);
  }

  boolean acknowledged() {
    return answeredUs != NEVER;
  }
}
