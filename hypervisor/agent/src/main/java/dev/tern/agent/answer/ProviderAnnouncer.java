package dev.tern.agent.answer;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Question;
import dev.tern.universal.SettledPort;
import dev.tern.universal.Vlans;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Announces each port of a provider network that comes up here, so that physical switches learn
 * where its MAC is, and machines which MAC its addresses have. Its guest may stay silent, and its
 * DHCP never leaves the hypervisor.
 */
final class ProviderAnnouncer {
  private static final int CALLS = 3;
  private static final long APART_MILLIS = 500;

  /** A port with its two interfaces. It is announced anew if either is replaced. */
  private record Way(SettledPort port, Entry guest, Entry uplink) {}

  private record Calls(int left, long at) {}

  private final Outbox out;
  private final Map<Way, Calls> due = new HashMap<>();
  // Each is null until the tables have been read.
  private @Nullable List<SettledPort> ports;
  private @Nullable List<EncodedRule> map;
  private @Nullable Set<Way> up;

  ProviderAnnouncer(Outbox out) {
    this.out = out;
  }

  static void register(HandlerRegistry handlers) {
    var announcer = new ProviderAnnouncer(handlers.out);
    handlers.reads(InterfaceMap.TO, announcer::mapHas);
    handlers.reads(Question.FROM_SEGMENT, announcer::portsHave);
    handlers.ticks(() -> !announcer.due.isEmpty(), announcer::tick);
  }

  void mapHas(List<EncodedRule> rules, long now) {
    map = rules;
    look(now);
  }

  void portsHave(List<EncodedRule> rules, long now) {
    ports =
        rules.stream().flatMap(rule -> rule.decode().flatMap(SettledPort::in).stream()).toList();
    look(now);
  }

  private void look(long now) {
    if (ports == null || map == null) {
      return;
    }
    Set<Way> found = ports.isEmpty() ? Set.of() : ways(ports, map);
    // What is up at first is no news, and on a switch that is cut off it may have moved away.
    Set<Way> before = up == null ? found : up;
    up = found;
    due.keySet().retainAll(up);
    up.stream()
        .filter(way -> !before.contains(way))
        .forEach(way -> due.put(way, new Calls(CALLS, now)));
    tick(now);
  }

  private static Set<Way> ways(List<SettledPort> ports, List<EncodedRule> map) {
    // A VLAN's mark has these bits of its uplink's.
    Map<Long, Entry> entries =
        map.stream()
            .map(Entry::of)
            .filter(Objects::nonNull)
            .collect(
                Collectors.toMap(
                    entry -> Vlans.shared(entry.mark()), entry -> entry, (one, _) -> one));
    Set<Way> ways = new HashSet<>();
    for (SettledPort port : ports) {
      Entry guest = entries.get(Vlans.shared(port.mark()));
      Entry uplink = entries.get(Vlans.shared(port.segment()));
      if (guest != null && uplink != null) {
        ways.add(new Way(port, guest, uplink));
      }
    }
    return ways;
  }

  void tick(long now) {
    due.replaceAll((way, calls) -> now < calls.at ? calls : call(way.port, calls, now));
    due.values().removeIf(calls -> calls.left == 0);
  }

  private Calls call(SettledPort port, Calls calls, long now) {
    out.toInterface(
        port.segment(), Headers.arpRequest(Headers.BROADCAST, port.mac(), port.ip(), port.ip()));
    if (!port.ip6().equals(Discovery.UNSPECIFIED)) {
      out.toInterface(port.segment(), Discovery.announce(port.ip6(), port.mac()));
    }
    return new Calls(calls.left - 1, now + APART_MILLIS);
  }
}
