package dev.tern.consensus.gate;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A network without a clock: any message may be lost, repeated or held for any time. */
final class Wires {
  private record Message(String from, String to, Runnable arrive) {}

  /** Members that take no message. */
  final Set<String> paused = new HashSet<>();

  /** "ab" is the link from a to b. */
  final Set<String> cut = new HashSet<>();

  int lossPercent;

  private final RandomGenerator random;
  private final List<Message> inFlight = new ArrayList<>();
  private final List<Message> held = new ArrayList<>();

  Wires(RandomGenerator random) {
    this.random = random;
  }

  void send(String from, String to, Runnable arrive) {
    inFlight.add(new Message(from, to, arrive));
  }

  void hold() {
    move(inFlight, held);
  }

  void release() {
    move(held, inFlight);
  }

  private void move(List<Message> from, List<Message> to) {
    if (!from.isEmpty()) {
      to.add(from.remove(random.nextInt(from.size())));
    }
    if (held.size() > 16) {
      inFlight.add(held.removeFirst());
    }
  }

  void dropFrom(String sender) {
    inFlight.removeIf(message -> message.from.equals(sender));
    held.removeIf(message -> message.from.equals(sender));
  }

  /** Delivers all that is on its way over this link. */
  void pass(String link) {
    List<Message> due = inFlight.stream().filter(m -> link.equals(m.from + m.to)).toList();
    inFlight.removeAll(due);
    due.forEach(message -> message.arrive.run());
  }

  void deliverOne() {
    if (inFlight.isEmpty()) {
      return;
    }
    int at = random.nextInt(inFlight.size());
    Message message = inFlight.get(at);
    boolean blocked = paused.contains(message.to) || cut.contains(message.from + message.to);
    if (blocked && inFlight.size() < 12) {
      return;
    }
    boolean repeated = !blocked && random.nextInt(100) < lossPercent;
    if (!repeated) {
      inFlight.set(at, inFlight.getLast());
      inFlight.removeLast();
    }
    if (!blocked && random.nextInt(100) >= lossPercent) {
      message.arrive.run();
    }
  }

  /** Ends pauses and cuts, and delivers until nothing but what is held is on its way. */
  void deliverAll() {
    paused.clear();
    cut.clear();
    while (!inFlight.isEmpty()) {
      deliverOne();
    }
  }
}
