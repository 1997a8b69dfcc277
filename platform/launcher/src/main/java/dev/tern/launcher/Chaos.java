package dev.tern.launcher;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;

import dev.tern.node.Json;
import dev.tern.node.Pause;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Inflicts faults on a local cluster, and notes each step in its {@code chaos.jsonl}. */
public final class Chaos {
  /** One step, timed by the wall clock as switch logs are. */
  public record Event(long timeUs, String action, List<String> nodes) {}

  private final LocalCluster cluster;
  private final Severity severity;
  private final Consumer<String> progress;

  public Chaos(LocalCluster cluster, Consumer<String> progress) {
    this(cluster, Severity.USUAL, progress);
  }

  public Chaos(LocalCluster cluster, Severity severity, Consumer<String> progress) {
    this.severity = severity;
    this.cluster = cluster;
    this.progress = progress;
  }

  /** Inflicts a fault that stays until {@link #mend}. */
  public void inflict(Fault fault, List<Node> nodes) {
    if (fault.onLink()) {
      requireCuttable(fault, nodes);
    }
    if (fault == Fault.SLOW || fault == Fault.STUTTER) {
      throw new IllegalArgumentException(fault + " needs a time: give --for");
    }
    List<Node> running = Processes.running(nodes);
    note(fault.toString(), nodes);
    switch (fault) {
      case KILL -> Processes.kill(running);
      case WIPE -> {
        Processes.kill(running);
        nodes.stream().filter(Node::isController).forEach(n -> Folders.delete(Path.of(n.data())));
      }
      case PAUSE -> Processes.pause(running);
      case CUT -> islands(nodes).isolate(this::cut);
      case CUT_OUT -> islands(nodes).isolate(network()::drop);
      case CUT_IN -> islands(nodes).isolate((inside, outside) -> network().drop(outside, inside));
      case CUT_SWITCHES -> cut(Islands.hosts(nodes), network().switchAddresses());
      case DELAY -> nodes.forEach(node -> network().link(node).delay(severity.delay()));
      case LOSE -> nodes.forEach(node -> network().link(node).lose(severity.lossPercent()));
      case SLOW, STUTTER -> throw new AssertionError();
    }
  }

  /** Inflicts a fault for a time and then mends it, also at Ctrl-C. */
  public void inflict(Fault fault, List<Node> nodes, Duration time) {
    if (fault.onLink()) {
      requireCuttable(fault, nodes);
    }
    switch (fault) {
      case SLOW -> hold(() -> interrupt(fault, nodes, 90, 10, time), nodes, Duration.ZERO);
      case STUTTER -> hold(() -> interrupt(fault, nodes, 40, 40, time), nodes, Duration.ZERO);
      default -> hold(() -> inflict(fault, nodes), nodes, time);
    }
  }

  /** The same for any way of harming these nodes. */
  public void hold(Runnable harm, List<Node> nodes, Duration time) {
    try (var _ = new Cleanup(() -> mend(nodes))) {
      harm.run();
      Pause.sleep(time);
    }
  }

  /** Drops the packets between two sets of controllers, both ways, until {@link #mend}. */
  public void cutBetween(List<Node> side, List<Node> otherSide) {
    requireCuttable(Fault.CUT, side);
    requireCuttable(Fault.CUT, otherSide);
    note("cut from " + Words.nodes(otherSide), side);
    cut(Islands.hosts(side), Islands.hosts(otherSide));
  }

  /** Drops what the senders send to the receivers. A switch stands for all of its zone. */
  public void cutOneWay(List<Node> senders, List<Node> receivers) {
    requireCuttable(
        Fault.CUT,
        Stream.concat(senders.stream(), receivers.stream()).filter(Node::isController).toList());
    note("cut towards " + Words.nodes(receivers), senders);
    network().drop(Islands.hosts(senders), Islands.hosts(receivers));
  }

  /** Mends the nodes' links, wakes those that are paused, and starts those that are stopped. */
  public void mend(List<Node> nodes) {
    if (cluster.isDown()) {
      return;
    }
    note("mend", nodes);
    if (cluster.spec().partitionable()) {
      network().heal(Islands.hosts(islands(nodes).nodes()));
      nodes.stream().filter(Node::isController).forEach(node -> network().link(node).mend());
    }
    Processes.signal("CONT", nodes);
    cluster.start(nodes);
  }

  /** Keeps each node to one core, until it is started again. */
  public void squeeze(List<Node> nodes) {
    note("squeeze", nodes);
    Cores.squeeze(Processes.running(nodes));
  }

  /** Kills the nodes all at once, starts them, and waits until they are ready. */
  public void restart(List<Node> nodes) {
    inflict(Fault.KILL, nodes, Duration.ZERO);
    awaitReady(nodes);
  }

  /** Waits until the nodes are ready, and notes when. */
  public void awaitReady(List<Node> nodes) {
    cluster.awaitReady(nodes);
    note("ready", nodes);
  }

  /** Restarts the nodes in turn, as an upgrade does: each is ready before the next one stops. */
  public void roll(List<Node> nodes) {
    for (Node node : nodes) {
      cluster.awaitReady(Resize.withoutOldTiers(cluster));
      List<Node> one = List.of(node);
      note("stop", one);
      hold(() -> Processes.stop(one), one, Duration.ZERO);
      awaitReady(one);
    }
  }

  private void interrupt(Fault fault, List<Node> nodes, int stoppedMs, int awakeMs, Duration time) {
    List<Node> running = Processes.running(nodes);
    note(fault.toString(), nodes);
    for (long end = System.nanoTime() + time.toNanos(); System.nanoTime() - end < 0; ) {
      // The pid of a node that has ended meanwhile may be another process's.
      String pids =
          running.stream().filter(Processes::runs).map(n -> " " + n.pid()).collect(joining());
      // Each round ends awake, so nothing stays paused if this process dies.
      Shell.run(
          "kill -s STOP%1$s 2>&1 || :\nsleep %2$s\nkill -s CONT%1$s 2>&1 || :"
              .formatted(pids, stoppedMs / 1e3));
      Pause.sleep(Duration.ofMillis(awakeMs - 2)); // Starting the next shell takes the rest.
    }
  }

  private void cut(List<String> side, List<String> otherSide) {
    network().drop(side, otherSide);
    network().drop(otherSide, side);
  }

  private Islands islands(List<Node> nodes) {
    return Islands.of(cluster, nodes);
  }

  private void requireCuttable(Fault fault, List<Node> nodes) {
    if (!cluster.spec().partitionable()) {
      throw new IllegalArgumentException(
          "cuts, delay and loss need a cluster made by 'tern up --partitionable'");
    }
    boolean isolates = fault.cuts() && fault != Fault.CUT_SWITCHES;
    if (isolates
        ? islands(nodes).nodes().size() < nodes.size()
        : !nodes.stream().allMatch(Node::isController)) {
      throw new IllegalArgumentException(
          "only a controller's link can be cut, delayed or made lossy, and a whole zone cut off;"
              + " pause a switch instead");
    }
  }

  private Namespaces network() {
    return cluster.layout().namespaces();
  }

  void note(String action, List<Node> nodes) {
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    var event = new Event(now, action, nodes.stream().map(Node::name).toList());
    try {
      Files.writeString(journal(), Json.MAPPER.writeValueAsString(event) + "\n", CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    progress.accept(action + ": " + Words.nodes(nodes));
  }

  /** Every step so far, by any process. */
  public List<Event> events() {
    return Files.exists(journal())
        ? Json.MAPPER.readerFor(Event.class).<Event>readValues(journal()).readAll()
        : List.of();
  }

  private Path journal() {
    return cluster.dir().resolve("chaos.jsonl");
  }
}
