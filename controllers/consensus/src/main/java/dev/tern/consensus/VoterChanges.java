package dev.tern.consensus;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Where in the log each name last joined or left the voters, or somewhat after that. A request to
 * change them can be held up for any time, and must not undo a later one. Used on the loop.
 */
final class VoterChanges {
  private final Map<String, Long> movedAt = new HashMap<>();
  private Set<String> voters = Set.of();

  /** Nothing is known of moves up to here. */
  private long firstNotedAt;

  void note(Collection<String> now, LongSupplier lastIndex) {
    if (voters.isEmpty()) {
      firstNotedAt = lastIndex.getAsLong();
    }
    for (String name : differences(now)) {
      movedAt.put(name, lastIndex.getAsLong());
    }
    voters = Set.copyOf(now);
  }

  /** Whether a request that was made at this index might reverse a move that came after it. */
  boolean undoneBy(Set<String> wanted, long madeAt) {
    return differences(wanted).stream()
        .anyMatch(name -> movedAt.getOrDefault(name, firstNotedAt) > madeAt);
  }

  private List<String> differences(Collection<String> others) {
    return Stream.concat(voters.stream(), others.stream())
        .filter(name -> voters.contains(name) != others.contains(name))
        .toList();
  }
}
