package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Rule;
import dev.tern.universal.ClaimFrames;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Vlans;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outside addresses that this switch is the gateway for. Each that comes is announced on its
 * uplink, so that the physical network learns where its MAC now is, and again if the uplink gets
 * another interface. Each that leaves is asked for. This switch may have spoken for it after it had
 * moved, as one does that wakes from a pause, and the present gateway's answer sets the physical
 * network right.
 */
final class OutsideAddresses {
  /** An address on the uplink with this mark. */
  record Address(long mark, int ip, long mac) {
    /** The same for every VLAN of its uplink. */
    long uplink() {
      return Vlans.shared(mark);
    }

    byte[] ask(long to, int target) {
      return Headers.arpRequest(to, mac, ip, target);
    }
  }

  private static final int CALLS = 3;
  private static final long APART_MILLIS = 500;

  private final Outbox out;
  private final Consumer<Set<Long>> uplinks;
  private final Map<Address, Integer> callsLeft = new HashMap<>();
  private Set<Address> held = Set.of();

  /** Those that the rules give it, with any that it has yielded. */
  private Set<Address> ruled = Set.of();

  /** One address of each range. */
  private Map<Hop, Address> byRouter = Map.of();

  /** The MACs of the routers that have a prefix behind each physical router of IPv6. */
  private Map<Hop, Set<Long>> macsByRouter6 = Map.of();

  /** One address of each range, and one of those routers' for each such router. */
  private Map<Hop, Address> askers = Map.of();

  /** By {@link Address#uplink}, as is the next. */
  private Map<Long, InterfaceMap.Entry> interfaces = Map.of();

  private Set<Long> mapped = Set.of();

  /** Those that came while their uplink had no interface. */
  private final Set<Address> unannounced = new HashSet<>();

  private long calledAt;

  OutsideAddresses(Outbox out, Consumer<Set<Long>> uplinks) {
    this.uplinks = uplinks;
    this.out = out;
  }

  /** One on its uplink to ask for a host from: in the host's own range, if there is one. */
  @Nullable Address near(Hop host) {
    return askers.entrySet().stream()
        .filter(each -> each.getKey().isBeside(host))
        .map(Map.Entry::getValue)
        .min(Comparator.comparingLong(address -> Integer.toUnsignedLong(address.ip ^ host.ip())))
        // A router on a provider network has no prefix here, and asks from its MAC alone.
        .or(
            () ->
                held.stream()
                    .filter(each -> host.ip6() != null && each.mark == host.mark())
                    .findAny())
        .orElse(null);
  }

  boolean holdsMac(long mac) {
    return held.stream().anyMatch(address -> address.mac == mac);
  }

  /** The physical routers. Older rules name the address 0. */
  Set<Hop> routers() {
    return askers.keySet();
  }

  /** Takes the rules of {@link Question#PREFIXES}. */
  void prefixesAre(List<EncodedRule> rules) {
    macsByRouter6 = new HashMap<>();
    for (Rule rule : rules.stream().flatMap(each -> each.decode().stream()).toList()) {
      rule.note()
          .filter(note -> note.isReadable(Bits.SIZE / Byte.SIZE))
          .map(note -> Hop.v6(rule.match().value(InterfaceMap.MARK), Packet6.readAddress(note)))
          .map(router -> macsByRouter6.computeIfAbsent(router, _ -> new HashSet<>()))
          .ifPresent(macs -> macs.add(Question.loadedBy(rule, Question.MAC.field())));
    }
    chooseAskers();
  }

  /** Only a MAC that it holds may speak, or the physical network would look for that here. */
  private void chooseAskers() {
    askers = new HashMap<>(byRouter);
    macsByRouter6.forEach(
        (router, macs) ->
            held.stream()
                .filter(address -> address.mark == router.mark() && macs.contains(address.mac))
                .findAny()
                .ifPresent(address -> askers.put(router, address)));
  }

  boolean busy() {
    return !callsLeft.isEmpty();
  }

  void tick(long now) {
    if (Math.abs(now - calledAt) >= APART_MILLIS) {
      calledAt = now;
      callsLeft.keySet().forEach(this::call);
      callsLeft.replaceAll((_, left) -> left - 1);
      callsLeft.values().removeIf(left -> left == 0);
    }
  }

  void tableHas(List<EncodedRule> rules, long now) {
    Set<Address> before = held;
    List<Rule> known = rules.stream().flatMap(rule -> rule.decode().stream()).toList();
    held = known.stream().flatMap(OutsideAddresses::given).collect(Collectors.toSet());
    byRouter = new HashMap<>();
    for (Rule rule : known) {
      given(rule)
          .forEach(address -> byRouter.put(Hop.v4(address.mark, (int) rule.cookie()), address));
    }
    chooseAskers();
    uplinks.accept(held.stream().map(Address::mark).collect(Collectors.toSet()));
    for (Address address : Stream.concat(before.stream(), held.stream()).toList()) {
      if (before.contains(address) != held.contains(address)) {
        startCalling(address, now);
        if (!mapped.contains(address.uplink())) {
          unannounced.add(address);
        }
      }
    }
    unannounced.retainAll(held);
  }

  /** An address that it has yielded is asked for once more when its rules go. */
  void rulesGive(List<EncodedRule> rules, long now) {
    Set<Address> before = ruled;
    ruled =
        rules.stream()
            .flatMap(rule -> rule.decode().stream())
            .flatMap(OutsideAddresses::given)
            .collect(Collectors.toSet());
    for (Address address : before) {
      if (!ruled.contains(address) && !held.contains(address)) {
        startCalling(address, now);
      }
    }
  }

  /** Takes the rules of {@link InterfaceMap#TO}. An interface that only comes back is no news. */
  void mapHas(List<EncodedRule> rules, long now) {
    Map<Long, InterfaceMap.Entry> before = interfaces;
    interfaces = new HashMap<>(before);
    interfaces.keySet().retainAll(held.stream().map(Address::uplink).collect(Collectors.toSet()));
    mapped = new HashSet<>();
    for (EncodedRule rule : rules) {
      InterfaceMap.Entry entry = InterfaceMap.Entry.of(rule);
      if (entry != null) {
        interfaces.put(Vlans.shared(entry.mark()), entry);
        mapped.add(Vlans.shared(entry.mark()));
      }
    }
    for (Address address : held) {
      boolean owed = mapped.contains(address.uplink()) && unannounced.remove(address);
      if (owed || !Objects.equals(before.get(address.uplink()), interfaces.get(address.uplink()))) {
        startCalling(address, now);
      }
    }
  }

  private void startCalling(Address address, long now) {
    call(address);
    calledAt = callsLeft.isEmpty() ? now : calledAt;
    callsLeft.put(address, CALLS - 1);
  }

  /** The question has no sender's address, so no ARP cache learns from it. */
  private void call(Address address) {
    out.toInterface(
        address.mark,
        held.contains(address)
            ? address.ask(Headers.BROADCAST, address.ip)
            : Headers.arpRequest(Headers.BROADCAST, ClaimFrames.asker(address.mac), 0, address.ip));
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
