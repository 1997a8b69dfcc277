package dev.tern.universal;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An outside address or IPv6 prefix that a gateway's rule gives it.
 *
 * @param mac the address's own, or for a prefix its router's
 */
public record Holding(Place place, long mac, long router, EncodedRule rule) {
  /** An address, or the high half of a prefix, on the uplink with this mark. */
  public record Place(long mark, int bytes, long entry) {
    public boolean isPrefix() {
      return bytes == Long.BYTES;
    }
  }

  /** Takes rules of {@link Question#OUTSIDE} or {@link Question#PREFIXES}. */
  public static Map<Place, Holding> in(List<EncodedRule> rules) {
    Map<Place, Holding> found = new HashMap<>();
    for (EncodedRule encoded : rules) {
      for (Rule rule : encoded.decode().stream().toList()) {
        Match match = rule.match();
        long mark = match.value(InterfaceMap.MARK);
        long mac = Question.loadedBy(rule, Question.MAC.field());
        Place place =
            rule.table() == Question.PREFIXES
                ? new Place(mark, Long.BYTES, match.value(Question.HOP6_HIGH))
                : new Place(mark, Integer.BYTES, (int) match.value(Question.ADDRESS.field()));
        if (mark != Seat.UNMARKED && mac != 0) {
          long router = Question.loadedBy(rule, Question.ROUTER);
          found.put(place, new Holding(place, mac, router, encoded));
        }
      }
    }
    return found;
  }
}
