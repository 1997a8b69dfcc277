package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.Association;
import dev.tern.universal.CheckResults;
import dev.tern.universal.ClaimFrames;
import dev.tern.universal.ClaimSignatures;
import dev.tern.universal.Claimant;
import dev.tern.universal.Claimant.Version;
import dev.tern.universal.Holding;
import dev.tern.universal.Holding.Place;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a gateway that is cut off from the controllers yield to its heir. Each gateway keeps
 * telling its external networks which addresses it has, and at which group. A group gives an
 * address to one gateway, so whoever hears of its own at a later group has lost it. Its router has
 * then moved, and all of that router's addresses stay shut until a controller writes to this
 * switch. An IPv6 prefix counts as one of its router's addresses.
 */
final class GatewayFencing {
  /** After so many without a claim, a restored cluster's gateway counts as gone. */
  private static final int SILENT_ROUNDS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(GatewayFencing.class);

  /** Tells its rules from the others of their table. */
  private static final int PRIORITY = 0;

  private record Clash(Place place, long cluster) {}

  private final Outbox out;
  private final ObjLongConsumer<List<EncodedRule>> served;
  private final RestoreNotices notices;
  private final ClaimSignatures signatures;
  private final Claimant claimant;
  private Map<Place, Holding> held = Map.of();
  private Map<Place, Holding> prefixes = Map.of();

  /** By router, the group at which this switch stood when it yielded. */
  private final Map<Long, Long> yielded = new HashMap<>();

  /**
   * The routers that it yielded to a restored cluster, with the time of the last claim. Those open
   * again once the claims end, since the claimant may be the older of the two, and be adopted next.
   */
  private final Map<Long, Long> toRestored = new HashMap<>();

  /** The latest groups that others have claimed, until this switch's own is read afresh. */
  private final Map<Clash, Long> clashes = new HashMap<>();

  private Set<EncodedRule> written = Set.of();

  /** It is claimed only with addresses that were read after it, which are no older. */
  private @Nullable Version unclaimed;

  /** The same for the prefixes, whose table is read at other times. */
  private @Nullable Version unclaimedForPrefixes;

  private boolean hasUplink;
  private boolean asking;
  private long askedAt;
  private long rounds;

  /** The listener gets those of the rules of {@link Question#OUTSIDE} that are not yielded. */
  GatewayFencing(
      Outbox out, ClaimSignatures signatures, ObjLongConsumer<List<EncodedRule>> served) {
    this.out = out;
    this.served = served;
    this.signatures = signatures;
    this.claimant = new Claimant(signatures, Outbox.XID);
    this.notices = new RestoreNotices(out);
  }

  /** An uplink is enough, since its first address may come while the agent is down. */
  boolean busy() {
    return hasUplink || !held.isEmpty();
  }

  /** Takes the rules of {@link InterfaceMap#TO}. */
  void mapHas(List<EncodedRule> rules) {
    hasUplink = rules.stream().anyMatch(rule -> InterfaceMap.uplinkIn(rule) != Seat.UNMARKED);
  }

  void tick(long now) {
    if (busy() && Math.abs(now - askedAt) >= Claimant.ROUND_MILLIS) {
      askedAt = now;
      askForVersion();
      if (++rounds > SILENT_ROUNDS) {
        notices.takeOver();
      }
    }
  }

  /** Takes the rules of {@link Question#FLAGS}. An earlier agent may have written some. */
  void tableHas(List<EncodedRule> rules) {
    notices.tableHas(rules);
    written =
        rules.stream()
            .filter(rule -> rule.priority() == PRIORITY && !CheckResults.areIn(rule))
            .collect(Collectors.toSet());
    for (EncodedRule rule : written) {
      long router = rule.decode().map(each -> each.match().value(Question.ROUTER)).orElse(0L);
      if (router != 0) {
        yielded.putIfAbsent(router, rule.cookie());
      }
    }
    if (busy()) {
      write();
    }
  }

  /** Takes the rules of {@link Question#OUTSIDE}. */
  void addressesAre(List<EncodedRule> rules, long now) {
    Set<Place> before = held.keySet();
    held = Holding.in(rules);
    yielded
        .keySet()
        .retainAll(held.values().stream().map(Holding::router).collect(Collectors.toSet()));
    obey(now);
    claim();
    if (busy() && (!before.containsAll(held.keySet()) || !yielded.isEmpty())) {
      askForVersion();
    }
  }

  /** Takes the rules of {@link Question#PREFIXES}. */
  void prefixesAre(List<EncodedRule> rules) {
    Set<Place> before = prefixes.keySet();
    prefixes = Holding.in(rules);
    claimPrefixes();
    if (busy() && !before.containsAll(prefixes.keySet())) {
      askForVersion();
    }
  }

  private @Nullable Holding at(Place place) {
    return (place.isPrefix() ? prefixes : held).get(place);
  }

  void heard(PacketIn packet, long now) {
    long mark = packet.fields().value(InterfaceMap.MARK);
    ByteBuf heard = Unpooled.wrappedBuffer(packet.frame()).skipBytes(ClaimFrames.CLAIM_AT);
    signatures
        .open(mark, heard, claim -> !clashesIn(claim, mark).isEmpty(), now)
        .ifPresent(
            claim -> {
              clashesIn(claim, mark)
                  .forEach((clash, group) -> clashes.merge(clash, group, Math::max));
              askForVersion();
            });
  }

  private Map<Clash, Long> clashesIn(ByteBuf claim, long mark) {
    long cluster = claim.readLong();
    long group = claim.readLong();
    int bytes = claim.readUnsignedByte();
    Map<Clash, Long> found = new HashMap<>();
    while (claim.isReadable(bytes)) {
      var place = new Place(mark, bytes, bytes == Long.BYTES ? claim.readLong() : claim.readInt());
      Holding own = at(place);
      if (own != null
          && (!yielded.containsKey(own.router()) || toRestored.containsKey(own.router()))) {
        found.put(new Clash(place, cluster), group);
      }
    }
    return found;
  }

  private void askForVersion() {
    if (!asking) {
      asking = true;
      Messages.dumpFlows(out.bytes(), InterfaceMap.VERSION, InterfaceMap.VERSION);
    }
  }

  /**
   * Takes the answer to a request for the version.
   *
   * @param addressesCurrent whether the switch has told of no edit since the addresses were read
   * @param prefixesCurrent the same for the prefixes
   */
  void versionIs(Reply.Flows answer, boolean addressesCurrent, boolean prefixesCurrent, long now) {
    asking = false;
    unclaimed = Version.in(answer.rules());
    unclaimedForPrefixes = unclaimed;
    // Where a table is not current, a controller is writing, and any rival will speak again.
    clashes.keySet().removeIf(clash -> !prefixesCurrent && clash.place.isPrefix());
    if (addressesCurrent && unclaimed != null) {
      settle(unclaimed, now);
      claim();
    }
    if (prefixesCurrent) {
      claimPrefixes();
    }
    clashes.clear();
  }

  private void settle(Version own, long now) {
    boolean changed = yielded.values().removeIf(group -> group != own.group());
    for (Map.Entry<Clash, Long> clash : clashes.entrySet()) {
      Holding lost = at(clash.getKey().place);
      boolean ours = clash.getKey().cluster == own.cluster();
      if (lost != null
          && clash.getValue() > own.group()
          && (ours || clash.getValue() >= Claimant.LEAST_RESTORED_GROUP)) {
        changed |= yielded.put(lost.router(), own.group()) == null;
        var _ = ours ? toRestored.remove(lost.router()) : toRestored.put(lost.router(), now);
      }
    }
    for (Map.Entry<Long, Long> claimed : toRestored.entrySet()) {
      changed |=
          now - claimed.getValue() > SILENT_ROUNDS * Claimant.ROUND_MILLIS
              && yielded.remove(claimed.getKey()) != null;
    }
    toRestored.keySet().retainAll(yielded.keySet());
    if (changed) {
      LOG.info("at group {}, it yields {} routers to other gateways", own.group(), yielded.size());
      obey(now);
    }
  }

  private List<Holding> kept(Map<Place, Holding> all) {
    return all.values().stream().filter(each -> !yielded.containsKey(each.router())).toList();
  }

  private void obey(long now) {
    write();
    served.accept(kept(held).stream().map(Holding::rule).toList(), now);
  }

  private void write() {
    Set<EncodedRule> wanted = new HashSet<>();
    for (long mark : held.keySet().stream().map(Place::mark).collect(Collectors.toSet())) {
      Question.CLAIMS.forEach(
          claim -> wanted.add(flagging(claim.with(InterfaceMap.MARK, mark), 0)));
    }
    yielded.forEach(
        (router, group) -> wanted.add(flagging(Match.ANY.with(Question.ROUTER, router), group)));
    var keys = wanted.stream().map(EncodedRule::key).collect(Collectors.toSet());
    written.stream().filter(rule -> !keys.contains(rule.key())).forEach(out::remove);
    wanted.stream().filter(rule -> !written.contains(rule)).forEach(out::add);
    written = wanted;
  }

  private static EncodedRule flagging(Match match, long cookie) {
    return Rule.of(
            Question.FLAGS,
            PRIORITY,
            match.with(Association.UNREAD, 0),
            Action.set(Question.HUSHED, 1))
        .withCookie(cookie)
        .encode();
  }

  private void claim() {
    Version version = unclaimed;
    unclaimed = null;
    if (version != null) {
      List<Holding> kept = kept(held);
      notices.listen(version.cluster());
      if (signatures.demanded()) {
        notices.ignoreForNow();
      }
      claimant.giveNotice(
          out.bytes(), version, Stream.concat(kept.stream(), kept(prefixes).stream()).toList());
      claimant.claim(out.bytes(), version, kept);
    }
  }

  private void claimPrefixes() {
    Version version = unclaimedForPrefixes;
    unclaimedForPrefixes = null;
    if (version != null) {
      claimant.claim(out.bytes(), version, kept(prefixes));
    }
  }
}
