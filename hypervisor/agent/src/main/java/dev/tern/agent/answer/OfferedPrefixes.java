package dev.tern.agent.answer;

import dev.tern.agent.answer.Advertisement.Prefix;
import dev.tern.agent.ovs.Bequest;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The prefixes that each guest may still prefer. They outlast the agent and the guest's rules, so
 * that one which changes meanwhile can be taken back.
 */
final class OfferedPrefixes {
  private static final int MOST_GUESTS = 16_384;
  private static final Pattern LINE = Pattern.compile("(.+) (\\p{XDigit}{16}) (true|false)");

  private final Bequest bequest;
  private final LinkedHashMap<String, Set<Prefix>> byGuest = new LinkedHashMap<>();
  private boolean changed;

  OfferedPrefixes(Bequest bequest) {
    this.bequest = bequest;
    bequest.lines().stream()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .forEach(
            line ->
                byGuest
                    .computeIfAbsent(line.group(1), _ -> new HashSet<>())
                    .add(
                        new Prefix(
                            HexFormat.fromHexDigitsToLong(line.group(2)),
                            Boolean.parseBoolean(line.group(3)))));
  }

  Set<Prefix> of(String guest) {
    return byGuest.getOrDefault(guest, Set.of());
  }

  void put(String guest, Set<Prefix> prefixes) {
    changed |= !prefixes.equals(byGuest.putLast(guest, prefixes));
    if (byGuest.size() > MOST_GUESTS) {
      byGuest.pollFirstEntry();
    }
  }

  /** Leaves them for the next agent. */
  void keep() {
    if (changed) {
      changed = false;
      Set<String> lines = new HashSet<>();
      byGuest.forEach(
          (guest, prefixes) ->
              prefixes.forEach(
                  it ->
                      lines.add(
                          guest + " " + HexFormat.of().toHexDigits(it.high()) + " " + it.slaac())));
      bequest.keep(lines);
    }
  }
}
