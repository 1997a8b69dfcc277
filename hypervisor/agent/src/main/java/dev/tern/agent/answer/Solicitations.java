package dev.tern.agent.answer;

import dev.tern.openflow.Bits;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Lease6;
import dev.tern.universal.Question;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers what IPv6 asks of its link: for a neighbour, for a router, or for a lease. */
final class Solicitations {
  private Solicitations() {}

  static void register(HandlerRegistry handlers, Function<String, GuestNotes> notes) {
    var advertiser = new Advertiser(handlers, notes.apply("prefixes"), notes.apply("habits"));
    handlers.answers(
        Question.SOLICITED,
        (packet, now) -> {
          byte[] answer = answer(packet, said -> advertiser.answered(packet, said, now));
          if (answer != null && packet.note().length == 1) {
            handlers.out.toSegment(packet.fields().value(InterfaceMap.MARK), answer);
          } else {
            handlers.out.reply(packet, answer);
          }
          if (answer != null) {
            noteHabits(packet, advertiser);
          }
          if (isFromADrawnAddress(packet)) {
            advertiser.noteHabit(packet, Advertiser.Habit.USES_DRAWN, true);
          }
        });
  }

  private static boolean isFromADrawnAddress(PacketIn asked) {
    Packet6.End from = Packet6.in(asked.frame()).from();
    return asked.note().length > 1
        && new Advertisement(from.mac(), Lease6.decode(asked.note()), 0).misledTo(from.ip());
  }

  private static void noteHabits(PacketIn answered, Advertiser advertiser) {
    Packet6 packet = Packet6.in(answered.frame());
    if (packet.protocol() == Packet6.UDP && Dhcp6Server.renews(packet)) {
      advertiser.noteHabit(answered, Advertiser.Habit.LEASES, true);
    } else if (Discovery.is(packet, Discovery.SOLICITATION)
        && packet.from().ip().equals(Discovery.UNSPECIFIED)) {
      advertiser.noteHabit(answered, Advertiser.Habit.DRAWS, true);
    }
  }

  /** The frame to send back, if any. The listener hears if that is a router's advertisement. */
  static byte @Nullable [] answer(PacketIn asked, Consumer<Advertisement> advertised) {
    Packet6 packet = Packet6.in(asked.frame());
    long found = asked.get(Question.MAC);
    boolean forNeighbour = Discovery.is(packet, Discovery.SOLICITATION);
    if (asked.note().length == 1) {
      return forNeighbour && found != 0 ? Discovery.answer(packet, found) : null;
    }
    Lease6 lease = Lease6.decode(asked.note());
    var told = new Advertisement(packet.from().mac(), lease, (int) asked.get(Question.MTU));
    if (forNeighbour) {
      return neighbour(packet, found, told);
    }
    if (!lease.advertised() || packet.fragment() != 0) {
      return null;
    }
    if (Discovery.is(packet, Discovery.ROUTER_SOLICITATION)) {
      advertised.accept(told);
      return told.frame(Discovery.asker(packet), List.of());
    }
    return packet.protocol() == Packet6.UDP ? Dhcp6Server.answer(packet, lease.ip()) : null;
  }

  /**
   * A guest probes for an address before it takes that. One that it has drawn is said to be taken,
   * or the guest would prefer it to its port's, and reach nobody.
   */
  private static byte @Nullable [] neighbour(Packet6 packet, long found, Advertisement told) {
    Bits target = Discovery.target(packet);
    if (packet.from().ip().equals(Discovery.UNSPECIFIED)) {
      return found == 0 && told.misledTo(target)
          ? Discovery.answer(packet, Headers.GATEWAY_MAC)
          : null;
    }
    return found == 0 || target.equals(told.lease().ip()) ? null : Discovery.answer(packet, found);
  }
}
