package dev.tern.system.model;

import dev.tern.launcher.Waiting;
import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.Rack;
import dev.tern.system.stacks.Site;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends packets through the real switches, and accounts for every frame that comes out. A frame is
 * held against the verdict on its own packet however late it comes, so nothing rests on a silence.
 */
public final class Ledger {
  private static final int SERIALS = 0xffff;

  /** The user-space tracker hands on 32 fragments at a visit, and drops the rest. */
  private static final int DATAGRAMS_IN_PIECES_AT_ONCE = Rack.KERNEL ? 16 : 4;

  /** So many packets wait at a gateway whose agent has to ask for the next hop again. */
  private static final int LEAVING_AT_ONCE = 16;

  private static final int LEAVING_IN_PIECES_AT_ONCE = 4;

  /**
   * Frames, and all that must or may come of them. With no arrivals they are forbidden.
   *
   * @param serial 0 for frames that carry none
   * @param story says how it came to this, if it goes wrong
   */
  public record Entry(
      int serial,
      List<Frame> frames,
      boolean inPieces,
      List<Arrival> arrivals,
      Supplier<String> story) {
    public Entry(Frame frame, List<Arrival> arrivals, Supplier<String> story) {
      this(0, List.of(frame), false, arrivals, story);
    }

    String verdict() {
      return arrivals.isEmpty()
          ? "forbidden"
          : arrivals.stream().anyMatch(Arrival::required) ? "required" : "permitted";
    }
  }

  /** A port, and what its switch believed when it sent a frame. */
  public record Sender(Intent.Machine port, Intent view) {}

  /** How many packets had each verdict. */
  final Map<String, Integer> verdicts = new TreeMap<>();

  private final World world;
  private final Fabric fabric;
  private final Map<Integer, Entry> numbered = new HashMap<>();
  private final List<Arrival> unnumbered = new ArrayList<>();
  private final Set<List<Object>> segments = new HashSet<>();
  private final Map<ByteBuffer, List<Sender>> senders = new HashMap<>();
  private List<Entry> latest = List.of();
  private int serials;

  Ledger(World world, Fabric fabric) {
    this.world = world;
    this.fabric = fabric;
  }

  public Packet number(Packet packet) {
    return packet.numbered(1 + serials++ % SERIALS);
  }

  public boolean wasSentAt(int serial, Plug plug) {
    return numbered.containsKey(serial)
        && numbered.get(serial).frames.stream().anyMatch(frame -> frame.plug().equals(plug));
  }

  /** Whether this TCP segment answers one that its receiver has sent in IPv4. */
  public boolean answersItsReceiver(Frame frame) {
    return ends(frame, true)
        .map(ends -> segments.contains(List.of(guest(frame), ends)))
        .orElse(false);
  }

  public boolean isAKnownStray(Frame nudge, Family family) {
    String source = NetUtil.bytesToIpAddress(nudge.bytes(), 26, 4);
    return Optional.ofNullable(world.lastSeen(guest(nudge)))
        .filter(port -> KnownFaults.excusesANudge(port, family, source))
        .isPresent();
  }

  private void noteSegment(Frame frame) {
    ends(frame, false).ifPresent(ends -> segments.add(List.of(guest(frame), ends)));
  }

  /** An interface may be gone before a frame for it is read. */
  private String guest(Frame frame) {
    Plugging plugging = world.plugging();
    return plugging.label(frame.plug()).orElseGet(() -> plugging.pose(frame.plug()).label());
  }

  private static Optional<List<Number>> ends(Frame frame, boolean swapped) {
    ByteBuffer bytes = ByteBuffer.wrap(frame.bytes());
    if (bytes.limit() < 38 || bytes.getChar(12) != 0x0800 || bytes.get(23) != 6) {
      return Optional.empty();
    }
    return Optional.of(
        List.of(
            Long.rotateLeft(bytes.getLong(26), swapped ? Integer.SIZE : 0),
            Integer.rotateLeft(bytes.getInt(34), swapped ? Short.SIZE : 0)));
  }

  /** For a packet that has been {@linkplain #number numbered}. */
  public Entry entry(Party sender, Packet packet, List<Arrival> arrivals, Supplier<String> story) {
    var pieces = new ArrayList<>(packet.family().frames(packet));
    if (packet.cutting().reordered()) {
      Collections.rotate(pieces, 1 + new Random(packet.length()).nextInt(pieces.size() - 1));
    }
    List<Frame> frames =
        sender.plugs(world).stream()
            .flatMap(plug -> pieces.stream().map(bytes -> new Frame(plug, bytes)))
            .toList();
    boolean inPieces = packet.cutting().allowed() && packet.length() > World.LEAST_MTU;
    return new Entry(packet.serial(), frames, inPieces, arrivals, story);
  }

  /** Returns when all that is required has come out, and fails if anything forbidden has. */
  public void send(List<Entry> entries) {
    send(entries.stream().filter(each -> !each.inPieces).toList(), entries.size(), LEAVING_AT_ONCE);
    send(
        entries.stream().filter(Entry::inPieces).toList(),
        DATAGRAMS_IN_PIECES_AT_ONCE,
        LEAVING_IN_PIECES_AT_ONCE);
  }

  private void send(List<Entry> entries, int most, int mostLeaving) {
    var batch = new ArrayList<Entry>();
    int leaving = 0;
    for (Entry entry : entries) {
      boolean leaves =
          entry.arrivals.stream()
              .map(Arrival::plug)
              .anyMatch(
                  plug ->
                      world.plugging().uplinks().contains(plug) || Trunks.vlanOf(plug).isPresent());
      if (batch.size() == most || (leaves && leaving == mostLeaving)) {
        sendAtOnce(List.copyOf(batch));
        batch.clear();
        leaving = 0;
      }
      leaving += leaves ? 1 : 0;
      batch.add(entry);
    }
    sendAtOnce(batch);
  }

  public void sendAtOnce(List<Entry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    latest = entries;
    for (Entry entry : entries) {
      verdicts.merge(entry.verdict(), 1, Integer::sum);
      if (entry.serial == 0) {
        unnumbered.addAll(entry.arrivals);
        entry.frames.forEach(this::noteSender);
      } else {
        numbered.put(entry.serial, entry);
      }
    }
    exchange(entries.stream().flatMap(each -> each.frames.stream()).toList());
    Waiting.until(
        Duration.ofSeconds((long) Site.PATIENCE_SECONDS),
        () -> {
          if (lost(entries).isPresent()) {
            exchange(List.of());
          }
          return lost(entries).isEmpty();
        });
    lost(entries).ifPresent(entry -> fail("lost: a required packet did not arrive", entry));
    unnumbered.removeIf(Arrival::came);
  }

  private void noteSender(Frame frame) {
    Intent view = world.view(frame.plug().switchName());
    world
        .plugging()
        .owner(frame.plug(), view)
        .ifPresent(
            port ->
                senders
                    .computeIfAbsent(ByteBuffer.wrap(frame.bytes()), _ -> new ArrayList<>())
                    .add(new Sender(port, view)));
  }

  /** Who has sent just these bytes, if they carry no serial. */
  public List<Sender> sendersOf(byte[] bytes) {
    return senders.getOrDefault(ByteBuffer.wrap(bytes), List.of());
  }

  private static Optional<Entry> lost(List<Entry> entries) {
    return entries.stream()
        .filter(each -> each.arrivals.stream().anyMatch(Arrival::missing))
        .findFirst();
  }

  private void exchange(List<Frame> frames) {
    frames.forEach(this::noteSegment);
    var answers = new ArrayList<Frame>();
    Trunks trunks = world.plugging().trunks();
    for (Frame heard : fabric.send(frames.stream().map(trunks::tagged).toList())) {
      Frame frame = trunks.untagged(heard);
      Optional<Entry> entry =
          world
              .features(Family.class)
              .flatMapToInt(family -> family.serial(frame.bytes()).stream())
              .mapToObj(numbered::get)
              .flatMap(Stream::ofNullable)
              .findAny();
      if (Stream.concat(entry.stream().flatMap(each -> each.arrivals.stream()), unnumbered.stream())
          .sequential()
          .noneMatch(arrival -> arrival.takes(frame))) {
        answers.addAll(overhear(frame, entry));
      }
    }
    if (!answers.isEmpty()) {
      exchange(answers);
    }
  }

  private List<Frame> overhear(Frame frame, Optional<Entry> entry) {
    for (Feature feature : world.features()) {
      Optional<List<Frame>> answers = feature.overhear(world, frame);
      if (answers.isPresent()) {
        return answers.get();
      }
    }
    String what =
        "leaked: this came out at %s: %.220s".formatted(world.plugging().tell(frame.plug()), frame);
    entry.ifPresent(known -> fail(what, known));
    List<String> suspects =
        latest.stream().filter(each -> each.serial == 0).map(each -> each.story.get()).toList();
    throw world.failure(what + "\nIt has no serial. Last sent with none: " + suspects);
  }

  private void fail(String what, Entry entry) {
    throw world.failure(
        "%s\nThe packet was %s: %s\n%s"
            .formatted(what, entry.verdict(), entry.arrivals, entry.story.get()));
  }
}
