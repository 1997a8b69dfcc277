package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Association;
import dev.tern.universal.Association.Claim;
import dev.tern.universal.Question;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers each {@link Association} by its ports, and passes its packets by their {@link
 * KnownPart}.
 */
final class AssociationTracker {
  /** In all zones together. Past it, the zone that has most gives up its idlest. */
  static final int MOST = 32_768;

  /** Several of SCTP's heartbeats. */
  static final long IDLE_MILLIS = 300_000;

  /** What a refused packet costs its sender. */
  private static final int REFUSED_MICROS = 10_000;

  /** A gateway cannot tell whether a guest refuses what it has not answered. */
  private static final int UNANSWERED_MICROS = 400;

  private static final long MAC = Question.MAC.mask();

  /** Seen from the end that is asked about. */
  private record Key(
      long owner, int protocol, boolean ipv6, Bits address, Bits remote, int ports) {}

  private record Memory(KnownPart part, long peer, long holder, long usedAt) {}

  private final Outbox out;
  private final QuestionLimits allowances;
  private final Fragments fragments = new Fragments();

  /** In each zone, the idlest come first. */
  private final Map<Long, LinkedHashMap<Key, Memory>> zones = new HashMap<>();

  private int count;

  AssociationTracker(Outbox out, QuestionLimits allowances) {
    this.allowances = allowances;
    this.out = out;
  }

  static void register(HandlerRegistry handlers, BooleanSupplier onKernel) {
    var tracker = new AssociationTracker(handlers.out, handlers.allowances);
    var readPorts = new ReadPorts(handlers.out, onKernel);
    handlers.reads(Question.FLAGS, (rules, _) -> readPorts.tableHas(rules));
    handlers.answers(
        Question.ASSOCIATION,
        (packet, now) -> {
          readPorts.asked(packet);
          tracker.answer(packet, now);
        });
  }

  void answer(PacketIn packet, long now) {
    fragments.take(
        packet,
        now,
        first -> {
          KnownPart.Pass pass = judge(first, now);
          return pass == null
              ? each -> allowances.chargeSender(each, REFUSED_MICROS, now)
              : each -> resume(each, pass, now);
        });
  }

  private void resume(PacketIn packet, KnownPart.Pass pass, long now) {
    boolean fromOutside = packet.get(Question.ADDRESS) == 0 && packet.get(Association.INBOUND) == 0;
    if (fromOutside && !pass.known().hasHeard()) {
      allowances.chargeSender(packet, UNANSWERED_MICROS, now);
    }
    out.handBack(
        packet,
        Question.ASSOCIATION,
        Action.set(Association.CLAIM, pass.claim().code()),
        Action.set(Association.SERVING, pass.serving() ? 1 : 0));
  }

  /** Null if the packet is refused. */
  KnownPart.@Nullable Pass judge(PacketIn packet, long now) {
    var zone = zones.computeIfAbsent(packet.get(Question.ASKER), _ -> new LinkedHashMap<>());
    DatagramPiece piece = DatagramPiece.in(packet.frame());
    DatagramPiece.Datagram datagram = piece.of();
    boolean inbound = packet.get(Association.INBOUND) == 1;
    int ports = piece.protocol() == Association.PORTLESS ? 0 : piece.payload().getInt(0);
    Bits remote = inbound ? datagram.source() : datagram.destination();
    var key =
        new Key(
            packet.get(Question.OWNER),
            piece.protocol(),
            datagram.ipv6(),
            inbound ? datagram.destination() : datagram.source(),
            datagram.ipv6() ? remote : new Bits(0, packet.get(Question.ADDRESS)),
            inbound ? Integer.rotateLeft(ports, Short.SIZE) : ports);
    long peer = packet.get(Association.PEER);
    long holder = peer == 0 ? packet.get(Association.HOLDER) : 0;
    if (!inbound) {
      peer = (peer & ~MAC) | Headers.mac(Unpooled.wrappedBuffer(packet.frame()), 0);
    }
    Memory memory = zone.get(key);
    if (memory == null
        || now - memory.usedAt > IDLE_MILLIS
        || (memory.peer != 0 && memory.peer != peer)
        || (holder != 0 && memory.holder != holder)) {
      memory = new Memory(KnownPart.UNKNOWN, 0, holder, now);
    }

    var may =
        new KnownPart.Rights(
            packet.get(Association.MAY_OPEN) == 1, packet.get(Association.MAY_SERVE) == 1);
    KnownPart.Pass pass =
        inbound
            ? memory.part.receive(Claim.in(packet), may, piece.isWhole())
            : memory.part.send(may);
    KnownPart known = pass == null ? memory.part : pass.known();
    if (known != KnownPart.UNKNOWN) {
      keep(
          zone,
          key,
          new Memory(known, inbound && pass != null ? peer : memory.peer, memory.holder, now));
    }
    return pass;
  }

  private void keep(SequencedMap<Key, Memory> zone, Key key, Memory memory) {
    if (zone.putLast(key, memory) == null && ++count > MOST) {
      Collections.max(zones.values(), Comparator.comparingInt(Map::size)).pollFirstEntry();
      count--;
    }
  }
}
