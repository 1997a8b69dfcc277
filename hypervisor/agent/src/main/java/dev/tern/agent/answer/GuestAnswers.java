package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import dev.tern.universal.Quote;
import dev.tern.universal.SwitchFeature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The MACs of addresses that no port has, as this switch's routers know them. A routed packet waits
 * here while the guests are asked. Only an address that was asked for is kept, and from then on any
 * answer or announcement moves it. Its rule lasts while packets use it, also without the agent.
 */
final class GuestAnswers {
  /** An address on a network. IPv4 is in the low bits. */
  private record Address(long network, boolean v6, Bits ip) {
    static Address v4(long network, long ip) {
      return new Address(network, false, new Bits(0, ip));
    }

    /** The one that a packet's registers name, or a rule's match. */
    static Address in(Match fields, boolean v6) {
      long network = fields.value(Question.NETWORK.field());
      return v6
          ? new Address(
              network,
              true,
              new Bits(
                  fields.value(Quote.REMOTE_HIGH.field()), fields.value(Quote.REMOTE_LOW.field())))
          : v4(network, fields.value(Question.ADDRESS.field()));
    }

    EncodedRule rule(Known known) {
      Match free = Match.ANY.with(Question.NETWORK, network).with(Question.MAC, 0);
      Match match =
          v6
              ? free.with(MatchField.ETH_TYPE, Packet6.ETHER_TYPE)
                  .with(Quote.REMOTE_HIGH, ip.high())
                  .with(Quote.REMOTE_LOW, ip.low())
              : free.with(MatchField.ETH_TYPE, 0x0800).with(Question.ADDRESS, ip.low());
      return Rule.of(Question.ANSWERED, 0, match, Action.set(Question.MAC, known.mac))
          .withCookie(known.router)
          .encode()
          .expiring(IDLE_SECONDS, 0);
    }
  }

  /**
   * @param router the IPv4 address that asks
   * @param askAt when it is asked for next
   */
  private record Known(long mac, long router, int unanswered, long askAt) {}

  private record Wanted(long router, long since, WaitingPackets packets) {}

  static final int MOST_KNOWN = 16_384;

  /** Each is asked for again and again, in the thread that serves all tenants. */
  static final int MOST_OF_A_NETWORK = 1024;

  static final int MOST_WANTED = 1024;
  private static final int IDLE_SECONDS = 60;

  private static final long WAIT_MILLIS = 500;

  /** A missed announcement is made up for after this, and up to a fifth more. */
  static final long REFRESH_MILLIS = 5000;

  private static final long RETRY_MILLIS = 1000;

  /** The first goes to the known MAC, and the others to all. */
  private static final int QUESTIONS = 4;

  private final Outbox out;
  private final LongSupplier chance;
  private final ByNetwork<Address, Wanted> wanted = new ByNetwork<>(Address::network);
  private final ByNetwork<Address, Known> known = new ByNetwork<>(Address::network);

  /** What the table had at the last reading. What it has lost since has expired. */
  private Set<Address> listed = Set.of();

  /** All agents hear each answer, so by chance one of them asks first, and spares the others. */
  GuestAnswers(Outbox out, LongSupplier chance) {
    this.out = out;
    this.chance = chance;
  }

  /** Whether a question of a neighbour is for this, and not about an uplink's. */
  static boolean concerns(PacketIn packet, Question question) {
    return switch (question) {
      case NEIGHBOUR_WANTED -> packet.get(Question.LEAVING) == 0;
      case NEIGHBOUR_FOUND ->
          packet.frame().length >= Headers.IP
              && Headers.mac(Unpooled.wrappedBuffer(packet.frame()), 0) == Question.NEWS_MAC;
      default -> false;
    };
  }

  boolean busy() {
    return wanted.size() + known.size() > 0;
  }

  /** Takes over what an earlier agent learned. That may have missed an announcement. */
  void tableHas(List<EncodedRule> rules, long now) {
    Set<Address> present = new HashSet<>();
    for (EncodedRule encoded : rules) {
      Rule rule = encoded.expiring(0, 0).decode().orElse(null);
      if (rule != null) {
        Address address =
            Address.in(rule.match(), rule.match().value(MatchField.ETH_TYPE) == Packet6.ETHER_TYPE);
        present.add(address);
        if (known.get(address) == null) {
          known.put(
              address,
              new Known(Question.loadedBy(rule, Question.MAC.field()), rule.cookie(), 1, now));
        }
      }
    }
    listed.stream().filter(address -> !present.contains(address)).forEach(known::remove);
    listed = present;
  }

  void wanted(PacketIn packet, long now) {
    Address address = Address.in(packet.fields(), Packet6.isIn(packet.frame()));
    Known found = known.get(address);
    if (found != null) {
      out.add(address.rule(found));
      out.resume(packet, Question.NEIGHBOUR_WANTED, packet.frame());
      return;
    }
    Wanted waiting = wanted.get(address);
    if (waiting == null) {
      waiting = new Wanted(packet.get(Question.ASKING_ROUTER), now, new WaitingPackets());
      wanted.put(address, waiting);
      ask(address, Headers.BROADCAST, waiting.router);
      if (wanted.size() > MOST_WANTED) {
        wanted.remove(wanted.oldestOfTheLargest());
      }
    }
    waiting.packets.add(packet);
  }

  /** Only the frame's source has been checked, so no MAC within it counts. */
  void heard(PacketIn packet, long now) {
    Address address = spokenFor(packet);
    long mac = Headers.mac(Unpooled.wrappedBuffer(packet.frame()), Headers.SOURCE_MAC);
    if (address == null || mac == 0) { // The rules would take that for no answer, and ask again.
      return;
    }
    Known before = known.get(address);
    Wanted waiting = wanted.remove(address);
    long router = before != null ? before.router : waiting != null ? waiting.router : 0;
    if (router == 0) {
      return;
    }
    var after =
        new Known(
            mac,
            router,
            0,
            now + REFRESH_MILLIS + Math.floorMod(chance.getAsLong(), REFRESH_MILLIS / 5));
    known.put(address, after);
    if (before == null || before.mac != after.mac) {
      out.add(address.rule(after));
    }
    if (waiting != null) {
      waiting.packets.resume(out);
    }
    if (known.beside(address).size() > MOST_OF_A_NETWORK) {
      forget(known.beside(address).getFirst());
    } else if (known.size() > MOST_KNOWN) {
      forget(known.oldestOfTheLargest());
    }
  }

  private static @Nullable Address spokenFor(PacketIn packet) {
    long network = packet.get(Question.NETWORK);
    if (!Packet6.isIn(packet.frame())) {
      ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
      return Address.v4(network, frame.getUnsignedInt(Headers.ARP_SENDER_IP));
    }
    Packet6 answer = Packet6.in(packet.frame());
    return Discovery.is(answer, Discovery.ADVERTISEMENT)
        ? new Address(network, true, Discovery.target(answer))
        : null;
  }

  private void forget(Address address) {
    Known gone = known.remove(address);
    if (gone != null) {
      out.remove(address.rule(gone));
    }
  }

  void tick(long now) {
    wanted.removeIf(each -> now - each.since > WAIT_MILLIS);
    for (var entry : known.where(each -> now >= each.askAt)) {
      Known each = entry.getValue();
      if (each.unanswered == QUESTIONS) {
        forget(entry.getKey());
      } else {
        ask(entry.getKey(), each.unanswered == 0 ? each.mac : Headers.BROADCAST, each.router);
        known.put(
            entry.getKey(),
            new Known(each.mac, each.router, each.unanswered + 1, now + RETRY_MILLIS));
      }
    }
  }

  private void ask(Address address, long toMac, long router) {
    out.send(
        List.of(
            Action.set(Question.NETWORK, address.network),
            Action.resubmit(SwitchFeature.ASK_AROUND)),
        address.v6
            ? Discovery.ask(toMac, Discovery.ROUTER, address.ip)
            : Headers.arpRequest(toMac, Headers.GATEWAY_MAC, (int) router, (int) address.ip.low()));
  }
}
