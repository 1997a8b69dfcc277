package dev.tern.consensus.gate;

import dev.tern.consensus.gate.ModelMember.Disk;
import dev.tern.consensus.gate.ModelMember.Entry;
import dev.tern.consensus.gate.ModelMember.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Three or five {@link ModelMember}s under a seeded adversary, which has no clock: any message may
 * be lost, repeated or held for any time. Any member may crash or reboot, and a minority at a time
 * may be without its true disk.
 */
final class GateWorld {
  /** A safeguard to leave out, to show that the simulation notices. */
  enum Weakness {
    NONE,
    NO_GATE,
    KEEPS_OLD_TERM,
    ONE_ROUND,
    REPORTS_ONLY_DISK,
    COUNTS_VOTES_AT_ONCE
  }

  /** A promise was broken. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  private record Message(String from, String to, Runnable arrive) {}

  private static final int STEPS = 6000;

  final Weakness weakness;
  final List<String> names;
  private final SplittableRandom random;
  private final Map<String, Machine> machines = new TreeMap<>();
  private final Map<String, ModelMember> running = new TreeMap<>();
  private final Map<String, List<Disk>> copies = new HashMap<>();
  private final Set<String> forgetful = new HashSet<>();
  private final Set<String> paused = new HashSet<>();
  private final Set<String> cutLinks = new HashSet<>();
  private final List<Message> inFlight = new ArrayList<>();
  private final List<Message> held = new ArrayList<>();
  private final Map<Long, String> leaders = new HashMap<>();
  private final TreeMap<Long, List<Entry>> committedByTerm = new TreeMap<>();
  private List<Entry> committed = List.of();
  private long lastValue;
  private int lossPercent;
  int disksLost;

  GateWorld(long seed, int members, Weakness weakness) {
    this.weakness = weakness;
    random = new SplittableRandom(seed);
    names = List.of("a", "b", "c", "d", "e").subList(0, members);
    for (String name : names) {
      machines.put(name, new Machine());
      copies.put(name, new ArrayList<>(List.of(Disk.EMPTY)));
      start(name);
    }
  }

  void run() {
    // Each seed has its own mix, since even weights seldom build up the rare orders.
    List<Runnable> actions = new ArrayList<>();
    weigh(actions, 300, 300, this::deliver);
    weigh(actions, 100, 400, () -> act(member -> member.ask(any(peersOf(member.name)))));
    weigh(actions, 5, 40, () -> act(member -> member.replicate(any(peersOf(member.name)))));
    weigh(actions, 5, 60, () -> act(ModelMember::propose));
    weigh(actions, 2, 60, () -> act(ModelMember::sync));
    weigh(actions, 2, 12, () -> act(ModelMember::campaign));
    weigh(actions, 1, 12, () -> loseDisk(any(names)));
    weigh(actions, 0, 4, () -> crash(any(names)));
    weigh(actions, 20, 60, () -> start(any(names)));
    weigh(actions, 0, 3, () -> toggle(paused, any(names)));
    weigh(actions, 0, 20, () -> toggle(cutLinks, any(names) + any(names)));
    weigh(actions, 2, 2, this::copyDisk);
    weigh(actions, 0, 100, () -> move(inFlight, held));
    weigh(actions, 1, 20, () -> move(held, inFlight));
    lossPercent = random.nextInt(10);
    for (int step = 0; step < STEPS; step++) {
      any(actions).run();
    }
    heal();
  }

  private void move(List<Message> from, List<Message> to) {
    if (!from.isEmpty()) {
      to.add(from.remove(random.nextInt(from.size())));
    }
    if (held.size() > 16) {
      inFlight.add(held.removeFirst());
    }
  }

  /**
   * For a scripted story: delivers all that is on its way over each link, such as "ab", in turn.
   */
  void pass(String... links) {
    for (String link : links) {
      List<Message> due = inFlight.stream().filter(m -> link.equals(m.from + m.to)).toList();
      inFlight.removeAll(due);
      due.forEach(message -> message.arrive.run());
    }
  }

  /** For a scripted story: the member asks each of these peers, and is answered. */
  void ask(String name, String... peers) {
    for (String peer : peers) {
      member(name).ask(peer);
      pass(name + peer, peer + name);
    }
  }

  void reboot(String name, boolean wiped) {
    running.remove(name);
    machines.get(name).note = null;
    machines.get(name).disk = wiped ? Disk.EMPTY : machines.get(name).disk;
    start(name);
  }

  ModelMember member(String name) {
    return running.get(name);
  }

  private void weigh(List<Runnable> actions, int least, int most, Runnable action) {
    for (int left = random.nextInt(least, most + 1); left > 0; left--) {
      actions.add(action);
    }
  }

  /** Once the faults stop, every gate opens and a new entry is committed. */
  void heal() {
    lossPercent = 0;
    paused.clear();
    cutLinks.clear();
    names.forEach(this::start);
    long before = lastValue;
    for (int round = 0; round < 100; round++) {
      for (ModelMember member : running.values()) {
        peersOf(member.name).forEach(member::ask);
        member.propose();
        member.sync();
      }
      while (!inFlight.isEmpty()) {
        deliver();
      }
      if (running.values().stream().allMatch(member -> member.gate.state() == Gate.State.OPEN)
          && !committed.isEmpty()
          && committed.getLast().value() > before) {
        return;
      }
      if (running.values().stream().noneMatch(member -> member.leader)) {
        running.get(names.get(round % names.size())).campaign();
      }
    }
    throw new Violation("no progress after the faults stopped");
  }

  private void start(String name) {
    running.computeIfAbsent(name, _ -> new ModelMember(this, name, machines.get(name)));
  }

  private void crash(String name) {
    recovered();
    running.remove(name);
    if (random.nextBoolean()) {
      machines.get(name).note = null;
    }
  }

  private void copyDisk() {
    String name = any(names);
    copies.get(name).add(machines.get(name).disk);
  }

  private void loseDisk(String name) {
    recovered();
    if (forgetful.contains(name) || forgetful.size() < names.size() / 2) {
      crash(name);
      forgetful.add(name);
      machines.get(name).disk = random.nextBoolean() ? Disk.EMPTY : any(copies.get(name));
      disksLost++;
      start(name);
    }
  }

  /** A member counts as whole again as soon as its own gate says so. */
  private void recovered() {
    forgetful.removeIf(
        name -> running.containsKey(name) && running.get(name).gate.state() == Gate.State.OPEN);
  }

  private void toggle(Set<String> faults, String which) {
    if (random.nextInt(3) == 0) {
      faults.add(which);
    } else {
      faults.remove(which);
    }
  }

  private void act(Consumer<ModelMember> action) {
    ModelMember member = running.get(any(names));
    if (member != null && !paused.contains(member.name)) {
      action.accept(member);
    }
  }

  /** A request reaches whichever process has the name; a reply, only the process that asked. */
  <T> void call(
      ModelMember from,
      String to,
      Function<ModelMember, T> handler,
      BiConsumer<ModelMember, T> replied) {
    Runnable request =
        () -> {
          ModelMember target = running.get(to);
          if (target != null) {
            T reply = handler.apply(target);
            Runnable response =
                () -> {
                  if (running.get(from.name) == from) {
                    replied.accept(target, reply);
                  }
                };
            inFlight.add(new Message(to, from.name, response));
          }
        };
    inFlight.add(new Message(from.name, to, request));
  }

  private void deliver() {
    if (inFlight.isEmpty()) {
      return;
    }
    int at = random.nextInt(inFlight.size());
    Message message = inFlight.get(at);
    boolean blocked = paused.contains(message.to) || cutLinks.contains(message.from + message.to);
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

  void elected(ModelMember leader, List<Entry> log) {
    String earlier = leaders.put(leader.term(), leader.name);
    if (earlier != null) {
      throw new Violation(earlier + " and " + leader.name + " both led term " + leader.term());
    }
    for (List<Entry> saved : committedByTerm.headMap(leader.term()).values()) {
      if (!startsWith(log, saved)) {
        throw new Violation(leader.name + " was elected without a committed entry");
      }
    }
  }

  void committed(long term, List<Entry> log) {
    committedByTerm.put(term, log);
    if (startsWith(log, committed)) {
      committed = log;
    } else if (!startsWith(committed, log)) {
      throw new Violation("a committed entry was replaced in term " + term);
    }
  }

  private static boolean startsWith(List<Entry> log, List<Entry> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  int entriesCommitted() {
    return committed.size();
  }

  long nextValue() {
    return ++lastValue;
  }

  boolean majority(long count) {
    return count > names.size() / 2;
  }

  List<String> peersOf(String name) {
    return names.stream().filter(other -> !other.equals(name)).toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
