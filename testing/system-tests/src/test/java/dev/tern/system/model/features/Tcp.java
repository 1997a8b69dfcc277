package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Service;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** TCP with true sequence numbers. An end sends again what has not surely arrived. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
final class Tcp implements Feature.Protocol {
  private static final int SYN = 0x02;
  private static final int RST = 0x04;
  private static final int ACK = 0x10;
  private static final int HEADER = 20;
  private static final int CHECKSUM = 16;

  private static final List<String> ONLY_TCP = List.of("UDP", "ping", "portless");

  /**
   * A segment with no options.
   *
   * @param reused whether its ports have had an earlier connection
   */
  record Segment(
      int from, int to, int flags, int sequence, int acknowledged, int size, boolean reused)
      implements Body {
    @Override
    public boolean mayBeRenumbered() {
      return reused && starts();
    }

    @Override
    public Body renumberedAs(byte[] heard) {
      return withPort(true, ByteBuffer.wrap(heard).getChar());
    }

    @Override
    public Service end(boolean sender) {
      return new Service("tcp", sender ? from : to);
    }

    @Override
    public Body withPort(boolean sender, int port) {
      return new Segment(
          sender ? port : from, sender ? to : port, flags, sequence, acknowledged, size, reused);
    }

    @Override
    public int protocol() {
      return 6;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      var body = ByteBuffer.allocate(HEADER + size).putChar((char) from).putChar((char) to);
      body.putInt(sequence).putInt(acknowledged).putInt(0x5000_ffff | flags << 16).putInt(0);
      return carrier.family().sealed(carrier, body.put(Data.filler(size)).array(), CHECKSUM);
    }

    @Override
    public boolean opens() {
      return flags != (SYN | ACK);
    }

    @Override
    public boolean fragile() {
      return (flags & RST) != 0;
    }

    @Override
    public boolean starts() {
      return flags == SYN;
    }

    @Override
    public String toString() {
      String kind =
          (flags & RST) != 0 ? "reset" : flags == SYN ? "SYN" : flags == ACK ? "data" : "SYN-ACK";
      return "TCP %d > %d %s".formatted(from, to, kind);
    }
  }

  private static final class Session implements Dialogue {
    private final int[] ports;
    private final int[] next;

    /** How many segments of the handshake have arrived. */
    private int greetings;

    /** How much of each end's data may have reached some trackers, and not the other end. */
    private final int[] inFlight = new int[2];

    private boolean reopened;

    Session(int client, int server, Random random) {
      ports = new int[] {client, server};
      next = new int[] {random.nextInt(), random.nextInt()};
    }

    private Segment segment(boolean reply, int flags, int size) {
      int own = reply ? 1 : 0;
      return new Segment(
          ports[own],
          ports[1 - own],
          flags,
          next[own],
          flags == SYN ? 0 : next[1 - own],
          size,
          reopened);
    }

    @Override
    public Body say(boolean reply, int bytes) {
      return greetings < 2
          ? segment(reply, reply ? SYN | ACK : SYN, 0)
          : segment(reply, ACK, bytes);
    }

    @Override
    public boolean after(boolean reply, Body body, boolean arrived) {
      var segment = (Segment) body;
      boolean established = owed().isEmpty();
      int own = reply ? 1 : 0;
      inFlight[own] =
          arrived
              ? Math.max(0, inFlight[own] - segment.size)
              : Math.max(inFlight[own], segment.size);
      if (!arrived || (established && segment.starts())) {
        return established && segment.flags == ACK;
      }
      next[own] += (segment.flags & SYN) != 0 ? 1 : segment.size;
      greetings++;
      if ((segment.flags & RST) != 0) {
        greetings = 0;
        reopened = true;
        Arrays.setAll(next, end -> next[end] + (1 << 29));
      }
      return true;
    }

    @Override
    public Optional<Boolean> owed() {
      return Optional.of(greetings == 1).filter(_ -> greetings < 3);
    }

    @Override
    public Service service(boolean reversed) {
      return new Service("tcp", ports[reversed ? 0 : 1]);
    }

    @Override
    public boolean sequenced() {
      return true;
    }
  }

  /** Either end resets the connection, and the client opens it again between the same ports. */
  static final class Reset implements Move {
    @Override
    public String name() {
      return "reset";
    }

    @Override
    public List<String> never() {
      return ONLY_TCP;
    }

    @Override
    public Optional<Packet> make(Cue cue) {
      return cue.dialogue() instanceof Session session
              && session.owed().isEmpty()
              && session.inFlight[cue.reply() ? 1 : 0] == 0
          ? Optional.of(cue.plain().with(session.segment(cue.reply(), RST | ACK, 0)))
          : Optional.empty();
    }
  }

  /**
   * A SYN between ports that have had a connection: after a reset, or from a client that crashed.
   */
  static final class ReusedPorts implements Move {
    @Override
    public String name() {
      return "reused ports";
    }

    @Override
    public List<String> never() {
      return ONLY_TCP;
    }

    @Override
    public Optional<Packet> make(Cue cue) {
      if (cue.reply() || !(cue.dialogue() instanceof Session session)) {
        return Optional.empty();
      }
      if (session.owed().isPresent()) {
        return Optional.of(cue.plain()).filter(_ -> session.reopened);
      }
      var syn =
          new Segment(
              session.ports[0], session.ports[1], SYN, session.next[0] + (1 << 30), 0, 0, true);
      return Optional.of(cue.plain().with(syn));
    }
  }

  @Override
  public String name() {
    return "TCP";
  }

  @Override
  public int weight() {
    return 4;
  }

  @Override
  public Dialogue begin(World world, Opening opening, int clientPort, Random random) {
    return new Session(clientPort, pick(random, RandomTenants.SERVICE_PORTS), random);
  }
}
