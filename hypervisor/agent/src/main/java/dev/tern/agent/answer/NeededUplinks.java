package dev.tern.agent.answer;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells a listener the marks of all uplinks and VLANs that the switch's rules use. */
final class NeededUplinks {
  private final Consumer<Set<Long>> listener;
  private Set<Long> byAddresses = Set.of();
  private Set<Long> byPorts = Set.of();

  NeededUplinks(HandlerRegistry handlers, Consumer<Set<Long>> listener) {
    this.listener = listener;
    handlers.reads(Question.FROM_SEGMENT, (rules, _) -> portsHave(rules));
  }

  void addressesNeed(Set<Long> marks) {
    byAddresses = marks;
    tell();
  }

  private void portsHave(List<EncodedRule> rules) {
    Set<Long> before = byPorts;
    byPorts =
        rules.stream()
            .flatMap(rule -> rule.decode().stream())
            .map(rule -> rule.match().value(InterfaceMap.MARK))
            .collect(Collectors.toSet());
    if (!byPorts.equals(before)) {
      tell();
    }
  }

  private void tell() {
    listener.accept(
        Stream.concat(byAddresses.stream(), byPorts.stream()).collect(Collectors.toSet()));
  }
}
