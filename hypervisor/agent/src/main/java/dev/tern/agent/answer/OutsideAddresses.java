package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outside addresses that this switch is the gateway for. Each that comes is announced on its
 * uplink, so that the physical network learns where its MAC now is.
 */
final class OutsideAddresses {
  /** An address on the uplink with this mark. */
  record Address(long mark, int ip, long mac) {
    byte[] ask(long to, int target) {
      return Headers.arpRequest(to, mac, ip, target);
    }
  }

  private static final int XID = 2;
  private static final int ANNOUNCEMENTS = 3;
  private static final long APART_MILLIS = 500;

  private final ByteBuf link;
  private final Outbox out;
  private final Map<Address, Integer> toAnnounce = new HashMap<>();
  private Set<Address> held = Set.of();
  private Map<Long, Address> byUplink = Map.of();

  /** Null unless the table is being read. */
  private @Nullable Set<Address> reading;

  private boolean outdated;
  private boolean unmonitored;
  private long announcedAt;

  OutsideAddresses(ByteBuf link, Outbox out) {
    this.link = link;
    this.out = out;
    Messages.monitorTable(link, XID, Question.OUTSIDE);
    read();
  }

  /** Any one of those on an uplink. */
  @Nullable Address on(long mark) {
    return byUplink.get(mark);
  }

  boolean busy() {
    return unmonitored || outdated || !toAnnounce.isEmpty();
  }

  void handle(Reply reply, long now) {
    switch (reply) {
      case Reply.Edits _ -> outdated = true;
      case Reply.Failure _ -> unmonitored = true;
      case Reply.Flows part when reading != null -> {
        part.rules().stream()
            .flatMap(rule -> rule.decode().stream())
            .flatMap(OutsideAddresses::given)
            .forEach(reading::add);
        if (!part.more()) {
          take(reading, now);
          reading = null;
        }
      }
      default -> {}
    }
  }

  /** Reading waits for this, so a stream of edits costs the switch only a few dumps a second. */
  void tick(long now) {
    if ((outdated || unmonitored) && reading == null) {
      read();
    }
    if (Math.abs(now - announcedAt) >= APART_MILLIS) {
      announcedAt = now;
      toAnnounce.keySet().forEach(this::announce);
      toAnnounce.replaceAll((_, left) -> left - 1);
      toAnnounce.values().removeIf(left -> left == 0);
    }
  }

  private void read() {
    outdated = false;
    reading = new HashSet<>();
    Messages.dumpFlows(link, XID, Question.OUTSIDE);
  }

  private void take(Set<Address> addresses, long now) {
    toAnnounce.keySet().retainAll(addresses);
    byUplink = new HashMap<>();
    for (Address address : addresses) {
      byUplink.put(address.mark, address);
      if (!held.contains(address)) {
        announce(address);
        announcedAt = toAnnounce.isEmpty() ? now : announcedAt;
        toAnnounce.put(address, ANNOUNCEMENTS - 1);
      }
    }
    held = addresses;
  }

  private void announce(Address address) {
    out.toInterface(address.mark, address.ask(Headers.BROADCAST, address.ip));
  }

  private static Stream<Address> given(Rule rule) {
    long mark = rule.match().value(InterfaceMap.MARK);
    int ip = (int) rule.match().value(Question.ADDRESS.field());
    return rule.actions().stream()
        .flatMap(
            action ->
                mark != 0
                        && action instanceof Action.SetField set
                        && set.field() == Question.MAC.field()
                    ? Stream.of(new Address(mark, ip, set.value()))
                    : Stream.empty());
  }
}
