package dev.tern.agent.map;

import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.Memo;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.InterfaceMap.Entry;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the map's entries into rules, each under its {@link Hold}. */
final class EntryRules {
  private static final Duration PROBES_APART = Duration.ofMillis(500);

  /** An entry's rules under no hold, and those by which a hold is known. */
  private record Encoded(List<EncodedRule> free, EncodedRule strange, EncodedRule silent) {
    Encoded(Entry entry) {
      this(entry.rules(), Hold.STRANGE.bar(entry), Hold.SILENT.bar(entry));
    }

    Hold holdIn(SwitchView view) {
      return view.has(strange) ? Hold.STRANGE : view.has(silent) ? Hold.SILENT : Hold.NONE;
    }
  }

  private final Holds holds;
  private final Memo<Entry, Encoded> encoded = new Memo<>(Encoded::new);

  /** The guests that strange devices may belong to, by the numbers of their ports. */
  private final Map<Integer, Guest> expected = new HashMap<>();

  /** Kept for when the database is away. */
  private final Map<Entry, String> feeders = new HashMap<>();

  private long probedAt = System.nanoTime();

  EntryRules(Holds holds) {
    this.holds = holds;
  }

  /** To be called at any news, also while the switch has no rules. */
  void begin(Database.@Nullable Reading reading) {
    expected.clear();
    if (reading != null) {
      holds.read(reading.bridge().interfaces());
    }
  }

  /** A guest that only listens would never show that the device is its own. */
  void probe(SwitchView view) {
    if (!expected.isEmpty() && System.nanoTime() - probedAt > PROBES_APART.toNanos()) {
      probedAt = System.nanoTime();
      expected.forEach(
          (number, guest) -> guest.probes().forEach(probe -> view.send(number, probe)));
    }
  }

  /** Without the database, each entry keeps its hold. */
  Set<EncodedRule> of(
      Set<Entry> entries, Set<Entry> held, SwitchView view, Database.@Nullable Reading reading) {
    Map<Integer, Interface> rows = new HashMap<>();
    if (reading != null) {
      reading.bridge().interfaces().forEach(row -> rows.put(row.ofport(), row));
    }
    Map<Integer, Hold> ended = view.takeEnded();
    Map<Entry, Hold> decided = new HashMap<>();
    for (Entry entry : entries) {
      Interface row = rows.get(entry.number());
      SwitchPort port = view.ports().get(entry.number());
      Hold hold = held.contains(entry) ? encoded.of(entry).holdIn(view) : Hold.SILENT;
      if (row != null && port != null) {
        hold = holds.of(row, port, hold, ended.getOrDefault(entry.number(), Hold.NONE));
        feeders.put(entry, row.feeder());
      }
      decided.put(entry, hold);
    }
    holds.keep();
    feeders.keySet().retainAll(entries);
    Set<EncodedRule> rules = rulesUnder(decided, view.guests(decided.containsValue(Hold.STRANGE)));
    Map<String, SwitchPort> ports = new HashMap<>();
    view.ports().values().forEach(port -> ports.put(port.shortName(), port));
    feeders.forEach(
        (entry, name) -> {
          SwitchPort feeder = ports.get(name);
          Hold hold = decided.getOrDefault(entry, Hold.STRANGE);
          if (feeder != null && !feeder.down() && !feeder.muted()) {
            rules.addAll(hold.detour(entry, feeder.number()));
          }
        });
    return rules;
  }

  private Set<EncodedRule> rulesUnder(Map<Entry, Hold> decided, Map<Long, Guest> guests) {
    Set<EncodedRule> rules = new HashSet<>();
    decided.forEach(
        (entry, hold) -> {
          Guest guest = guests.get(entry.mark());
          if (hold == Hold.STRANGE && guest != null) {
            expected.put(entry.number(), guest);
          }
          rules.addAll(hold == Hold.NONE ? encoded.of(entry).free() : hold.rules(entry, guest));
        });
    encoded.endRound();
    return rules;
  }
}
