package dev.tern.consensus.gate;

import dev.tern.node.receipt.Receipts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Plays a {@link GateWorld} from its seed. Any member may crash or reboot. Unless the world may
 * lose entries, only a minority at a time is without its true disk.
 */
final class Adversary {
  private static final int STEPS = 6000;

  private final GateWorld world;
  private final SplittableRandom random;
  private final List<Runnable> actions = new ArrayList<>();
  private final Map<String, List<Runnable>> copies = new HashMap<>();
  private final Set<String> forgetful = new HashSet<>();

  /** Every list of members since the last that is known to be committed. */
  private final Set<List<String>> electorates = new HashSet<>();

  int disksLost;
  int changes;
  int replaced;

  /** Each seed has its own mix, since even weights seldom build up the rare orders. */
  Adversary(GateWorld world) {
    this.world = world;
    random = world.random;
    electorates.add(world.listed());
    weigh(300, 300, world.wires::deliverOne);
    weigh(100, 400, () -> act(member -> member.ask(anyPeer(member))));
    weigh(5, 40, () -> act(member -> member.replicate(anyPeer(member))));
    weigh(5, 60, () -> act(ModelMember::propose));
    weigh(2, 60, () -> act(ModelMember::sync));
    weigh(2, 12, () -> act(ModelMember::campaign));
    weigh(1, world.mayLose ? 3 : 12, () -> loseDisk(anyName(), false));
    weigh(0, 4, () -> crash(anyName()));
    weigh(20, 60, () -> world.start(anyName()));
    weigh(0, 3, () -> toggle(world.wires.paused, anyName()));
    weigh(0, 20, () -> toggle(world.wires.cut, anyName() + anyName()));
    weigh(2, 2, this::copyDisk);
    weigh(0, 100, world.wires::hold);
    weigh(1, 20, world.wires::release);
    world.wires.lossPercent = random.nextInt(10);
  }

  /** Adds changes of members, snapshots, damage, failing writes and losses of power. */
  Adversary withEverything() {
    weigh(200, 900, world.wires::deliverOne);
    weigh(1, 8, this::lull);
    weigh(0, 30, () -> act(this::changeMembers));
    weigh(0, 10, () -> act(ModelMember::preVote));
    weigh(0, 10, () -> act(ModelMember::snapshot));
    weigh(0, 40, () -> act(it -> it.replicate(anyPeer(it), random.nextInt(it.log().size() + 1))));
    weigh(0, 3, () -> loseDisk(anyName(), true));
    weigh(0, 4, () -> world.disks.get(anyName()).failAfter(random.nextInt(24)));
    weigh(0, 1, this::losePower);
    if (world.mayLose) {
      weigh(0, 1, () -> world.trust(anyName()));
    }
    return this;
  }

  /** Adds members that are replaced while they only hang, and wake at any time. */
  Adversary withZombies() {
    weigh(2, 12, () -> replace(anyName()));
    weigh(5, 60, () -> toggle(world.haunted, anyName()));
    return this;
  }

  /** Adds folders that have no life of their own, as if an older release had filled them. */
  Adversary withUpgrades() {
    weigh(2, 12, () -> upgrade(anyName()));
    return this;
  }

  /** Adds a witness, which members ask at any time. */
  Adversary withWitness() {
    world.witness = new Receipts();
    weigh(10, 60, () -> act(ModelMember::hearWitness));
    return this;
  }

  /** Adds machines that resume from an image, any number of them. */
  Adversary withRollbacks() {
    List<Runnable> images = new ArrayList<>();
    weigh(1, 4, this::lull);
    weigh(
        1,
        4,
        () -> {
          String name = anyName();
          if (world.open(name)) {
            images.add(world.image(name));
          }
        });
    weigh(
        1,
        2,
        () -> {
          if (!images.isEmpty()) {
            any(images).run();
          }
        });
    return withWitness();
  }

  private void upgrade(String name) {
    if (world.open(name) && !world.member(name).superseded()) {
      recovered();
      var lives = new HashMap<>(world.member(name).lives.known());
      lives.remove(name);
      world.disks.get(name).failAfter(-1);
      world.disks.get(name).saveLives(lives);
      world.stop(name);
      world.start(name);
    }
  }

  void play() {
    for (int step = 0; step < STEPS; step++) {
      any(actions).run();
    }
    // Else it may take an operator.
    if (!world.history.wentBack()) {
      world.heal();
    }
  }

  private void weigh(int least, int most, Runnable action) {
    for (int left = random.nextInt(least, most + 1); left > 0; left--) {
      actions.add(action);
    }
  }

  private void act(Consumer<ModelMember> action) {
    String name = anyName();
    if (!world.wires.paused.contains(name)) {
      world.act(name, action);
    }
  }

  /** Lets those that run get on for a moment, or little would be there to lose. */
  private void lull() {
    String absent = any(GateWorld.MACHINES);
    if (random.nextBoolean()) {
      crash(absent);
    }
    for (int left = random.nextInt(1, 8); left > 0; left--) {
      world.work(anyName());
      if (random.nextInt(4) == 0) {
        List.copyOf(world.running.keySet()).forEach(name -> world.act(name, this::changeMembers));
      }
    }
  }

  /**
   * A new member is listed first. One that was removed is taken out of the file some time later.
   */
  private void changeMembers(ModelMember leader) {
    if (world.history.wentBack()
        || !leader.mayChange()
        || !leader.log().contains(world.history.newest().getLast())) {
      return;
    }
    List<String> now = leader.voters().current();
    var next = new TreeSet<>(now);
    String other = any(GateWorld.MACHINES);
    var _ = next.add(other) || next.remove(other);
    recovered();
    if (next.size() < 2 || !(world.mayLose || minority(List.copyOf(next), forgetful))) {
      return;
    }
    Stream<String> kept = random.nextBoolean() ? now.stream() : world.listed().stream();
    world.list(Stream.concat(kept, next.stream()).distinct().sorted().toList());
    electorates.clear();
    electorates.addAll(List.of(now, List.copyOf(next)));
    changes++;
    leader.change(List.copyOf(next));
  }

  private static boolean minority(List<String> members, Set<String> some) {
    return 2 * members.stream().filter(some::contains).count() < members.size();
  }

  private void crash(String name) {
    recovered();
    world.stop(name);
    if (random.nextBoolean()) {
      world.disks.get(name).loseNote();
    }
  }

  /** The machines boot again in any order, some with lost disks. */
  private void losePower() {
    recovered();
    for (String name : world.names) {
      world.stop(name);
      world.disks.get(name).loseNote();
    }
    for (int left = random.nextInt(4); left > 0; left--) {
      loseDisk(anyName(), random.nextBoolean());
    }
  }

  private void copyDisk() {
    String name = anyName();
    copies.computeIfAbsent(name, _ -> new ArrayList<>()).add(world.disks.get(name).copy());
  }

  private boolean mayForget(String name) {
    recovered();
    Set<String> after = new HashSet<>(forgetful);
    after.add(name);
    return world.mayLose || electorates.stream().allMatch(members -> minority(members, after));
  }

  private void replace(String name) {
    if (world.open(name) && mayForget(name)) {
      forgetful.add(name);
      copies.remove(name);
      replaced++;
      world.replace(name);
    }
  }

  private void loseDisk(String name, boolean damage) {
    if (!mayForget(name)) {
      return;
    }
    Disk disk = world.disks.get(name);
    boolean old = !damage && copies.containsKey(name) && random.nextBoolean();
    if (old && world.mayLose) {
      // Old copies of most disks cannot be noticed, but by a note.
      if (!world.open(name)) {
        return;
      }
      world.stop(name);
    } else {
      crash(name);
    }
    forgetful.add(name);
    disksLost++;
    if (old) {
      any(copies.get(name)).run();
    } else if (damage) {
      disk.damage(random);
    } else {
      disk.wipe();
    }
    if (world.mayLose) {
      // Nor can a note speak against a copy that holds more than the disk did.
      copies.remove(name);
    }
    disk.failAfter(damage && random.nextBoolean() ? random.nextInt(24) : -1);
    world.start(name);
  }

  /** A member counts as whole again as soon as its own gate says so. */
  private void recovered() {
    forgetful.removeIf(world::open);
  }

  private void toggle(Set<String> faults, String which) {
    if (random.nextInt(3) == 0) {
      faults.add(which);
    } else {
      faults.remove(which);
    }
  }

  private String anyName() {
    return any(world.names);
  }

  private String anyPeer(ModelMember member) {
    return any(world.peersOf(member.name));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
