package dev.tern.agent.map;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.EntryStamp;
import dev.tern.universal.InterfaceMap.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives each entry its {@link EntryStamp}. One that has stayed in the map keeps it, so that a
 * controller which saw its device go can still strike it out.
 */
final class EntryStamps {
  /** With the {@link SwitchView#ticket} of its port at the last look. */
  private record Stamped(EncodedRule rule, long ticket) {}

  private Map<Entry, Stamped> last = Map.of();

  /** The held entries are those that the switch has. */
  List<EncodedRule> of(Set<Entry> entries, Set<Entry> held, SwitchView view) {
    List<EntryStamp> inherited = last.keySet().containsAll(held) ? List.of() : view.stamps();
    Map<Entry, Stamped> now = new HashMap<>();
    for (Entry entry : entries) {
      long ticket = view.ticket(entry.number());
      Stamped known = last.get(entry);
      boolean stayed = held.contains(entry);
      EncodedRule rule =
          known != null && (stayed || known.ticket() == ticket)
              ? known.rule()
              : foundOrNew(entry, stayed ? inherited : List.of()).rule();
      now.put(entry, new Stamped(rule, ticket));
    }
    last = now;
    return now.values().stream().map(Stamped::rule).toList();
  }

  private static EntryStamp foundOrNew(Entry entry, List<EntryStamp> among) {
    return among.stream()
        .filter(stamp -> stamp.number() == entry.number() && stamp.mark() == entry.mark())
        .findAny()
        .orElseGet(
            () ->
                new EntryStamp(
                    entry.number(), entry.mark(), ThreadLocalRandom.current().nextLong()));
  }
}
