package dev.tern.agent.map;

import dev.tern.agent.answer.Headers;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What tells a port's guest from others.
 *
 * @param macs those that it may send from, except VRRP's, which every tenant's routers have
 * @param ips the single addresses that it may have
 */
record Guest(Set<Long> macs, Set<Integer> ips) {
  /** A virtual router's MAC, without the last byte, which is the router's number. */
  private static final long VRRP = 0x00_00_5e_00_01L;

  /** From the rules of {@link InterfaceMap#ADMIT}. */
  static Map<Long, Guest> byMark(List<EncodedRule> admitting) {
    Map<Long, Guest> guests = new HashMap<>();
    admitting.stream()
        .flatMap(rule -> rule.decode().stream())
        .map(Rule::match)
        .filter(match -> match.value(InterfaceMap.MARK) != Seat.UNMARKED)
        .forEach(
            match ->
                guests
                    .computeIfAbsent(
                        match.value(InterfaceMap.MARK),
                        _ -> new Guest(new HashSet<>(), new HashSet<>()))
                    .admit(match));
    return guests;
  }

  private void admit(Match match) {
    long mac = match.value(MatchField.ETH_SRC);
    if (mac != 0 && mac >>> Byte.SIZE != VRRP) {
      macs.add(mac);
    }
    Match.Term address = match.term(Question.ADDRESS.field());
    if (address != null && address.mask() == Question.ADDRESS.mask()) {
      ips.add((int) address.value());
    }
  }

  /** They make it speak, without giving its MAC away. No ARP cache learns from them. */
  List<byte[]> probes() {
    return ips.stream()
        .map(ip -> Headers.arpRequest(Headers.BROADCAST, Headers.GATEWAY_MAC, 0, ip))
        .toList();
  }
}
