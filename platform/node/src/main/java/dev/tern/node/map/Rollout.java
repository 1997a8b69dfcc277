package dev.tern.node.map;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which release's rules each switch is to have, while two tiers run side by side. Like the map it
 * is advice. A tier serves whatever switch holds its rules, and this only says which it may take
 * from the other, so a node that acts on an old one breaks no promise.
 *
 * <pre>
 * FORWARD -> FORWARD         the next wave
 * FORWARD -> DONE            the last wave was sound
 * FORWARD, DONE -> BACK      a wave was unsound, or an operator said so
 * FORWARD -> HALTED          the same, if the old tier takes no switch back
 * BACK, HALTED -> FORWARD    an operator said so
 * </pre>
 *
 * @param began the log's last group at its start, or more if an earlier one had that
 * @param step rises by one with each change
 * @param from the rules version that the switches had
 * @param to the rules version that they are to get
 * @param moved the keys of the switches of all waves so far
 * @param reason why it has halted or gone back, or empty
 */
public record Rollout(
    long began,
    int step,
    int from,
    int to,
    Phase phase,
    Set<Integer> moved,
    Wave wave,
    String reason) {
  /** Chassis controllers follow a rollout from this rules version on. 0.7.0 has the one before. */
  public static final int FIRST_RULES = 8;

  /** Stored by name. Of two that are made from the same step, the later one here wins. */
  public enum Phase {
    FORWARD,
    DONE,
    HALTED,
    BACK;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The switches that moved last, and how they stood before.
   *
   * @param number from 1; or 0 before the first
   * @param troubled those whose trouble is not the new rules' doing
   * @param serving those that had ports up
   * @param hurried an operator does not want to wait for it to settle
   */
  public record Wave(
      int number,
      Set<Integer> switches,
      Set<Integer> troubled,
      Set<Integer> serving,
      boolean hurried) {
    public static final Wave NONE = new Wave(0, Set.of(), Set.of(), Set.of(), false);

    public Wave {
      switches = Set.copyOf(switches);
      troubled = Set.copyOf(troubled);
      serving = Set.copyOf(serving);
    }
  }

  /**
   * Its place in the order of all rollouts.
   *
   * @param choice tells apart the waves that two members have planned from the same step
   */
  public record Age(long began, int step, Phase phase, int choice) {
    private static final Comparator<Age> ORDER =
        Comparator.comparingLong(Age::began)
            .thenComparingInt(Age::step)
            .thenComparing(Age::phase)
            .thenComparingInt(Age::choice);

    public boolean after(Age other) {
      return ORDER.compare(this, other) > 0;
    }

    public void write(ByteBuf out) {
      Wire.writeString(out.writeLong(began).writeInt(step), phase.name());
      out.writeInt(choice);
    }

    public static Age read(ByteBuf in) {
      return new Age(in.readLong(), in.readInt(), Phase.valueOf(Wire.readString(in)), in.readInt());
    }
  }

  public Rollout {
    moved = Set.copyOf(moved);
  }

  /** One that has moved no switch yet. Between equal rules it is done at once. */
  public static Rollout begin(@Nullable Rollout last, long group, int from, int to) {
    long began = Math.max(group, last == null ? 0 : last.began + 1);
    Phase phase = from == to ? Phase.DONE : Phase.FORWARD;
    return new Rollout(began, 0, from, to, phase, Set.of(), Wave.NONE, "");
  }

  /** The rules version that the switch is to have. */
  public int rulesFor(int switchKey) {
    return phase == Phase.DONE || moved.contains(switchKey) ? to : from;
  }

  /** The rules versions that some switch is to have, the older first. */
  public List<Integer> rulesInUse() {
    if (phase == Phase.DONE) {
      return List.of(to);
    }
    boolean noneMoved = phase == Phase.BACK || (phase == Phase.FORWARD && wave.number == 0);
    return noneMoved ? List.of(from) : List.of(from, to);
  }

  /** Whether the old tier takes switches back. */
  public boolean reversible() {
    return from >= FIRST_RULES;
  }

  /** Whether some switches are to have one release's rules, and some the other's. */
  public boolean open() {
    return phase == Phase.FORWARD || phase == Phase.HALTED;
  }

  public boolean newerThan(@Nullable Rollout other) {
    return other == null || (!equals(other) && age().after(other.age()));
  }

  public Age age() {
    var choice = List.of(moved, wave.switches, wave.troubled, wave.serving, wave.hurried, reason);
    return new Age(began, step, phase, choice.hashCode());
  }

  /** Goes on to a wave, after these switches. */
  public Rollout with(Set<Integer> earlier, Wave next) {
    var all = new HashSet<>(earlier);
    all.addAll(next.switches);
    return new Rollout(began, step + 1, from, to, Phase.FORWARD, all, next, "");
  }

  public Rollout hurried() {
    return with(moved, new Wave(wave.number, wave.switches, wave.troubled, wave.serving, true));
  }

  /** The same, a step later. So it outranks whatever else was made from the step before it. */
  public Rollout again() {
    return new Rollout(began, step + 1, from, to, phase, moved, wave, reason);
  }

  public Rollout done() {
    return new Rollout(began, step + 1, from, to, Phase.DONE, Set.of(), emptiedWave(), "");
  }

  /** Whether it has gone back, or halted. */
  public boolean stopped() {
    return phase == Phase.BACK || phase == Phase.HALTED;
  }

  /** Goes back, or halts if it cannot. */
  public Rollout stop(String why) {
    return reversible()
        ? new Rollout(began, step + 1, from, to, Phase.BACK, Set.of(), emptiedWave(), why)
        : new Rollout(began, step + 1, from, to, Phase.HALTED, moved, wave, why);
  }

  private Wave emptiedWave() {
    return new Wave(wave.number, Set.of(), Set.of(), Set.of(), false);
  }

  public void write(ByteBuf out) {
    out.writeLong(began).writeInt(step).writeInt(from).writeInt(to);
    Wire.writeString(out, phase.name());
    writeKeys(out, moved);
    out.writeInt(wave.number);
    List.of(wave.switches, wave.troubled, wave.serving).forEach(keys -> writeKeys(out, keys));
    Wire.writeString(out.writeBoolean(wave.hurried), reason);
  }

  public static Rollout read(ByteBuf in) {
    return new Rollout(
        in.readLong(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        Phase.valueOf(Wire.readString(in)),
        readKeys(in),
        new Wave(in.readInt(), readKeys(in), readKeys(in), readKeys(in), in.readBoolean()),
        Wire.readString(in));
  }

  private static void writeKeys(ByteBuf out, Set<Integer> keys) {
    Wire.<Integer>writeList(out, new TreeSet<>(keys), Wire::writeVarLong);
  }

  private static Set<Integer> readKeys(ByteBuf in) {
    return Set.copyOf(Wire.readList(in, Wire::readVarInt));
  }
}
