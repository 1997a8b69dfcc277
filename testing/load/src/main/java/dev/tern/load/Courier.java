package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.load.Exchange.Attempt;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets requests answered as a good client would, on one event loop. It spreads them over the
 * healthy nodes, and sends one again, with the same key, when its node fails or falls silent. The
 * earlier attempt stays open, so that the checker can compare the answers. A node in doubt gets
 * only an occasional copy until it answers one.
 */
final class Courier {
  private static final long SILENCE_US = 150_000;
  private static final long SLOW_ANSWER_US = 1_000_000;
  private static final long PROBE_EVERY_US = 200_000;
  private static final long SWEEP_MS = 10;

  private static final class Node {
    final NodeConnections connections;
    boolean inDoubt;
    long lastSavedUs;
    long lastProbeUs;
    boolean away;
    boolean dialled;

    Node(NodeConnections connections) {
      this.connections = connections;
    }

    boolean hasRoom() {
      return !(away && dialled) && connections.hasRoom();
    }
  }

  private final List<Node> nodes;
  private final Consumer<Exchange> record;

  /** Requests that have been sent at least once and are not decided. */
  private final Set<PendingRequest> undecided = new LinkedHashSet<>();

  /** Requests that found every connection busy. The lane bounds them. */
  private final ArrayDeque<PendingRequest> unsent = new ArrayDeque<>();

  /** Requests to send again, oldest first, as of the last sweep. They go before unsent ones. */
  private final ArrayDeque<PendingRequest> again = new ArrayDeque<>();

  /** See {@link LoadOptions#takesRefusals}. */
  boolean takesRefusals;

  /**
   * Whether a node that takes no connection is tried by one request in each sweep. Otherwise a long
   * outage would spend the machine on dialling, and the record on saying so.
   */
  boolean pacesDials;

  final LongAdder sent = new LongAdder();

  private int turn;

  Courier(ApiAccess target, EventLoop loop, int connectionsPerNode, Consumer<Exchange> record) {
    this.record = record;
    nodes =
        IntStream.range(0, target.api().size())
            .mapToObj(
                i ->
                    new Node(
                        new NodeConnections(i, target, loop, connectionsPerNode, this::answered)))
            .toList();
    loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
    loop.scheduleWithFixedDelay(
        () -> nodes.forEach(node -> node.connections.closeOverdue(WallClock.micros())),
        1,
        1,
        TimeUnit.SECONDS);
  }

  void send(PendingRequest request) {
    unsent.add(request);
    sendUnsent();
  }

  /** Stops waiting for the spare attempts of decided requests, so that they are recorded. */
  void hangUp() {
    nodes.forEach(node -> node.connections.closeSentBefore(Long.MAX_VALUE));
  }

  private void sendUnsent() {
    long nowUs = WallClock.micros();
    while (!again.isEmpty() && hasRoom()) {
      PendingRequest request = again.remove();
      if (!request.decided && nowUs < request.giveUpUs && due(request, nowUs)) {
        attempt(request, nowUs);
      }
    }
    while (!unsent.isEmpty() && attempt(unsent.element(), nowUs)) {
      PendingRequest request = unsent.remove();
      undecided.add(request);
      if (request.key != null) {
        probeNodesInDoubt(request, nowUs);
      }
    }
  }

  /** Whether a node that would be chosen has a free connection. */
  private boolean hasRoom() {
    boolean anyTrusted = nodes.stream().anyMatch(node -> !node.inDoubt);
    return nodes.stream().anyMatch(node -> !(anyTrusted && node.inDoubt) && node.hasRoom());
  }

  private void probeNodesInDoubt(PendingRequest request, long nowUs) {
    for (int i = 0; i < nodes.size(); i++) {
      Node node = nodes.get(i);
      if (node.inDoubt && nowUs - node.lastProbeUs > PROBE_EVERY_US && canTake(i, request)) {
        node.lastProbeUs = nowUs;
        attemptAt(i, request, nowUs);
      }
    }
  }

  private boolean attempt(PendingRequest request, long nowUs) {
    boolean anyTrusted = false;
    for (int i = 0; i < nodes.size(); i++) {
      anyTrusted |= !nodes.get(i).inDoubt && !request.awaitedNodes.get(i);
    }
    for (int tried = 0; tried < nodes.size(); tried++) {
      turn = (turn + 1) % nodes.size();
      if (canTake(turn, request) && !(anyTrusted && nodes.get(turn).inDoubt)) {
        attemptAt(turn, request, nowUs);
        return true;
      }
    }
    return false;
  }

  private boolean canTake(int node, PendingRequest request) {
    return !request.awaitedNodes.get(node) && nodes.get(node).hasRoom();
  }

  private void attemptAt(int node, PendingRequest request, long nowUs) {
    request.awaitedNodes.set(node);
    request.lastSentUs = nowUs;
    request.retryAtUs = 0;
    sent.increment();
    nodes.get(node).dialled = true;
    nodes.get(node).connections.send(request, nowUs);
  }

  private void answered(PendingRequest request, Attempt attempt) {
    request.attempts.add(attempt);
    request.awaitedNodes.clear(attempt.node());
    Node node = nodes.get(attempt.node());
    boolean failed = attempt.outcomeUnknown() || attempt.status() == 503;
    node.inDoubt = failed;
    node.away = pacesDials && attempt.status() == Attempt.NO_ANSWER;
    if (attempt.status() == 200 && request.key != null) {
      node.lastSavedUs = attempt.answeredUs();
    }
    if (request.decided) {
      recordIfComplete(request);
    } else if (!failed && !attempt.turnedAway()) {
      decide(request, attempt);
    } else if (takesRefusals && !request.needed && request.surelyRefused()) {
      decide(request, null);
    } else if (attempt.answeredUs() < request.giveUpUs) {
      scheduleRetry(request, attempt);
    } else if (request.awaitedNodes.isEmpty()) {
      decide(request, null);
    }
    sendUnsent();
  }

  /** Each node gets one try without delay, unless the cluster is overloaded; then delays grow. */
  private void scheduleRetry(PendingRequest request, Attempt attempt) {
    int tries = request.attempts.size();
    long delayUs =
        attempt.status() == 429
            ? Math.min(1_000_000, 100_000L * tries)
            : Math.min(500_000, 20_000L * (tries / nodes.size()));
    request.retryAtUs = attempt.answeredUs() + delayUs;
    if (delayUs == 0 && request.awaitedNodes.isEmpty()) {
      attempt(request, attempt.answeredUs());
    }
  }

  private void decide(PendingRequest request, @Nullable Attempt outcome) {
    request.decided = true;
    undecided.remove(request);
    recordIfComplete(request);
    request.onOutcome.accept(outcome);
  }

  private void recordIfComplete(PendingRequest request) {
    if (request.awaitedNodes.isEmpty()) {
      record.accept(request.exchange());
    }
  }

  private void sweep() {
    long nowUs = WallClock.micros();
    again.clear();
    nodes.forEach(node -> node.dialled = false);
    for (PendingRequest request : List.copyOf(undecided)) {
      if (nowUs >= request.giveUpUs) {
        if (request.awaitedNodes.isEmpty()) {
          decide(request, null);
        }
      } else if (due(request, nowUs) && !attempt(request, nowUs)) {
        again.add(request);
      }
    }
    sendUnsent();
  }

  private boolean due(PendingRequest request, long nowUs) {
    return request.retryAtUs != 0 ? nowUs >= request.retryAtUs : overdue(request, nowUs);
  }

  /** Whether to stop relying on the nodes that have the request. Silent ones fall into doubt. */
  private boolean overdue(PendingRequest request, long nowUs) {
    long waitedUs = nowUs - request.lastSentUs;
    if (waitedUs < SILENCE_US) {
      return false;
    }
    boolean allSilent = true;
    for (int i = 0; i < nodes.size(); i++) {
      if (request.awaitedNodes.get(i)) {
        boolean silent = nowUs - nodes.get(i).lastSavedUs >= SILENCE_US;
        nodes.get(i).inDoubt |= silent;
        allSilent &= silent;
      }
    }
    return allSilent || waitedUs >= SLOW_ANSWER_US;
  }
}
