package dev.tern.consensus.gate;

import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.Receipts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Up to five machines that run {@link ModelMember}s, for a story or an {@link Adversary}. */
final class GateWorld implements AutoCloseable {
  /** A safeguard to leave out, to show that the simulation notices. */
  enum Weakness {
    NONE,
    NO_GATE,
    KEEPS_OLD_TERM,
    ONE_ROUND,
    REPORTS_ONLY_DISK,
    COUNTS_VOTES_AT_ONCE,
    NO_RECEIPTS,
    HEARS_ONCE,
    HOLDS_ONLY_VOTES
  }

  /** A promise was broken. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  static final List<String> MACHINES = List.of("a", "b", "c", "d", "e");
  private static final boolean REPLAY = System.getProperty("tern.seed") != null;

  final Weakness weakness;
  final boolean mayLose;
  final boolean fenced;
  final SplittableRandom random;
  final Wires wires;
  final History history;
  final Map<String, ModelMember> running = new TreeMap<>();
  final Map<String, Disk> disks = new HashMap<>();

  /** Processes that were taken for dead and replaced, each with a disk of its own. */
  private final Map<String, ModelMember> zombies = new HashMap<>();

  /** The names that lead to their zombies just now. */
  final Set<String> haunted = new HashSet<>();

  /** Every life so far, in order. */
  final List<Long> drawn = new ArrayList<>();

  private final Function<String, Disk> newDisk;

  /** The machines that have ever been in the cluster file. */
  List<String> names = List.of();

  /** The cluster file, which a process reads when it starts. */
  private List<String> listed = List.of();

  private final Map<String, String> told = new HashMap<>();
  private long lastValue;
  private long clockSeconds = 1000;

  /** Null in a world without one. It gets each receipt at once. */
  Receipts witness;

  boolean resuming;
  boolean wrongClocks;
  int failedWrites;
  int wordsNeeded;

  /**
   * A world without {@link MemberLives}, in which even a dead process's late messages are taken.
   */
  GateWorld(
      long seed, int founders, Weakness weakness, boolean mayLose, Function<String, Disk> newDisk) {
    this(seed, founders, weakness, mayLose, false, newDisk);
  }

  /**
   * Starts the founders.
   *
   * @param mayLose whether most disks may be lost, and an operator may force a recovery
   * @param fenced whether members keep {@link MemberLives}
   */
  GateWorld(
      long seed,
      int founders,
      Weakness weakness,
      boolean mayLose,
      boolean fenced,
      Function<String, Disk> newDisk) {
    this.fenced = fenced;
    this.newDisk = newDisk;
    this.weakness = weakness;
    this.mayLose = mayLose;
    random = new SplittableRandom(seed);
    wires = new Wires(random);
    history = new History(mayLose);
    MACHINES.forEach(name -> disks.put(name, newDisk.apply(name)));
    list(MACHINES.subList(0, founders));
    names.forEach(this::start);
  }

  void list(List<String> members) {
    listed = members;
    names = Stream.concat(names.stream(), members.stream()).distinct().sorted().toList();
  }

  List<String> listed() {
    return listed;
  }

  ModelMember member(String name) {
    return running.get(name);
  }

  List<String> peersOf(String name) {
    return names.stream().filter(other -> !other.equals(name)).toList();
  }

  long nextValue() {
    return ++lastValue;
  }

  void start(String name) {
    if (!running.containsKey(name)) {
      boolean found = history.newest().isEmpty();
      guard(
          name,
          () -> running.put(name, new ModelMember(this, name, disks.get(name), listed, found)));
    }
  }

  /** Once most disks can be lost, terms can repeat, and only closed links keep them apart. */
  void stop(String name) {
    running.remove(name);
    disks.get(name).close();
    tell(name);
    if (mayLose) {
      wires.dropFrom(name);
    }
  }

  void reboot(String name, boolean wiped) {
    stop(name);
    disks.get(name).loseNote();
    if (wiped) {
      disks.get(name).wipe();
    }
    start(name);
  }

  /** Another process starts under the name, with an empty disk, while this one only hangs. */
  void replace(String name) {
    disks.get(name).failAfter(-1);
    zombies.put(name, running.remove(name));
    disks.put(name, newDisk.apply(name));
    start(name);
  }

  /** Returns what has the machine resume as it is now, with its gate open and its role. */
  Runnable image(String name) {
    Runnable putBack = disks.get(name).copy();
    boolean led = member(name).leader;
    return () -> {
      history.rolledBack();
      stop(name);
      putBack.run();
      resuming = true;
      start(name);
      resuming = false;
      member(name).leader = led;
    };
  }

  void askWitness(ModelMember asker, Consumer<List<Receipt>> shown) {
    wires.send(
        asker.name,
        "witness",
        () -> {
          List<Receipt> kept = List.copyOf(witness.all());
          wires.send(
              "witness",
              asker.name,
              () -> {
                if (asker == member(asker.name)) {
                  shown.accept(kept);
                }
              });
        });
  }

  /** The member holds committed entries that its leader lacks. It stops, and is started empty. */
  void forked(String name) {
    if (!mayLose && !history.wentBack()) {
      throw new Violation("a committed entry was replaced at " + name);
    }
    stop(name);
    disks.get(name).wipe();
    disks.get(name).loseNote();
  }

  void act(String name, Consumer<ModelMember> action) {
    ModelMember member = running.get(name);
    if (haunted.contains(name)) {
      member = zombies.getOrDefault(name, member);
    }
    act(name, member, action);
  }

  private void act(String name, ModelMember member, Consumer<ModelMember> action) {
    if (member != null && !member.superseded()) {
      guard(name, () -> action.accept(member));
    }
  }

  private void guard(String name, Runnable action) {
    try {
      action.run();
    } catch (Disk.Failure e) {
      failedWrites++;
      stop(name);
    }
    tell(name);
  }

  /** When one seed is replayed, prints each change of a member. */
  private void tell(String name) {
    if (REPLAY) {
      String now = name + " " + (running.containsKey(name) ? member(name) : "is down");
      if (!now.equals(told.put(name, now))) {
        System.out.println(now);
      }
    }
  }

  /** Each reading may be far ahead of the last, or if the clocks are wrong, far behind it. */
  long nowSeconds() {
    clockSeconds = (wrongClocks ? 0 : clockSeconds) + random.nextLong(100, 1_000_000);
    return clockSeconds;
  }

  void trust(String name) {
    act(name, member -> member.gate.trust());
  }

  /** A request reaches whichever process has the name; a reply, only the process that asked. */
  <T> void call(
      ModelMember from,
      String to,
      Function<ModelMember, T> handler,
      BiConsumer<ModelMember, T> replied) {
    Map<String, Long> asking = from.told();
    Consumer<ModelMember> answer =
        target -> {
          boolean heard = target.hears(from.name, asking);
          T reply = heard ? handler.apply(target) : null;
          Map<String, Long> answering = target.told();
          Consumer<ModelMember> take =
              asker -> {
                if (asker == from
                    && from.hears(to, answering)
                    && heard
                    && Objects.equals(asking.get(from.name), from.told().get(from.name))) {
                  replied.accept(target, reply);
                }
              };
          wires.send(to, from.name, () -> act(from.name, take));
        };
    wires.send(from.name, to, () -> act(to, answer));
  }

  /** For a story: delivers all that is on its way over each link, such as "ab", in turn. */
  void pass(String... links) {
    Stream.of(links).forEach(wires::pass);
  }

  /** For a story: the member asks each of these peers, and is answered. */
  void ask(String name, String... peers) {
    for (String peer : peers) {
      act(name, member -> member.ask(peer));
      pass(name + peer, peer + name);
    }
  }

  /** All that run do what is due, and every message arrives. This one stands, if nobody leads. */
  void work(String candidate) {
    if (running.values().stream().noneMatch(member -> member.leader)) {
      act(candidate, ModelMember::preVote);
    }
    for (String name : names) {
      peersOf(name).forEach(peer -> act(name, member -> member.ask(peer)));
      if (witness != null) {
        act(name, ModelMember::hearWitness);
      }
      act(name, ModelMember::propose);
      act(name, ModelMember::sync);
    }
    wires.deliverAll();
  }

  /**
   * Once the faults stop, a new entry is committed and every member's gate opens. The operator does
   * only what a member asks for.
   */
  void heal() {
    disks.values().forEach(disk -> disk.failAfter(-1));
    wires.lossPercent = 0;
    zombies.clear();
    long before = lastValue;
    for (int round = 0; round < 100; round++) {
      names.stream()
          .filter(name -> running.containsKey(name) && member(name).superseded())
          .forEach(this::stop);
      names.forEach(this::start);
      work(names.get(round % names.size()));
      List<Entry> saved = history.newest();
      if (!saved.isEmpty() && saved.getLast().value() > before) {
        if (saved.getLast().voters().all().allMatch(this::open)) {
          return;
        }
      } else if (round % 10 == 9) {
        running.values().forEach(ModelMember::checkQuorum);
      }
      if (round % 40 == 39) {
        if (mayLose && running.values().stream().allMatch(member -> member.log().size() <= 1)) {
          return;
        }
        List<String> asking =
            names.stream().filter(name -> waitingFor(name).contains("trust")).toList();
        // A founder that never got the log counts as empty, so one lost disk can make a majority.
        boolean mostForgot =
            running.values().stream().filter(it -> it.report().forgetful()).count()
                > running.size() / 2;
        wordsNeeded += mostForgot ? 0 : asking.size();
        asking.forEach(this::trust);
      }
    }
    throw new Violation("no progress after the faults stopped: " + running);
  }

  private String waitingFor(String name) {
    return running.containsKey(name) ? String.valueOf(member(name).gate.waitingFor()) : "";
  }

  boolean open(String name) {
    return running.containsKey(name) && member(name).gate.state() == RestartGate.State.OPEN;
  }

  @Override
  public void close() {
    for (Disk disk : disks.values()) {
      disk.close();
      disk.wipe();
      disk.loseNote();
    }
  }
}
