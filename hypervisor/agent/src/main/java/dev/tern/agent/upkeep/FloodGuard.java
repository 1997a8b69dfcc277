package dev.tern.agent.upkeep;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Caps a guest whose packets crowd others out of the switch. The kernel queues all ports' cache
 * misses together, and drops what does not fit. A cap that prevents that is far below what cached
 * flows can carry, so no guest has one until packets are being lost on its account.
 */
final class FloodGuard {
  /**
   * A cap is at most this part of the misses that the switch serves. One packet can miss four
   * times.
   */
  private static final int PARTS = 8;

  /** In packets a second. A cap falls to a quarter whenever the losses go on. */
  static final long HIGHEST_CAP = 64_000;

  static final long LEAST_CAP = 125;

  /** How long a cap outlasts the losses. It doubles for a guest that floods again. */
  static final long FIRST_TERM_NANOS = SECONDS.toNanos(30);

  private static final long LONGEST_TERM_NANOS = MINUTES.toNanos(16);
  private static final long LOOKS_APART_NANOS = MILLISECONDS.toNanos(900);

  /** No fewer misses than this fill a queue. */
  private static final int LEAST_FLOOD = 100;

  /** The kernel's. Its maps go by the name of the device that packets came from. */
  interface Datapath {
    Counts counts() throws IOException;

    /** Of a sample of the cached flows, those that have had few packets. */
    Map<String, Long> newFlows() throws IOException;

    /** The packets that cached flows have handed to the switch so far, such as ARP requests. */
    Map<String, Long> slowPackets() throws IOException;
  }

  /** The packets so far that missed the cache, and those that could not be handed to the switch. */
  record Counts(long missed, long lost) {}

  private record Sentence(long cap, long term, long endsAt) {}

  private final Datapath datapath;

  /** By the mark of a guest's label. One that has ended is remembered for a while. */
  private final Map<Long, Sentence> sentences = new HashMap<>();

  private final TreeMap<String, Long> caps = new TreeMap<>();
  private long lookedAt;
  private @Nullable Counts counts;
  private @Nullable Map<String, Long> slowPackets;
  private int looksWithLosses;

  FloodGuard(Datapath datapath) {
    this.datapath = datapath;
  }

  /** The caps that should be in force now, by the names of devices. */
  Map<String, Long> caps(Bridge bridge, long now) {
    if (!watches(bridge)) {
      sentences.clear();
    } else if (counts == null || now - lookedAt >= LOOKS_APART_NANOS) {
      try {
        look(bridge, now);
      } catch (IOException _) {
        counts = null; // The switch is away, which its controllers see.
      }
      lookedAt = now;
    }
    sentences.values().removeIf(sentence -> now - sentence.endsAt > LONGEST_TERM_NANOS);
    caps.clear();
    for (Interface row : bridge.interfaces()) {
      Sentence sentence = sentences.get(row.mark());
      if (sentence != null && now - sentence.endsAt < 0 && isGuest(row)) {
        caps.put(row.name(), sentence.cap);
      }
    }
    return caps;
  }

  static boolean watches(Bridge bridge) {
    return bridge.datapathType().equals("system")
        && !"off".equals(bridge.externalIds().get("tern-flood-guard"));
  }

  @Nullable String complaint() {
    return caps.isEmpty()
        ? null
        : "interface %s floods it with new flows, and is capped at %d packets a second%s"
            .formatted(
                caps.firstKey(),
                caps.firstEntry().getValue(),
                caps.size() == 1 ? "" : ", as " + (caps.size() - 1) + " more are");
  }

  /** One look with losses may follow any change of rules or caps, so it takes two in a row. */
  private void look(Bridge bridge, long now) throws IOException {
    Counts before = counts;
    Counts after = datapath.counts();
    counts = after;
    if (before == null || after.lost <= before.lost) {
      looksWithLosses = 0;
      slowPackets = null;
    } else if (++looksWithLosses > 1) {
      long served = (after.missed - before.missed) - (after.lost - before.lost);
      Map<String, Long> blame = served > 0 ? datapath.newFlows() : newSlowPackets();
      long most = blame.values().stream().reduce(0L, Math::max);
      long share = served * SECONDS.toNanos(1) / (now - lookedAt) / PARTS;
      for (Interface row : bridge.interfaces()) {
        long own = blame.getOrDefault(row.name(), 0L);
        if (isGuest(row) && own >= Math.max(LEAST_FLOOD, most / 2)) {
          // One that is not the worst may only be answering a flood.
          sentence(row.mark(), cap -> own < most ? cap : Math.min(share, cap / 4), now);
          looksWithLosses = 0;
        }
      }
    }
  }

  private Map<String, Long> newSlowPackets() throws IOException {
    Map<String, Long> after = datapath.slowPackets();
    Map<String, Long> before = Objects.requireNonNullElse(slowPackets, after);
    slowPackets = after;
    Map<String, Long> more = new HashMap<>(after);
    more.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
    return more;
  }

  private void sentence(long mark, LongUnaryOperator lower, long now) {
    Sentence last =
        sentences.getOrDefault(mark, new Sentence(HIGHEST_CAP, FIRST_TERM_NANOS, now + 1));
    long term = now - last.endsAt < 0 ? last.term : Math.min(2 * last.term, LONGEST_TERM_NANOS);
    sentences.put(
        mark, new Sentence(Math.max(LEAST_CAP, lower.applyAsLong(last.cap)), term, now + term));
  }

  /** No port's label has a slash. */
  private static boolean isGuest(Interface row) {
    return row.mark() != Seat.UNMARKED
        && !row.label().contains("/")
        && row.isDevice()
        && row.ofport() > 0;
  }
}
