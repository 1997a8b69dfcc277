package dev.tern.agent.map;

import dev.tern.agent.answer.Headers;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A port's own addresses. */
record Guest(long mac, int ip) {
  /** From the rules of {@link InterfaceMap#ADMIT}. */
  static Map<Long, Guest> byMark(List<EncodedRule> admitting) {
    Map<Long, Guest> guests = new HashMap<>();
    admitting.stream()
        .flatMap(rule -> rule.decode().stream())
        .sorted(Comparator.comparingInt(Rule::priority))
        .map(Rule::match)
        .forEach(
            match ->
                guests.put(
                    match.value(InterfaceMap.MARK),
                    new Guest(
                        match.value(MatchField.ETH_SRC),
                        (int) match.value(Question.ADDRESS.field()))));
    guests.remove(Seat.UNMARKED);
    return guests;
  }

  /** Makes it speak, without giving its MAC away. No ARP cache learns from it. */
  byte[] probe() {
    return Headers.arpRequest(Headers.BROADCAST, Headers.GATEWAY_MAC, 0, ip);
  }
}
