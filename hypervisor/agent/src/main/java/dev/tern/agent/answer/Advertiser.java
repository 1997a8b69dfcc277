package dev.tern.agent.answer;

import dev.tern.agent.answer.Advertisement.Prefix;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Lease6;
import dev.tern.universal.Question;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends the router advertisements that nobody asked for: each minute, and a few soon after a
 * change. It remembers only what it has said, so that it can take that back.
 */
final class Advertiser {
  static final long PERIOD_MILLIS = 60_000;
  static final long REPEAT_MILLIS = 3000;

  /** So that thousands of guests, after a start or a change, hold up no answer. */
  static final int MOST_AT_ONCE = 128;

  /** No table has this number, so no other reading has it as its xid. */
  static final int XID = 0x600;

  private static final int REPEATS = 2;
  private static final int MOST_FORMER = 4;

  /**
   * A guest that draws an address keeps it if the agent is away just then, and prefers it. If it is
   * seen to use one, and also leases its port's address, it is told to prefer none that SLAAC has
   * made. That may deprecate its port's address too, so a suspicion is not enough.
   */
  enum Habit {
    DRAWS,
    LEASES,
    USES_DRAWN
  }

  private record Link(long network, Lease6 lease) {}

  private static final class Told {
    final SequencedSet<Prefix> former = new LinkedHashSet<>();
    Advertisement latest;
    int repeats = REPEATS;
    long dueAt;

    Told(Advertisement first, long now) {
      latest = first;
      dueAt = now;
    }

    void change(Advertisement next, long now) {
      if (!next.equals(latest)) {
        former.addLast(latest.prefix());
        if (next.lease().advertised()) {
          former.remove(next.prefix());
        }
        if (former.size() > MOST_FORMER) {
          former.removeFirst();
        }
        latest = next;
        repeats = REPEATS;
        dueAt = Math.min(dueAt, now);
      }
    }
  }

  private final Outbox out;
  private final GuestNotes offered;
  private final GuestNotes habits;
  private final TableWatch watch;
  private final Map<GuestId, Link> links = new HashMap<>();
  private final Map<Long, Integer> mtus = new HashMap<>();
  private final Map<GuestId, Told> told = new HashMap<>();

  /** Those whose rule has gone, until the switch has said if their ports are still here. */
  private final Map<GuestId, Told> lost = new HashMap<>();

  private int asking;

  Advertiser(HandlerRegistry handlers, GuestNotes offered, GuestNotes habits) {
    this.habits = habits.keptBy(handlers);
    this.offered = offered.keptBy(handlers);
    out = handlers.out;
    handlers.reads(Question.MTUS, this::mtusAre);
    watch = handlers.reads(Lease6.TABLE, this::linksAre);
    handlers.overhears(
        (reply, now) -> {
          if (reply instanceof Reply.Flows part && part.xid() == XID) {
            admitted(part, now);
          }
        });
    handlers.ticks(
        () -> !told.isEmpty(),
        now -> {
          // Otherwise it might tell of an address that has just gone. The reading does the work.
          if (watch.current()) {
            tellThoseDue(now);
          }
        });
  }

  /** Takes a solicited one. Its rule may be gone again before the table is read. */
  void answered(PacketIn asked, Advertisement said, long now) {
    if (!watch.current()) {
      told.computeIfAbsent(GuestId.of(asked), _ -> new Told(said, now)).change(said, now);
    }
    // It may have booted another system.
    noteHabit(asked, Habit.LEASES, false);
    noteHabit(asked, Habit.USES_DRAWN, false);
  }

  /** The rules have used the mark's register for a solicitation's target. */
  void noteHabit(PacketIn from, Habit habit, boolean has) {
    long mac = GuestId.of(from).mac();
    long network = from.get(Question.NETWORK);
    links.forEach(
        (guest, link) -> {
          if (guest.mac() == mac && link.network == network) {
            noteHabit(guest, habit, has);
          }
        });
  }

  private void noteHabit(GuestId guest, Habit habit, boolean has) {
    Set<String> words = new HashSet<>(habits.of(guest));
    if (has ? words.add(habit.name()) : words.remove(habit.name())) {
      habits.put(guest, words);
      Told last = told.get(guest);
      if (last != null && has && has(guest, Habit.USES_DRAWN)) {
        last.dueAt -= PERIOD_MILLIS;
      }
    }
  }

  private boolean has(GuestId guest, Habit habit) {
    return habits.of(guest).contains(habit.name());
  }

  private void mtusAre(List<EncodedRule> rules, long now) {
    mtus.clear();
    for (Rule rule : decoded(rules)) {
      mtus.put(
          rule.match().value(Question.NETWORK.field()),
          (int) Question.loadedBy(rule, Question.MTU.field()));
    }
    compare(now);
  }

  private void linksAre(List<EncodedRule> rules, long now) {
    links.clear();
    for (Rule rule : decoded(rules)) {
      Lease6.in(rule)
          .ifPresent(
              lease ->
                  links.put(
                      GuestId.in(rule.match()),
                      new Link(Question.loadedBy(rule, Question.NETWORK.field()), lease)));
    }
    List<GuestId> gone = told.keySet().stream().filter(guest -> !links.containsKey(guest)).toList();
    gone.forEach(guest -> lost.put(guest, told.remove(guest)));
    if (!gone.isEmpty()) {
      // A port may have lost only the MAC of one of its pairs.
      var served = links.keySet().stream().map(GuestId::way).collect(Collectors.toSet());
      lost.keySet().removeIf(guest -> served.contains(guest.way()));
      asking++;
      Messages.dumpFlows(out.bytes(), XID, InterfaceMap.ADMIT);
    }
    compare(now);
    tellThoseDue(now);
  }

  private void compare(long now) {
    links.forEach(
        (guest, link) -> {
          int mtu = mtus.getOrDefault(link.network, mtus.getOrDefault(0L, Packet6.LEAST_MTU));
          var next = new Advertisement(guest.mac(), link.lease, mtu);
          Told before = told.get(guest);
          if (before != null) {
            before.change(next, now);
          } else if (link.lease.advertised()) {
            told.put(guest, new Told(next, now));
          }
        });
  }

  /** A port that is still here has lost IPv6. One that has migrated must keep its router. */
  private void admitted(Reply.Flows part, long now) {
    for (Rule rule : decoded(part.rules())) {
      GuestId guest = GuestId.in(rule.match());
      Told before = lost.remove(guest);
      if (before != null) {
        Advertisement last = before.latest;
        var none =
            new Lease6(last.lease().ip(), false, false, false, last.lease().physicalRouter());
        before.change(new Advertisement(last.mac(), none, last.mtu()), now);
        told.put(guest, before);
      }
    }
    if (!part.more() && --asking == 0) {
      lost.clear();
      compare(now); // It may have IPv6 again by now.
    }
  }

  private void tellThoseDue(long now) {
    if (out.full()) {
      return;
    }
    told.entrySet().stream()
        .filter(each -> each.getValue().dueAt <= now)
        .sorted(Comparator.comparingLong(each -> each.getValue().dueAt))
        .limit(MOST_AT_ONCE)
        .toList()
        .forEach(each -> tell(each.getKey(), each.getValue(), now));
  }

  private void tell(GuestId guest, Told what, long now) {
    if (what.repeats == REPEATS) {
      offered.of(guest).stream()
          .flatMap(word -> Prefix.parse(word).stream())
          .filter(prefix -> !prefix.equals(what.latest.prefix()))
          .limit(MOST_FORMER - what.former.size())
          .forEach(what.former::add);
    }
    boolean misled = has(guest, Habit.LEASES) && has(guest, Habit.USES_DRAWN);
    out.send(guest.way(), what.latest.frame(Discovery.ALL_NODES, what.former, !misled));
    if (!misled && has(guest, Habit.LEASES) && has(guest, Habit.DRAWS)) {
      out.send(guest.way(), what.latest.pingFromNobody());
    }
    if (what.repeats > 0) {
      what.repeats--;
      what.dueAt = now + REPEAT_MILLIS;
    } else if (what.latest.lease().advertised()) {
      what.former.clear();
      what.dueAt = now + PERIOD_MILLIS;
    } else {
      told.remove(guest);
      offered.put(guest, Set.of());
      return;
    }
    offered.put(
        guest,
        Stream.concat(what.former.stream(), Stream.of(what.latest.prefix()))
            .map(Prefix::word)
            .collect(Collectors.toSet()));
  }

  private static List<Rule> decoded(List<EncodedRule> rules) {
    return rules.stream().flatMap(rule -> rule.decode().stream()).toList();
  }
}
