package dev.tern.agent.answer;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends a guest an empty segment for each TCP connection that it has opened. The sequence number is
 * wrong, so the guest answers its peer with an acknowledgement (RFC 9293, 3.10.7.4). That passes
 * the rules like any packet, so nothing that is revoked lives on by it.
 */
final class ConnectionNudger {
  /** So that one port cannot keep the others waiting. */
  private static final int MOST_OF_A_PORT = 4096;

  private static final int TCP = 6;
  private static final int TCP_BYTES = 20;
  private static final int PSEUDO_HEADER_BYTES = 12;
  private static final int LENGTH_AND_ACK = 0x5010;
  private static final int CHECKSUM_AT = 16;

  private static final Pattern OPEN =
      Pattern.compile(
          "tcp,orig=\\(src=([\\d.]+),dst=([\\d.]+),sport=(\\d+),dport=(\\d+)\\).*,zone=(\\d+).*=ESTABLISHED.*");

  /** A label ends in the MAC of the port at the other end, or else in 0 or one of Tern's own. */
  private static final Pattern LABELLED_MAC =
      Pattern.compile("labels=0x\\p{XDigit}*?(\\p{XDigit}{1,12})\\b");

  private static final long VENDOR = 0xffff_ff00_0000L;

  private record Source(int zone, int ip) {}

  private record Guest(long mark, long mac, long network) {}

  private final Outbox out;
  private final List<Match> subnets;
  private final Map<Source, Guest> guests = new HashMap<>();
  private final Map<Integer, Integer> sentByZone = new HashMap<>();

  /**
   * It is for the ports of some subnets.
   *
   * @param subnets the matches of their rules in {@link Question#ROUTERS}
   * @param admitting the rules of {@link InterfaceMap#ADMIT}
   * @param seating those of {@link Seat#TABLE}
   */
  ConnectionNudger(
      List<Match> subnets, List<Rule> admitting, List<EncodedRule> seating, Outbox out) {
    this.out = out;
    this.subnets = subnets;
    Map<Long, Integer> zones = new HashMap<>();
    seating.stream()
        .map(Seat::givenBy)
        .filter(Objects::nonNull)
        .forEach(seat -> zones.put(seat.mark(), seat.zone()));
    zones.remove(Seat.UNMARKED);
    for (Rule rule : admitting) {
      long mark = rule.match().value(InterfaceMap.MARK);
      long ip = rule.match().value(Question.ADDRESS.field());
      long network = Question.loadedBy(rule, Question.NETWORK.field());
      Integer zone = zones.get(mark);
      if (zone != null && isInside(network, ip)) {
        guests.put(
            new Source(zone, (int) ip),
            new Guest(mark, rule.match().value(MatchField.ETH_SRC), network));
      }
    }
  }

  private boolean isInside(long network, long ip) {
    return subnets.stream().anyMatch(subnet -> has(subnet, network, ip));
  }

  private static boolean has(Match subnet, long network, long ip) {
    Match.Term range = subnet.term(Question.ADDRESS.field());
    return subnet.value(Question.NETWORK.field()) == network
        && range != null
        && (ip & range.mask()) == range.value();
  }

  boolean hasGuests() {
    return !guests.isEmpty();
  }

  /** Takes a line of {@code dump-conntrack}, and returns whether it has sent anything. */
  boolean nudges(String connection) {
    Matcher open = OPEN.matcher(connection);
    if (!open.matches()) {
      return false;
    }
    var source = new Source(Integer.parseInt(open.group(5)), address(open.group(1)));
    Guest guest = guests.get(source);
    int peer = address(open.group(2));
    // A neighbour needs no gateway, and may have called from an address that they share.
    if (guest == null
        || isInside(guest.network, Integer.toUnsignedLong(peer))
        || isWithAPort(connection)
        || sentByZone.merge(source.zone, 1, Integer::sum) > MOST_OF_A_PORT) {
      return false;
    }
    ByteBuf tcp = Unpooled.buffer().writeInt(peer).writeInt(source.ip);
    tcp.writeShort(TCP).writeShort(TCP_BYTES);
    tcp.writeShort(Integer.parseInt(open.group(4))).writeShort(Integer.parseInt(open.group(3)));
    tcp.writeLong(0).writeShort(LENGTH_AND_ACK).writeShort(0xffff).writeInt(0);
    Headers.seal(tcp, PSEUDO_HEADER_BYTES + CHECKSUM_AT);
    tcp.skipBytes(PSEUDO_HEADER_BYTES);
    out.toInterface(
        guest.mark, Headers.ip(guest.mac, Headers.GATEWAY_MAC, source.ip, peer, TCP, tcp));
    return true;
  }

  /** That port may be the opener, and have had the guest's address before. */
  private static boolean isWithAPort(String connection) {
    Matcher label = LABELLED_MAC.matcher(connection);
    long mac = label.find() ? Long.parseLong(label.group(1), 16) : 0;
    return mac != 0 && (mac & VENDOR) != Headers.GATEWAY_MAC;
  }

  private static int address(String text) {
    return NetUtil.ipv4AddressToInt(Inet4Address.ofLiteral(text));
  }
}
