package dev.tern.agent.answer;

import dev.tern.agent.ovs.RestartNotes;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * A few words on what each guest has been told. They outlast the agent and the guest's rules, so
 * that whatever changes meanwhile can be taken back.
 */
final class GuestNotes {
  private static final int MOST_GUESTS = 16_384;

  private final RestartNotes restartNotes;
  private final LinkedHashMap<String, Set<String>> byGuest = new LinkedHashMap<>();
  private boolean changed;

  GuestNotes(RestartNotes restartNotes) {
    this.restartNotes = restartNotes;
    for (String line : restartNotes.lines()) {
      List<String> words = List.of(line.strip().split(" ", -1));
      byGuest.put(words.getFirst(), Set.copyOf(words.subList(1, words.size())));
    }
  }

  Set<String> of(GuestId guest) {
    return byGuest.getOrDefault(guest.name(), Set.of());
  }

  void put(GuestId guest, Set<String> words) {
    changed |= !words.equals(byGuest.putLast(guest.name(), words));
    if (byGuest.size() > MOST_GUESTS) {
      byGuest.pollFirstEntry();
    }
  }

  /** Has the desk leave them for the next agent. */
  GuestNotes keptBy(HandlerRegistry handlers) {
    handlers.ticks(() -> changed, _ -> keep());
    return this;
  }

  private void keep() {
    if (changed) {
      changed = false;
      Set<String> lines = new HashSet<>();
      byGuest.forEach((guest, words) -> lines.add(guest + " " + String.join(" ", words)));
      restartNotes.keep(lines);
    }
  }
}
