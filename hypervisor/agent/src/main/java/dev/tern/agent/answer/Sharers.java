package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which of this switch's ports have a shared address, and which stand by.
 *
 * <p>A guest's announcement makes a <em>claim</em>, stamped later than any that its agent has
 * heard. The latest claim wins at every agent, in whatever order they come. Each second the owner's
 * agent sends a <em>check</em> to the port's slot, and the agent that finds the port there sends
 * the claim to all slots. So a claim follows a migration, reaches ports that join, and ends with
 * its port. A port stands by only while it hears one.
 *
 * <p>Both messages are ARP frames with no target address, which no guest can send to a slot. Each
 * port's standing is also a rule, from which the next agent learns it.
 */
final class Sharers {
  /** One binding of a port, and its slot's MAC for one address. A new binding has a new zone. */
  private record Sharer(long network, long port, long zone, long mac, long slot) {
    static Sharer of(ToLongFunction<Slice> registers, long slot) {
      return new Sharer(
          registers.applyAsLong(Question.NETWORK),
          registers.applyAsLong(Question.OWNER),
          registers.applyAsLong(Question.ASKER),
          registers.applyAsLong(Question.MAC),
          slot);
    }

    EncodedRule rule(Standing standing) {
      Match match =
          Match.ANY
              .with(Question.NETWORK, network)
              .with(Question.OWNER, port)
              .with(Question.ASKER, zone)
              .with(Question.MAC, mac)
              .with(MatchField.ETH_DST, slot);
      List<Action> actions = standing.owns ? List.of() : List.of(Action.set(Question.HUSHED, 1));
      return new Rule(Question.STANDBY, 0, match, actions, standing.claim.stamp).encode();
    }
  }

  private record Claim(long stamp, long mac) {
    static final Claim NONE = new Claim(0, 0);

    boolean beats(Claim other) {
      return stamp != other.stamp ? stamp > other.stamp : mac > other.mac;
    }
  }

  /**
   * What is known for one sharer.
   *
   * @param claim the latest that it has heard
   * @param crossingUntil until when another guest's announcement may have crossed its own
   */
  private record Standing(Claim claim, boolean owns, long heardAt, long crossingUntil) {
    Standing heard(long now) {
      return new Standing(claim, owns, now, crossingUntil);
    }
  }

  private static final int CHECK = 1;
  private static final int CLAIM = 2;
  private static final long CHECK_MILLIS = 1000;
  private static final long CROSSING_MILLIS = 500;
  private static final long STANDBY_MILLIS = 5000;

  /**
   * A claim whose checks find no port does no harm, and may only await a restarted switch's rules.
   */
  private static final long OWNER_MILLIS = 300_000;

  private final LongSupplier wallClock;
  private final Map<Sharer, Standing> standings = new HashMap<>();
  private boolean adopting;
  private long checkedAt;

  /** The clock only orders the claim of a port that has heard none. */
  Sharers(LongSupplier wallClock) {
    this.wallClock = wallClock;
  }

  boolean busy() {
    return !standings.isEmpty();
  }

  /** Nothing could be heard without the switch. */
  void connected(long now) {
    standings.replaceAll((_, standing) -> standing.heard(now));
    adopting = true;
  }

  /** Makes the table agree with what is known, after a restart or a restoring of saved rules. */
  void tableHas(List<EncodedRule> rules, long now, Outbox out) {
    if (adopting) {
      rules.forEach(rule -> rule.decode().ifPresent(known -> adopt(known, now)));
      adopting = false;
    }
    Set<EncodedRule> wanted = new HashSet<>();
    standings.forEach((sharer, standing) -> wanted.add(sharer.rule(standing)));
    rules.stream().filter(rule -> !wanted.remove(rule)).forEach(out::remove);
    wanted.forEach(out::add);
  }

  private void adopt(Rule rule, long now) {
    Match match = rule.match();
    Sharer sharer =
        Sharer.of(
            slice -> (match.value(slice.field()) & slice.mask()) >>> slice.offset(),
            match.value(MatchField.ETH_DST));
    boolean owns = rule.actions().isEmpty();
    if (sharer.mac != 0) {
      var claim = new Claim(rule.cookie(), owns ? sharer.mac : 0);
      standings.putIfAbsent(sharer, new Standing(claim, owns, now, now));
    }
  }

  /** The frame comes from the announcing port's MAC, and the registers are the listening port's. */
  void heard(PacketIn packet, long now, Outbox out) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    Sharer sharer = Sharer.of(packet::get, Headers.mac(frame, 0));
    Standing before = standings.get(sharer);
    long sender = Headers.mac(frame, Headers.SOURCE_MAC);
    boolean own = sender == sharer.mac;
    if (frame.getInt(Headers.ARP_TARGET_IP) != 0) {
      announced(sharer, before, own, now, out);
      return;
    }
    boolean check = frame.getShort(Headers.ARP_OPERATION) == CHECK;
    if (own ? frame.getInt(Headers.ARP_SENDER_IP) != sharer.port : check) {
      return; // The slot has passed to another port.
    }
    var claim = new Claim(Headers.mac(frame, Headers.ARP_TARGET_MAC), sender);
    Standing after;
    if (before == null || claim.beats(before.claim)) {
      after = new Standing(claim, own, now, now);
    } else {
      after = own == before.owns ? before.heard(now) : before;
    }
    put(sharer, after, out);
    if (check && after.owns) {
      send(CLAIM, sharer, after.claim, out);
    }
  }

  private void announced(
      Sharer sharer, @Nullable Standing before, boolean own, long now, Outbox out) {
    Claim latest = before == null ? Claim.NONE : before.claim;
    if (own) {
      var claim = new Claim(Math.max(wallClock.getAsLong(), latest.stamp + 1), sharer.mac);
      put(sharer, new Standing(claim, true, now, now + CROSSING_MILLIS), out);
      send(CLAIM, sharer, claim, out);
    } else if (before == null || now - before.crossingUntil >= 0) {
      put(sharer, new Standing(latest, false, now, now), out);
    }
  }

  private void put(Sharer sharer, Standing standing, Outbox out) {
    Standing before = standings.put(sharer, standing);
    EncodedRule rule = sharer.rule(standing);
    if (before == null || !rule.equals(sharer.rule(before))) {
      out.add(rule);
    }
  }

  void tick(long now, Outbox out) {
    if (Math.abs(now - checkedAt) < CHECK_MILLIS) {
      return;
    }
    checkedAt = now;
    Map.copyOf(standings)
        .forEach(
            (sharer, standing) -> {
              if (now - standing.heardAt > (standing.owns ? OWNER_MILLIS : STANDBY_MILLIS)) {
                standings.remove(sharer);
                out.remove(sharer.rule(standing));
              } else if (standing.owns) {
                send(CHECK, sharer, standing.claim, out);
              }
            });
  }

  private static void send(int kind, Sharer from, Claim claim, Outbox out) {
    long to = kind == CHECK ? from.slot : Question.SHARED_MACS | (from.slot & 0xffff_ffffL);
    out.send(
        List.of(Action.set(Question.NETWORK, from.network), Action.resubmit(Question.LOCATE)),
        Headers.arp(to, kind, from.mac, (int) from.port, claim.stamp, 0));
  }
}
