package dev.tern.agent.map;

import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.RoundCache;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.InterfaceMap.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the map's entries into rules, each under its {@link Hold}. */
final class EntryRules {
  /** An entry's rules under no hold, and the one by which a hold is known. */
  private record Encoded(List<EncodedRule> free, EncodedRule bar) {
    Encoded(Entry entry) {
      this(entry.rules(), Hold.bar(entry));
    }
  }

  private final Holds holds;
  private final EntryStamps stamps = new EntryStamps();
  private final RoundCache<Entry, Encoded> encoded = new RoundCache<>(Encoded::new);

  /** Kept for when the database is away. */
  private final Map<Entry, String> feeders = new HashMap<>();

  EntryRules(Holds holds) {
    this.holds = holds;
  }

  /** Without the database, each entry keeps its hold. */
  Set<EncodedRule> of(
      Set<Entry> entries, Set<Entry> held, SwitchView view, Database.@Nullable Reading reading) {
    Map<Integer, Interface> rows = new HashMap<>();
    if (reading != null) {
      reading.bridge().interfaces().forEach(row -> rows.put(row.ofport(), row));
    }
    Set<Integer> heard = view.takeHeard();
    Map<String, SwitchPort> ports = new HashMap<>();
    view.ports().values().forEach(port -> ports.put(port.shortName(), port));
    feeders.keySet().retainAll(entries);
    Set<EncodedRule> rules = new HashSet<>(stamps.of(entries, held, view));
    for (Entry entry : entries) {
      Interface row = rows.get(entry.number());
      SwitchPort port = view.ports().get(entry.number());
      Encoded own = encoded.of(entry);
      Hold hold = held.contains(entry) && !view.has(own.bar()) ? Hold.NONE : Hold.SILENT;
      if (row != null && port != null) {
        hold = holds.of(row, port, hold, heard.contains(entry.number()));
        feeders.put(entry, row.feeder());
      }
      rules.addAll(hold == Hold.NONE ? own.free() : Hold.rules(entry));
      SwitchPort feeder = ports.get(feeders.get(entry));
      if (feeder != null && !feeder.down() && !feeder.muted()) {
        rules.addAll(hold.detour(entry, feeder.number()));
      }
    }
    holds.keep();
    encoded.endRound();
    return rules;
  }
}
