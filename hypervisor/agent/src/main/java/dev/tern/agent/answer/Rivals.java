package dev.tern.agent.answer;

import dev.tern.agent.answer.OutsideAddresses.Address;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.Association;
import dev.tern.universal.CheckResults;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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
final class Rivals {
  static final long ROUND_MILLIS = 2000;

  /** After so many without a claim, a restored cluster's gateway counts as gone. */
  private static final int SILENT_ROUNDS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(Rivals.class);

  /**
   * A claim is an ARP frame, and after that the cluster, the group, the size of an entry, and the
   * entries: addresses, or the high halves of prefixes.
   */
  private static final int CLAIM_AT = 60;

  /** So many fit the least MTU. */
  private static final int BYTES_OF_ENTRIES = 512;

  /** Tells its rules from the others of their table. */
  private static final int PRIORITY = 0;

  private static final int RULES_VERSION_BIT = 48;

  /** A restored cluster's groups come from the clock, and no cluster counts so far without that. */
  private static final long LEAST_RESTORED_GROUP = 10_000_000_000_000L;

  /** What the switch's table stands for. */
  private record Version(long cluster, long group) {
    static Version of(Rule rule) {
      Match match = rule.match();
      long rules = match.value(MatchField.XREG2) >>> RULES_VERSION_BIT;
      return new Version(match.value(MatchField.XREG1) - rules, match.value(MatchField.METADATA));
    }
  }

  /** An address or a prefix on an uplink, as an entry of so many bytes. */
  private record Place(long mark, int bytes, long entry) {}

  /** A prefix's address has only the uplink's mark and the router's MAC. */
  private record Held(Place place, Address address, long router, EncodedRule rule) {
    RestoreNotices.Notice notice() {
      return new RestoreNotices.Notice(address, place.bytes == Long.BYTES, place.entry);
    }
  }

  private record Clash(Place place, long cluster) {}

  private final Outbox out;
  private final ObjLongConsumer<List<EncodedRule>> served;
  private final RestoreNotices notices;
  private final ClaimSignatures signatures;
  private Map<Place, Held> held = Map.of();
  private Map<Place, Held> prefixes = Map.of();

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
  Rivals(Outbox out, ClaimSignatures signatures, ObjLongConsumer<List<EncodedRule>> served) {
    this.out = out;
    this.served = served;
    this.signatures = signatures;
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
    if (busy() && Math.abs(now - askedAt) >= ROUND_MILLIS) {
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
    held = read(rules, (address, _) -> new Place(address.mark(), Integer.BYTES, address.ip()));
    yielded
        .keySet()
        .retainAll(held.values().stream().map(Held::router).collect(Collectors.toSet()));
    obey(now);
    claim();
    if (busy() && (!before.containsAll(held.keySet()) || !yielded.isEmpty())) {
      askForVersion();
    }
  }

  /** Takes the rules of {@link Question#PREFIXES}. */
  void prefixesAre(List<EncodedRule> rules) {
    Set<Place> before = prefixes.keySet();
    prefixes =
        read(
            rules,
            (address, match) ->
                new Place(address.mark(), Long.BYTES, match.value(Question.HOP6_HIGH)));
    claimPrefixes();
    if (busy() && !before.containsAll(prefixes.keySet())) {
      askForVersion();
    }
  }

  private static Map<Place, Held> read(
      List<EncodedRule> rules, BiFunction<Address, Match, Place> placing) {
    Map<Place, Held> found = new HashMap<>();
    for (EncodedRule encoded : rules) {
      for (Rule rule : encoded.decode().stream().toList()) {
        for (Address address : OutsideAddresses.given(rule).toList()) {
          Place place = placing.apply(address, rule.match());
          found.put(
              place, new Held(place, address, Question.loadedBy(rule, Question.ROUTER), encoded));
        }
      }
    }
    return found;
  }

  private @Nullable Held at(Place place) {
    return (place.bytes == Long.BYTES ? prefixes : held).get(place);
  }

  void heard(PacketIn packet, long now) {
    long mark = packet.fields().value(InterfaceMap.MARK);
    ByteBuf heard = Unpooled.wrappedBuffer(packet.frame()).skipBytes(CLAIM_AT);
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
      Held own = at(place);
      if (own != null && (!yielded.containsKey(own.router) || toRestored.containsKey(own.router))) {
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
    unclaimed =
        answer.rules().stream()
            .flatMap(rule -> rule.decode().stream())
            .map(Version::of)
            .findAny()
            .orElse(null);
    unclaimedForPrefixes = unclaimed;
    // Where a table is not current, a controller is writing, and any rival will speak again.
    clashes.keySet().removeIf(clash -> !prefixesCurrent && clash.place.bytes == Long.BYTES);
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
    boolean changed = yielded.values().removeIf(group -> group != own.group);
    for (Map.Entry<Clash, Long> clash : clashes.entrySet()) {
      Held lost = at(clash.getKey().place);
      boolean ours = clash.getKey().cluster == own.cluster;
      if (lost != null
          && clash.getValue() > own.group
          && (ours || clash.getValue() >= LEAST_RESTORED_GROUP)) {
        changed |= yielded.put(lost.router, own.group) == null;
        var _ = ours ? toRestored.remove(lost.router) : toRestored.put(lost.router, now);
      }
    }
    for (Map.Entry<Long, Long> claimed : toRestored.entrySet()) {
      changed |=
          now - claimed.getValue() > SILENT_ROUNDS * ROUND_MILLIS
              && yielded.remove(claimed.getKey()) != null;
    }
    toRestored.keySet().retainAll(yielded.keySet());
    if (changed) {
      LOG.info("at group {}, it yields {} routers to other gateways", own.group, yielded.size());
      obey(now);
    }
  }

  private List<Held> kept(Map<Place, Held> all) {
    return all.values().stream().filter(each -> !yielded.containsKey(each.router)).toList();
  }

  private void obey(long now) {
    write();
    served.accept(kept(held).stream().map(Held::rule).toList(), now);
  }

  private void write() {
    Set<EncodedRule> wanted = new HashSet<>();
    Match claims =
        Match.ANY
            .with(MatchField.ETH_TYPE, Tallies.ARP)
            .with(MatchField.ARP_OP, Question.ARP_CLAIM);
    held.keySet().stream()
        .map(Place::mark)
        .distinct()
        .forEach(mark -> wanted.add(flagging(claims.with(InterfaceMap.MARK, mark), 0)));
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
      List<Held> kept = kept(held);
      notices.listen(version.cluster);
      if (signatures.demanded()) {
        notices.ignoreForNow();
      }
      if (version.group >= LEAST_RESTORED_GROUP) {
        notices.send(
            version.cluster,
            Stream.concat(kept.stream(), kept(prefixes).stream()).map(Held::notice).toList());
      }
      send(kept, Integer.BYTES, version);
    }
  }

  private void claimPrefixes() {
    Version version = unclaimedForPrefixes;
    unclaimedForPrefixes = null;
    if (version != null) {
      send(kept(prefixes), Long.BYTES, version);
    }
  }

  private void send(List<Held> kept, int bytes, Version version) {
    kept.stream().collect(Collectors.groupingBy(each -> each.place.mark)).values().stream()
        .flatMap(all -> all.stream().gather(Gatherers.windowFixed(BYTES_OF_ENTRIES / bytes)))
        .forEach(some -> broadcast(some.getFirst(), claimOf(some, bytes, version)));
  }

  /** A rival may have no keys, so a signed claim goes out unsigned too. */
  private void broadcast(Held from, ByteBuf claim) {
    byte[] head = Headers.arp(Headers.BROADCAST, Question.ARP_CLAIM, from.address.asker(), 0, 0, 0);
    for (ByteBuf form :
        Stream.concat(Stream.of(claim), signatures.sign(from.place.mark, claim).stream())
            .toList()) {
      out.toInterface(
          from.place.mark,
          ByteBufUtil.getBytes(Unpooled.buffer().writeBytes(head).writeBytes(form)));
    }
  }

  private static ByteBuf claimOf(List<Held> some, int bytes, Version version) {
    ByteBuf claim =
        Unpooled.buffer().writeLong(version.cluster).writeLong(version.group).writeByte(bytes);
    for (Held each : some) {
      claim.writeBytes(Unpooled.copyLong(each.place.entry), Long.BYTES - bytes, bytes);
    }
    return claim;
  }
}
