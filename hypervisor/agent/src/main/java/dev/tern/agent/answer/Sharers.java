package dev.tern.agent.answer;

import dev.tern.agent.answer.SharedAddressProbes.Finding;
import dev.tern.agent.answer.SharerState.Claim;
import dev.tern.agent.answer.SharerState.Role;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.OpenFlowException;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of this switch's ports have a shared address, and which stand by.
 *
 * <p>A guest's announcement makes a <em>claim</em>, stamped later than any that its agent has
 * heard. The latest claim wins at every agent, in whatever order they come. Each second the owner's
 * agent sends a <em>check</em> to the port's slot, and the agent that finds the port there sends
 * the claim to all slots. So a claim follows a migration, reaches ports that join, and ends with
 * its port. A port stands by only while it hears one. If it hears none, its agent sends the check
 * to all slots, since the port may have left an agent that no longer can.
 *
 * <p>A repeated claim may be stale, and an announcement may have been missed, as in a partition, a
 * restart or a move. Then {@link SharedAddressProbes} ask the guests, and each claim says what its
 * own has answered. An owner yields only if its guest is silent. A port whose guest may hold the
 * address sends a <em>doubt</em>, which has the owner's asked, and takes over if only its own
 * answers. Until then it gets the packets if its agent and the owner's may have been away together,
 * unless the {@link AnnouncementCounters} show that it has announced nothing. An owner also yields
 * if those show that it was not the last to announce, unless only its guest answers.
 *
 * <p>All messages are ARP frames with no target address, which no guest can send to a slot. Each
 * port's standing is also a rule, from which the next agent learns it. For a port that has none
 * yet, the {@link LastAnnouncers} speaks.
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

    static Sharer of(Match match) {
      return of(
          slice -> (match.value(slice.field()) & slice.mask()) >>> slice.offset(),
          match.value(MatchField.ETH_DST));
    }

    long allSlots() {
      return Question.SHARED_MACS | (slot & 0xffff_ffffL);
    }

    SharedAddressProbes.Subject subject() {
      return new SharedAddressProbes.Subject(network, port, zone, (int) slot);
    }

    Match match() {
      return Match.ANY
          .with(Question.NETWORK, network)
          .with(Question.OWNER, port)
          .with(Question.ASKER, zone)
          .with(Question.MAC, mac)
          .with(MatchField.ETH_DST, slot);
    }

    EncodedRule rule(SharerState standing) {
      List<Action> actions =
          standing.role() == Role.STANDBY ? List.of(Action.set(Question.HUSHED, 1)) : List.of();
      long cookie =
          standing.claim().stamp() << 16
              | standing.claim().absences() << 1
              | (standing.owns() ? 1 : 0);
      return new Rule(Question.STANDBY, 0, match(), actions, cookie).encode();
    }
  }

  /** The owner of which a port has last heard. An announcement names {@link #SOME_PORT}. */
  private record Owner(long port, Claim claim, Finding finding, long heardAt) {}

  private static final int SOME_PORT = 0;
  private static final int CHECK = 1;
  private static final int CLAIM = 2;
  private static final int DOUBT = 3;
  private static final int FINDING_AT = Headers.ARP_SENDER_MAC + Short.BYTES;

  /** An owner is asked for as long as others dispute its claim, and then so many times more. */
  private static final int OWNERS_QUESTIONS = 3;

  /** Enough for a guest to be plugged in, and for one of two that both hold it to step back. */
  private static final int OTHERS_QUESTIONS = 30;

  private static final long CHECK_MILLIS = 1000;
  private static final long CROSSING_MILLIS = 500;
  private static final long STANDBY_MILLIS = 5000;

  /**
   * A claim whose checks find no port does no harm, and may only await a restarted switch's rules.
   */
  private static final long MEMORY_MILLIS = 300_000;

  private final LongSupplier wallClock;
  private final BooleanSupplier guestsMapped;
  private final Map<Sharer, SharerState> standings = new HashMap<>();
  private final Map<Sharer, Owner> owners = new HashMap<>();
  private final SharedAddressProbes inquiries = new SharedAddressProbes();

  /** Since when a port's tallies may have counted an announcement that has been dealt with. */
  private final Map<Sharer, Long> staleSince = new HashMap<>();

  /** Ports that stand by on the word of the first reading, which may have come too early. */
  private final Set<Sharer> silentSoFar = new HashSet<>();

  private AnnouncementCounters tallies = AnnouncementCounters.NONE;
  private AnnouncementCounters complete = AnnouncementCounters.NONE;
  private boolean adopting;
  private boolean uncounted;
  private long connectedAt;
  private long checkedAt;

  /**
   * The clock only orders the claim of a port that has heard none. No guest is asked, and so none
   * seems silent, before the guests are mapped.
   */
  Sharers(LongSupplier wallClock, BooleanSupplier guestsMapped) {
    this.guestsMapped = guestsMapped;
    this.wallClock = wallClock;
  }

  boolean busy() {
    return !standings.isEmpty();
  }

  /** The owners' rules, for an agent that finds the switch empty. */
  Set<String> claims() {
    return standings.entrySet().stream()
        .filter(each -> each.getValue().owns())
        .map(each -> HexFormat.of().formatHex(each.getKey().rule(each.getValue()).bytes()))
        .collect(Collectors.toSet());
  }

  /** Takes an earlier agent's {@link #claims}. A damaged one counts for nothing. */
  void inherit(Set<String> claims, long now) {
    for (String line : claims) {
      try {
        EncodedRule.wrap(HexFormat.of().parseHex(line))
            .decode()
            .ifPresent(rule -> adopt(rule, now));
      } catch (IllegalArgumentException | OpenFlowException _) {
        // Its port stands by, if another claims the address.
      }
    }
  }

  /** Nothing could be heard without the switch, and what guests answered before may be stale. */
  void connected(long now, AnnouncementCounters found) {
    tallies = found;
    complete = AnnouncementCounters.NONE;
    staleSince.clear();
    silentSoFar.clear();
    inquiries.closeAll();
    standings.replaceAll((_, standing) -> standing.afterAbsence(now));
    standings.forEach((sharer, standing) -> doubt(sharer, standing, now));
    adopting = true;
    uncounted = true;
    connectedAt = now;
  }

  /** The one complete reading must wait for the datapath, and for the standings in the table. */
  boolean wantsCount(long now) {
    return uncounted && !adopting && busy() && now - connectedAt >= AnnouncementCounters.LAG_MILLIS;
  }

  void counted(AnnouncementCounters found, long now, Outbox out) {
    uncounted = false;
    complete = found;
    for (Sharer sharer : silentSoFar) {
      SharerState before = standings.get(sharer);
      if (before != null && !before.owns() && found.sawAnnouncement(tally(sharer))) {
        var owner = new SharerState(nextClaim(sharer, before.claim()), Role.OWNER, now);
        put(sharer, owner.afterAbsence(now), out);
        doubt(sharer, owner, now);
      }
    }
    silentSoFar.clear();
    standings
        .keySet()
        .forEach(sharer -> staleSince.putIfAbsent(sharer, now - AnnouncementCounters.LAG_MILLIS));
  }

  /** Makes the table agree with what is known, after a restart or a restoring of saved rules. */
  void tableHas(List<EncodedRule> rules, long now, Outbox out) {
    if (adopting) {
      rules.forEach(rule -> rule.decode().ifPresent(known -> adopt(known, now)));
      adopting = false;
      checkedAt = now - CHECK_MILLIS;
    }
    rules.forEach(rule -> rule.decode().ifPresent(note -> witnessed(note, now)));
    Set<EncodedRule> wanted = new HashSet<>();
    standings.forEach((sharer, standing) -> wanted.addAll(rules(sharer, standing)));
    rules.stream()
        .filter(rule -> !LastAnnouncers.has(rule) && !wanted.remove(rule))
        .forEach(out::remove);
    wanted.forEach(out::add);
  }

  private EncodedRule tally(Sharer sharer) {
    return tallies.of(sharer.match(), sharer.mac);
  }

  private List<EncodedRule> tallies(Sharer sharer, SharerState standing) {
    if (standing.owns()) {
      return List.of(tally(sharer), tallies.ofOthers(sharer.match()));
    }
    return standing.silent() ? List.of(tally(sharer)) : List.of();
  }

  private List<EncodedRule> rules(Sharer sharer, SharerState standing) {
    return Stream.concat(tallies(sharer, standing).stream(), Stream.of(sharer.rule(standing)))
        .toList();
  }

  /** Whether another port has announced an owner's address unheard, and the owner has not. */
  private boolean overtaken(Sharer sharer) {
    return complete.sawNothing(tally(sharer))
        && complete.sawAnnouncement(tallies.ofOthers(sharer.match()));
  }

  /** Starts a port's tallies from 0. That of the others never stands without its own. */
  private void recount(Sharer sharer, SharerState before, SharerState after, Outbox out) {
    List<EncodedRule> old = tallies(sharer, before);
    old.reversed().forEach(out::remove);
    complete = complete.without(old);
    tallies(sharer, after).forEach(out::add);
  }

  private void adopt(Rule rule, long now) {
    Sharer sharer = Sharer.of(rule.match());
    long cookie = rule.cookie();
    Role role =
        (cookie & 1) != 0 ? Role.OWNER : rule.actions().isEmpty() ? Role.UNSURE : Role.STANDBY;
    if (sharer.mac != 0 && rule.priority() == 0) {
      var claim = new Claim(cookie >>> 16, (cookie & 0xffff) >>> 1, sharer.mac);
      var found = new SharerState(claim, role, now);
      SharerState known = standings.get(sharer);
      if (known != null
          && known.owns()
          && !found.owns()
          && claim.stamp() >= known.claim().stamp()) {
        standings.remove(sharer); // The last agent died before it could strike the claim out.
        inquiries.close(sharer.subject());
      }
      boolean silent = !found.owns() && tallies.sawNothing(tally(sharer));
      if (!found.owns() && tallies.sawAnnouncement(tally(sharer))) {
        found = new SharerState(nextClaim(sharer, claim), Role.OWNER, now);
      }
      if (standings.putIfAbsent(sharer, silent ? found : found.afterAbsence(now)) == null) {
        if (silent) {
          silentSoFar.add(sharer);
        } else {
          doubt(sharer, found, now);
        }
      }
    }
  }

  /** A port of which no agent knew has the address, if the switch saw it announce last. */
  private void witnessed(Rule rule, long now) {
    Sharer sharer = Sharer.of(rule.match());
    if (LastAnnouncers.names(rule, sharer.mac) && !standings.containsKey(sharer)) {
      var found = new SharerState(new Claim(Claim.UNDATED, 0, sharer.mac), Role.OWNER, now);
      standings.put(sharer, found.afterAbsence(now));
      doubt(sharer, found, now);
    }
  }

  /** The frame comes from the announcing port's MAC, and the registers are the listening port's. */
  void heard(PacketIn packet, long now, Outbox out) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    Sharer sharer = Sharer.of(packet::get, Headers.mac(frame, 0));
    SharerState before = standings.get(sharer);
    long sender = Headers.mac(frame, Headers.SOURCE_MAC);
    boolean own = sender == sharer.mac;
    if (frame.getInt(Headers.ARP_TARGET_IP) != 0) {
      announced(sharer, before, own, now, out);
      long stamp = nextClaim(sharer, before == null ? Claim.NONE : before.claim()).stamp();
      owners.put(
          sharer, new Owner(SOME_PORT, new Claim(stamp, 0, sender), Finding.NOT_IN_DOUBT, now));
      return;
    }
    int kind = frame.getShort(Headers.ARP_OPERATION);
    int port = frame.getInt(Headers.ARP_SENDER_IP);
    if (own && port == SOME_PORT && before == null) {
      // Another port may have got the announcer's MAC, so its guest must answer for the address.
      inquiries.open(sharer.subject(), OWNERS_QUESTIONS, now);
      if (inquiries.finding(sharer.subject(), now) != Finding.HOLDS) {
        askGuest(sharer, packet, now, out);
        return;
      }
    } else if (own ? port != sharer.port : kind == CHECK) {
      return; // The slot has passed to another port.
    }
    var claim =
        new Claim(
            Headers.mac(frame, Headers.ARP_TARGET_MAC),
            frame.getUnsignedShort(Headers.ARP_SENDER_MAC),
            sender);
    if (kind == DOUBT) {
      if (before != null && before.owns() && !own) {
        doubt(sharer, before, now);
      }
    } else if (own) {
      ownClaim(sharer, before, claim, kind == CHECK, now, out);
    } else {
      Finding theirs = Finding.CODED.get(frame.getByte(FINDING_AT));
      othersClaim(sharer, before, claim, theirs, now, out);
      owners.put(sharer, new Owner(port, claim, theirs, now));
    }
    askGuest(sharer, packet, now, out);
  }

  private void askGuest(Sharer sharer, PacketIn packet, long now, Outbox out) {
    if (guestsMapped.getAsBoolean()) {
      inquiries.ask(sharer.subject(), sharer.slot, packet, now, out);
    }
  }

  void answered(PacketIn packet, long now, Outbox out) {
    inquiries.heard(packet, now).ifPresent(holder -> reconsider(holder, now, out));
  }

  /** The claim that had this guest asked came before its answer, and the next is a second away. */
  private void reconsider(SharedAddressProbes.Subject holder, long now, Outbox out) {
    owners.forEach(
        (sharer, owner) -> {
          SharerState before = sharer.subject().equals(holder) ? standings.get(sharer) : null;
          if (before != null && before.role() == Role.STANDBY) {
            SharerState after = before.told(Finding.HOLDS, owner.claim, owner.finding, now);
            if (after.role() == Role.UNSURE) {
              put(sharer, after, out);
              send(DOUBT, sharer, after.claim(), now, out);
            }
          }
        });
  }

  private void doubt(Sharer sharer, SharerState standing, long now) {
    inquiries.open(sharer.subject(), standing.owns() ? OWNERS_QUESTIONS : OTHERS_QUESTIONS, now);
  }

  /** A port that has moved, or was gone for a while, may have missed a later announcement. */
  private void ownClaim(
      Sharer sharer,
      @Nullable SharerState before,
      Claim claim,
      boolean check,
      long now,
      Outbox out) {
    boolean arrived = before == null || claim.stamp() > before.claim().stamp();
    if (before != null && !arrived && !before.owns()) {
      return;
    }
    SharerState after =
        before == null || arrived
            ? new SharerState(claim, Role.OWNER, now)
            : before.as(Role.OWNER, now);
    if (before == null || arrived || now - before.heardAt() > 2 * CHECK_MILLIS) {
      doubt(sharer, after, now);
    }
    put(sharer, after, out);
    if (check) {
      send(CLAIM, sharer, after.claim(), now, out);
    }
  }

  private void othersClaim(
      Sharer sharer,
      @Nullable SharerState before,
      Claim claim,
      Finding theirs,
      long now,
      Outbox out) {
    if (before == null && theirs != Finding.NOT_IN_DOUBT) {
      return; // This port may be the true owner, whose own claim has yet to follow it here.
    }
    Finding ours = inquiries.finding(sharer.subject(), now);
    SharerState after;
    if (before == null) {
      after = new SharerState(claim, Role.STANDBY, now);
    } else if (before.owns()
        && (theirs == Finding.HOLDS || ours != Finding.HOLDS)
        && overtaken(sharer)) {
      after = new SharerState(claim, Role.STANDBY, now);
    } else if (before.owns()) {
      if (theirs == Finding.SILENT && overtaken(sharer)) {
        recount(sharer, before, before, out); // The other has stepped back since.
      }
      after = before.contested(ours, claim, theirs, now);
    } else if (ours == Finding.HOLDS && theirs == Finding.SILENT) {
      Claim latest = claim.beats(before.claim()) ? claim : before.claim();
      after = new SharerState(nextClaim(sharer, latest), Role.OWNER, now);
      send(CLAIM, sharer, after.claim(), now, out);
    } else {
      after = before.told(ours, claim, theirs, now);
    }
    put(sharer, after, out);
    if (before == null || (before.owns() && now - before.crossingUntil() >= 0)) {
      doubt(sharer, after, now);
    }
    boolean mayHold =
        ours == Finding.HOLDS || (ours != Finding.NOT_IN_DOUBT && after.role() == Role.UNSURE);
    if (mayHold && !after.owns()) {
      send(DOUBT, sharer, after.claim(), now, out);
    }
  }

  private void announced(
      Sharer sharer, @Nullable SharerState before, boolean own, long now, Outbox out) {
    Claim latest = before == null ? Claim.NONE : before.claim();
    inquiries.close(sharer.subject());
    staleSince.put(sharer, now);
    silentSoFar.remove(sharer);
    if (before != null && before.owns()) {
      recount(sharer, before, before, out);
    }
    if (own) {
      Claim claim = nextClaim(sharer, latest);
      put(sharer, new SharerState(claim, Role.OWNER, false, now, now + CROSSING_MILLIS), out);
      send(CLAIM, sharer, claim, now, out);
    } else if (before == null || now - before.crossingUntil() >= 0) {
      put(sharer, new SharerState(latest, Role.STANDBY, now), out);
    }
  }

  private Claim nextClaim(Sharer sharer, Claim latest) {
    return new Claim(Math.max(wallClock.getAsLong(), latest.stamp() + 1), 0, sharer.mac);
  }

  private void put(Sharer sharer, SharerState standing, Outbox out) {
    SharerState before = standings.put(sharer, standing);
    if (before == null) {
      rules(sharer, standing).forEach(out::add);
      return;
    }
    if (before.owns() != standing.owns() || before.silent() != standing.silent()) {
      recount(sharer, before, standing, out);
    }
    if (!sharer.rule(standing).equals(sharer.rule(before))) {
      out.add(sharer.rule(standing));
    }
  }

  /** The datapath may credit an announcement to the tallies that came after it. */
  private void recountStale(long now, Outbox out) {
    for (var each : Map.copyOf(staleSince).entrySet()) {
      Sharer sharer = each.getKey();
      if (now - each.getValue() >= AnnouncementCounters.LAG_MILLIS) {
        staleSince.remove(sharer);
        SharerState standing = standings.get(sharer);
        if (standing != null && !overtaken(sharer)) {
          recount(sharer, standing, standing, out);
        }
      }
    }
  }

  void tick(long now, Outbox out) {
    recountStale(now, out);
    if (Math.abs(now - checkedAt) < CHECK_MILLIS) {
      return;
    }
    checkedAt = now;
    checkSilentOwners(now, out);
    Map.copyOf(standings)
        .forEach(
            (sharer, standing) -> {
              long silence = now - standing.heardAt();
              if (silence > MEMORY_MILLIS) {
                standings.remove(sharer);
                inquiries.close(sharer.subject());
                rules(sharer, standing).forEach(out::remove);
              } else if (standing.role() == Role.STANDBY && silence > STANDBY_MILLIS) {
                put(sharer, standing.as(Role.UNSURE, now), out);
              } else if (standing.owns()) {
                send(CHECK, sharer, standing.claim(), now, out);
              }
            });
  }

  private void checkSilentOwners(long now, Outbox out) {
    for (var each : Map.copyOf(owners).entrySet()) {
      Sharer sharer = each.getKey();
      Owner owner = each.getValue();
      SharerState standing = standings.get(sharer);
      if (standing == null || standing.owns() || standing.claim().beats(owner.claim)) {
        owners.remove(sharer);
      } else if (now - owner.heardAt > 2 * CHECK_MILLIS) {
        doubt(sharer, standing, now); // Its own guest may take the address in silence meanwhile.
        var anywhere =
            new Sharer(sharer.network, owner.port, 0, owner.claim.mac(), sharer.allSlots());
        send(CHECK, anywhere, owner.claim, now, out);
      }
    }
  }

  private void send(int kind, Sharer from, Claim claim, long now, Outbox out) {
    long to = kind == CHECK ? from.slot : from.allSlots();
    byte[] frame = Headers.arp(to, kind, from.mac, (int) from.port, claim.stamp(), 0);
    Unpooled.wrappedBuffer(frame)
        .setShort(Headers.ARP_SENDER_MAC, (int) claim.absences())
        .setByte(FINDING_AT, Finding.CODED.indexOf(inquiries.finding(from.subject(), now)));
    out.send(
        List.of(Action.set(Question.NETWORK, from.network), Action.resubmit(Question.LOCATE)),
        frame);
  }
}
