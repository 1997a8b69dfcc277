package dev.tern.system.model;

import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Packet.Body;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * One thing that the model knows and draws. A feature is one file and one line of {@code Features}.
 * It implements whichever of the roles below it needs, and is made anew for each run.
 */
public interface Feature {
  String name();

  /** How often it is drawn, against the others in its role. */
  default int weight() {
    return 1;
  }

  /** The features that no one packet can combine with this one. All other pairs must be drawn. */
  default List<String> never() {
    return List.of();
  }

  /** The features that Tern refuses beside this one, and that its runs leave out. */
  default List<String> refuses() {
    return List.of();
  }

  /** What it must have told {@link World#note} by the end of a run. */
  default List<String> cases() {
    return List.of();
  }

  /** Creates what it needs, before the first round. */
  default void furnish(World world) {}

  /** Returns where a packet goes on, if that is this feature's business at the way's stage. */
  default Optional<List<Way>> lead(Way way) {
    return Optional.empty();
  }

  /** Whether a packet for an address of the link is switched as any other. */
  default boolean switchesNearby(World world, Plug plug, Packet packet) {
    return false;
  }

  /** Returns the answers to a frame that no packet accounts for, if it is this feature's. */
  default Optional<List<Frame>> overhear(World world, Frame frame) {
    return Optional.empty();
  }

  /** Takes in a change that has just been saved. */
  default void saved(World world) {}

  /** Mends what it needs after an upheaval, and waits until the agents have done their part. */
  default void settle(World world) {}

  /** Sends packets of its own before a round's conversations, while the switches cache nothing. */
  default void beforeRound(World world, Random random) {}

  default void afterRound(World world, Random random) {}

  /** A kind of way. It {@linkplain Way#tag tags} the ways that it leads. */
  interface Path extends Feature {
    /** Draws who calls whom by this path, with the guest at one end if that can be. */
    Optional<Opening> open(World world, Family family, Machine guest, Random random);
  }

  /** Draws first packets that need follow no path. */
  interface Mischief extends Feature {
    List<Opening> open(World world, Family family, Random random);
  }

  /** A way to lie on the switches. */
  interface Placement extends Feature {
    boolean holds(Way way);
  }

  interface Protocol extends Feature {
    /**
     * Draws a connection.
     *
     * @param clientPort is used by no other conversation
     */
    Dialogue begin(World world, Opening opening, int clientPort, Random random);
  }

  /** The state of one connection's two ends. */
  interface Dialogue {
    Body say(boolean reply, int bytes);

    /** What the rules must allow: for the true opener, or else for the other end as the opener. */
    Service service(boolean reversed);

    /** Returns whether it can go on, after a packet that surely arrived or else may not have. */
    default boolean after(boolean reply, Body body, boolean arrived) {
      return true;
    }

    /** Whether the switches can tell a packet on these ways from all other conversations'. */
    default boolean distinct(Packet packet, List<Way> ways) {
      return true;
    }

    /** Whether the server or else the client must speak now, as in a handshake. */
    default Optional<Boolean> owed() {
      return Optional.empty();
    }

    /** Whether nothing tells a reply from a first packet. */
    default boolean symmetric() {
      return false;
    }

    /** Whether trackers follow its sequence numbers. */
    default boolean sequenced() {
      return false;
    }
  }

  /** A kind of packet within a conversation. */
  interface Move extends Feature {
    Optional<Packet> make(Cue cue);
  }

  /**
   * What an end knows when it is to speak.
   *
   * @param plain a small packet that it could send
   * @param heard the last packet that it got
   * @param mtu of its own network
   * @param pathMtu the least that is measured on the way, or {@code mtu}
   */
  record Cue(
      Dialogue dialogue,
      boolean reply,
      boolean outside,
      Packet plain,
      Optional<Packet> heard,
      int mtu,
      int pathMtu,
      Random random) {
    /** The plain packet, grown to this length. */
    public Packet sized(int length) {
      int empty = plain.with(dialogue.say(reply, 0)).length();
      return plain.with(dialogue.say(reply, length - empty));
    }
  }

  /** Something that befalls the cluster while connections are open. */
  interface Upheaval extends Feature {
    /** Strikes at the guest or its switch, if it can, and has the stage play what follows. */
    void strike(World world, Machine guest, Stage stage);
  }

  interface Stage {
    /**
     * Says that the upheaval has touched the ports, outside addresses or switches of these names.
     */
    void lasts(String... touched);

    /** The same, and plays a round of packets. */
    void play(String... touched);

    /** Plays so many further upheavals, while this one lasts. */
    void meanwhile(int upheavals);
  }
}
