package dev.tern.agent.answer;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The MACs of the hosts behind uplinks. A packet for an unknown one waits here for the answer to an
 * ARP request. The router, and others while packets go to them, are asked again every few seconds.
 * Their rules do not expire, so traffic goes on without the agent. For that, the physical router is
 * learned before any packet needs it.
 */
final class NextHops {
  private record Key(long mark, int ip) {
    EncodedRule rule(long mac) {
      Match match =
          Match.ANY
              .with(InterfaceMap.MARK, mark)
              .with(Question.ADDRESS, Integer.toUnsignedLong(ip));
      return Rule.of(Question.NEIGHBOURS, 0, match, Action.set(Question.MAC, mac)).encode();
    }
  }

  private record Wanted(long since, List<PacketIn> packets) {}

  private record Known(long mac, long heardAt) {}

  private static final int MOST_WANTED = 256;
  private static final int MOST_PACKETS = 16;
  private static final int MOST_KNOWN = 4096;
  private static final long WAIT_MILLIS = 500;
  private static final long REFRESH_MILLIS = 2000;
  private static final long SILENCE_MILLIS = 30_000;

  /** A rule that has had a packet since about the last refresh, and its address. */
  private static final Pattern USED = Pattern.compile(" idle_age=[0-2],.*\\breg8=0x(\\w+)");

  private final Outbox out;
  private final OutsideAddresses addresses;
  private final Supplier<IntPredicate> inUse;

  /** The oldest come first, and give way. So nobody can keep others out by asking for many. */
  private final LinkedHashMap<Key, Wanted> wanted = new LinkedHashMap<>();

  private final LinkedHashMap<Key, Known> known = new LinkedHashMap<>();
  private long refreshedAt;

  /** {@code inUse} tells which addresses packets have gone to in the last few seconds. */
  NextHops(Outbox out, OutsideAddresses addresses, Supplier<IntPredicate> inUse) {
    this.inUse = inUse;
    this.out = out;
    this.addresses = addresses;
  }

  /** Reads that from the switch. If it cannot, all count as in use. */
  static IntPredicate inUse(LocalSwitch ovs) {
    try {
      return USED.matcher(ovs.counters(Question.NEIGHBOURS))
              .results()
              .map(rule -> Integer.parseUnsignedInt(rule.group(1), 16))
              .collect(Collectors.toSet())
          ::contains;
    } catch (IOException _) {
      return _ -> true;
    }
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
        Match match = rule.match();
        var key =
            new Key(match.value(InterfaceMap.MARK), (int) match.value(Question.ADDRESS.field()));
        known.putIfAbsent(key, new Known(mac.value(), now - 2 * REFRESH_MILLIS));
      }
    }
    Set<EncodedRule> own = new HashSet<>();
    known.forEach((key, neighbour) -> own.add(key.rule(neighbour.mac)));
    rules.stream().filter(rule -> !own.contains(rule)).forEach(out::remove);
  }

  void wanted(PacketIn packet, long now) {
    var key = new Key(packet.fields().value(InterfaceMap.MARK), (int) packet.get(Question.ADDRESS));
    Known found = known.get(key);
    if (found != null) {
      out.add(key.rule(found.mac));
      out.resume(packet, Question.NEIGHBOUR_WANTED, packet.frame());
      return;
    }
    Wanted waiting = wanted.get(key);
    if (waiting == null) {
      ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
      out.toInterface(
          key.mark,
          Headers.arpRequest(
              Headers.BROADCAST,
              Headers.mac(frame, Headers.SOURCE_MAC),
              frame.getInt(Headers.IP_SOURCE),
              key.ip));
      waiting = new Wanted(now, new ArrayList<>());
      wanted.put(key, waiting);
      if (wanted.size() > MOST_WANTED) {
        wanted.pollFirstEntry();
      }
    }
    if (waiting.packets.size() < MOST_PACKETS) {
      waiting.packets.add(packet);
    }
  }

  /** Only an answer that was asked for counts. */
  void found(PacketIn packet, long now) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    var key =
        new Key(packet.fields().value(InterfaceMap.MARK), frame.getInt(Headers.ARP_SENDER_IP));
    long mac = Headers.mac(frame, Headers.ARP_SENDER_MAC);
    Known before = known.get(key);
    if (mac == 0 || (before == null && !isRouter(key) && !wanted.containsKey(key))) {
      return;
    }
    known.put(key, new Known(mac, now));
    if (before == null || before.mac != mac) {
      out.add(key.rule(mac));
    }
    Wanted waiting = wanted.remove(key);
    if (waiting != null) {
      waiting.packets.forEach(each -> out.resume(each, Question.NEIGHBOUR_WANTED, each.frame()));
    }
    if (known.size() > MOST_KNOWN) {
      out.remove(known.pollFirstEntry().getKey().rule(0));
    }
  }

  void tick(long now) {
    wanted.values().removeIf(each -> now - each.since > WAIT_MILLIS);
    if (Math.abs(now - refreshedAt) >= REFRESH_MILLIS) {
      refreshedAt = now;
      IntPredicate used =
          known.keySet().stream().allMatch(this::isRouter) ? _ -> true : inUse.get();
      known.entrySet().removeIf(each -> !refresh(each.getKey(), each.getValue(), used, now));
      askForRouters();
    }
  }

  private boolean isRouter(Key key) {
    return key.ip != 0
        && addresses.routers().contains(new OutsideAddresses.Router(key.mark, key.ip));
  }

  /** Those that are not known. */
  void askForRouters() {
    for (OutsideAddresses.Router router : addresses.routers()) {
      var key = new Key(router.mark(), router.ip());
      OutsideAddresses.Address own = addresses.near(key.mark, key.ip);
      if (own != null && isRouter(key) && !known.containsKey(key)) {
        out.toInterface(key.mark, own.ask(Headers.BROADCAST, key.ip));
      }
    }
  }

  /** Returns whether it is kept. One that missed the last request may have another MAC by now. */
  private boolean refresh(Key key, Known neighbour, IntPredicate used, long now) {
    OutsideAddresses.Address own = addresses.near(key.mark, key.ip);
    if (own == null || now - neighbour.heardAt > SILENCE_MILLIS) {
      out.remove(key.rule(0));
      return false;
    }
    boolean missed = now - neighbour.heardAt > REFRESH_MILLIS * 3 / 2;
    if (isRouter(key) || used.test(key.ip)) {
      out.toInterface(key.mark, own.ask(missed ? Headers.BROADCAST : neighbour.mac, key.ip));
    }
    return true;
  }
}
