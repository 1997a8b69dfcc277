package dev.tern.node.sim;

import dev.tern.node.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A clock and a network driven by one seed, on the caller's thread. Links behave like TCP: ordered,
 * held back while cut, and losing their tail when reset. Links to endpoints chosen with {@link
 * #scramble} also lose, repeat and reorder single frames.
 */
public final class SimWorld {
  private record Event(long at, long order, Runnable action) {}

  private record Direction(String from, String to) {}

  private final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Set<Direction> cuts = new HashSet<>();
  private final Map<String, Integer> largestFrames = new HashMap<>();
  final Map<String, SimLoop.Listener> listeners = new HashMap<>();
  final Set<SimLink> links = new LinkedHashSet<>();
  private Predicate<Endpoint> scrambled = _ -> false;
  private double scrambleChance;
  private long maxDelayNanos = 500_000;
  private Runnable afterStep = () -> {};
  private long now;
  private long order;
  boolean strict = true;

  public SimWorld(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  public Random random() {
    return random;
  }

  public long nanoTime() {
    return now;
  }

  /** Starts a process on the machine with this host name. Start another to restart it. */
  public SimHost host(String name) {
    return new SimHost(this, name);
  }

  /** Runs the check after every step. */
  public void afterEachStep(Runnable check) {
    afterStep = check;
  }

  /** Lets a frame handler's exception close its link, as in production, and not fail the test. */
  public void allowBadFrames() {
    strict = false;
  }

  /** Each frame takes up to this long. */
  public void maxDelay(Duration delay) {
    maxDelayNanos = delay.toNanos();
  }

  /** Loses, repeats or delays frames on links dialed to these endpoints, each with this chance. */
  public void scramble(Predicate<Endpoint> servers, double chance) {
    scrambled = servers;
    scrambleChance = chance;
  }

  /**
   * Stalls each link to the machine at its first larger frame, as a wrong MTU would, until healed.
   */
  public void limitFrames(String to, int bytes) {
    largestFrames.put(to, bytes);
  }

  boolean fits(String to, byte[] frame) {
    return frame == null || frame.length <= largestFrames.getOrDefault(to, Integer.MAX_VALUE);
  }

  /** Holds back what one machine sends to another, until {@link #heal}. */
  public void cutOneWay(String from, String to) {
    cuts.add(new Direction(from, to));
  }

  public void cut(String one, String other) {
    cutOneWay(one, other);
    cutOneWay(other, one);
  }

  public void heal() {
    largestFrames.clear();
    cuts.clear();
    List.copyOf(links).forEach(SimLink::resume);
  }

  /** Resets one open link, chosen at random. What was in flight on it is lost. */
  public void resetAnyLink() {
    var open = new ArrayList<>(links);
    if (!open.isEmpty()) {
      open.get(random.nextInt(open.size())).reset();
    }
  }

  /** Runs the action after the delay, outside any process. */
  public void after(Duration delay, Runnable action) {
    after(delay.toNanos(), action);
  }

  void after(long delayNanos, Runnable action) {
    events.add(new Event(now + Math.max(0, delayNanos), order++, action));
  }

  public void run(Duration time) {
    runUntil(() -> false, time);
  }

  /** Returns whether the condition came true within the time. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().at > end) {
        now = end;
        return false;
      }
      Event event = events.poll();
      now = event.at;
      event.action.run();
      afterStep.run();
    }
    return true;
  }

  boolean isCut(String from, String to) {
    return !cuts.isEmpty() && cuts.contains(new Direction(from, to));
  }

  long delay() {
    return 1 + random.nextLong(maxDelayNanos);
  }

  boolean scrambles(Endpoint server) {
    return scrambleChance > 0 && scrambled.test(server) && random.nextDouble() < scrambleChance;
  }
}
