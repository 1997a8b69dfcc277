package dev.tern.agent.answer;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The MACs of the hosts behind uplinks. A packet for an unknown one waits here for the answer to an
 * ARP request or a neighbour solicitation. The router, and others while packets go to them, are
 * asked again every few seconds. Their rules do not expire, so traffic goes on without the agent.
 * For that, the physical router is learned before any packet needs it.
 */
final class NextHops {
  private record Wanted(long since, WaitingPackets packets) {}

  private record Known(long mac, long heardAt) {}

  private static final int MOST_WANTED = 256;
  private static final int MOST_KNOWN = 4096;
  private static final long WAIT_MILLIS = 500;

  /** It is asked again meanwhile. */
  private static final long ROUTERS_WAIT_MILLIS = 5000;

  private static final long REFRESH_MILLIS = 2000;
  private static final long SILENCE_MILLIS = 30_000;

  /** A rule that has had a packet since about the last refresh, and its match. */
  private static final Pattern USED = Pattern.compile(" idle_age=[0-2],(.*) actions=");

  private static final Pattern REGISTER = Pattern.compile("\\breg(\\d+)=0x(\\w+)");

  private final Outbox out;
  private final OutsideAddresses addresses;
  private final Supplier<Predicate<Hop>> inUse;

  /** The oldest come first, and give way. So nobody can keep others out by asking for many. */
  private final LinkedHashMap<Hop, Wanted> wanted = new LinkedHashMap<>();

  private final LinkedHashMap<Hop, Known> known = new LinkedHashMap<>();
  private long refreshedAt;

  /** {@code inUse} tells which addresses packets have gone to in the last few seconds. */
  NextHops(Outbox out, OutsideAddresses addresses, Supplier<Predicate<Hop>> inUse) {
    this.inUse = inUse;
    this.out = out;
    this.addresses = addresses;
  }

  /** Reads that from the switch. If it cannot, all count as in use. */
  static Predicate<Hop> inUse(LocalSwitch ovs) {
    try {
      return usedIn(ovs.counters(Question.NEIGHBOURS))::contains;
    } catch (IOException _) {
      return _ -> true;
    }
  }

  /** The listing gives the fields of {@link Hop#rule} as registers of 32 bits. */
  static Set<Hop> usedIn(String listing) {
    Set<Hop> used = new HashSet<>();
    for (var rule : USED.matcher(listing).results().toList()) {
      long[] reg = new long[16];
      REGISTER
          .matcher(rule.group(1))
          .results()
          .forEach(it -> reg[Integer.parseInt(it.group(1))] = Long.parseLong(it.group(2), 16));
      long mark = reg[12] << 32 | reg[13];
      used.add(
          reg[8] == Question.HOP6
              ? Hop.v6(mark, new Bits(reg[10] << 32 | reg[11], reg[14] << 32 | reg[15]))
              : Hop.v4(mark, (int) reg[8]));
    }
    return used;
  }

  boolean busy() {
    return !wanted.isEmpty() || !known.isEmpty() || !addresses.routers().isEmpty();
  }

  /**
   * Takes over what an earlier agent learned, or was put back after a restart, so that no packet
   * has to wait. Each counts as having missed a request, so the next goes to all.
   */
  void tableHas(List<EncodedRule> rules, long now) {
    for (EncodedRule encoded : rules) {
      Rule rule = encoded.decode().orElse(null);
      if (rule != null
          && known.size() < MOST_KNOWN
          && rule.actions().size() == 1
          && rule.actions().getFirst() instanceof Action.SetField mac) {
        known.putIfAbsent(Hop.in(rule.match()), new Known(mac.value(), now - 2 * REFRESH_MILLIS));
      }
    }
    Set<EncodedRule> own = new HashSet<>();
    known.forEach((hop, neighbour) -> own.add(hop.rule(neighbour.mac)));
    rules.stream().filter(rule -> !own.contains(rule)).forEach(out::remove);
  }

  void wanted(PacketIn packet, long now) {
    Hop hop = Hop.in(packet.fields());
    Known found = known.get(hop);
    if (found != null) {
      out.add(hop.rule(found.mac));
      out.resume(packet, Question.NEIGHBOUR_WANTED, packet.frame());
      return;
    }
    Wanted waiting = wanted.get(hop);
    if (waiting == null) {
      // An outside MAC ends in its address. A packet that is only routed has another source.
      long mac = Headers.mac(Unpooled.wrappedBuffer(packet.frame()), Headers.SOURCE_MAC);
      var sender = new OutsideAddresses.Address(hop.mark(), (int) mac, mac);
      out.toSegment(hop.mark(), hop.question(Headers.BROADCAST, sender));
      waiting = new Wanted(now, new WaitingPackets());
      wanted.put(hop, waiting);
      if (wanted.size() > MOST_WANTED) {
        wanted.pollFirstEntry();
      }
    }
    waiting.packets.add(packet);
  }

  void found(PacketIn packet, long now) {
    long mark = packet.fields().value(InterfaceMap.MARK);
    if (!Packet6.isIn(packet.frame())) {
      ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
      Hop hop = Hop.v4(mark, frame.getInt(Headers.ARP_SENDER_IP));
      learn(hop, Headers.mac(frame, Headers.ARP_SENDER_MAC), now);
      return;
    }
    Packet6 answer = Packet6.in(packet.frame());
    if (Discovery.is(answer, Discovery.ADVERTISEMENT)) {
      learn(Hop.v6(mark, Discovery.target(answer)), Discovery.targetsMac(answer), now);
    }
  }

  /** Only an answer that was asked for counts. */
  private void learn(Hop hop, long mac, long now) {
    Known before = known.get(hop);
    if (mac == 0 || (before == null && !isRouter(hop) && !wanted.containsKey(hop))) {
      return;
    }
    known.put(hop, new Known(mac, now));
    if (before == null || before.mac != mac) {
      out.add(hop.rule(mac));
    }
    Wanted waiting = wanted.remove(hop);
    if (waiting != null) {
      waiting.packets.resume(out);
    }
    if (known.size() > MOST_KNOWN) {
      Hop oldest = known.keySet().stream().filter(each -> !isRouter(each)).findFirst().orElse(hop);
      known.remove(oldest);
      out.remove(oldest.rule(0));
    }
  }

  void tick(long now) {
    wanted.entrySet().removeIf(each -> now - each.getValue().since > patienceWith(each.getKey()));
    if (Math.abs(now - refreshedAt) >= REFRESH_MILLIS) {
      refreshedAt = now;
      Predicate<Hop> used =
          known.keySet().stream().allMatch(this::isRouter) ? _ -> true : inUse.get();
      known.entrySet().removeIf(each -> !refresh(each.getKey(), each.getValue(), used, now));
      askForRouters();
    }
  }

  private long patienceWith(Hop hop) {
    return isRouter(hop) ? ROUTERS_WAIT_MILLIS : WAIT_MILLIS;
  }

  private boolean isRouter(Hop hop) {
    return hop.ip() != 0 && addresses.routers().contains(hop);
  }

  /** Those that are not known. */
  void askForRouters() {
    for (Hop hop : addresses.routers()) {
      OutsideAddresses.Address own = addresses.near(hop);
      if (own != null && isRouter(hop) && !known.containsKey(hop)) {
        out.toSegment(hop.mark(), hop.question(Headers.BROADCAST, own));
      }
    }
  }

  /** Returns whether it is kept. One that missed the last request may have another MAC by now. */
  private boolean refresh(Hop hop, Known neighbour, Predicate<Hop> used, long now) {
    OutsideAddresses.Address own = addresses.near(hop);
    if (own == null || now - neighbour.heardAt > SILENCE_MILLIS) {
      out.remove(hop.rule(0));
      return false;
    }
    boolean missed = now - neighbour.heardAt > REFRESH_MILLIS * 3 / 2;
    if (isRouter(hop) || used.test(hop)) {
      out.toSegment(hop.mark(), hop.question(missed ? Headers.BROADCAST : neighbour.mac, own));
    }
    return true;
  }
}
