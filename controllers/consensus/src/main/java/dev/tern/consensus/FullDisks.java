package dev.tern.consensus;

import dev.tern.consensus.gate.Voters;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which members' disks are full. While a majority can do without them, changes go on. Otherwise
 * their reserves are kept for the log's own entries, so that reads and installs go on.
 */
final class FullDisks {
  private final Set<String> full = new TreeSet<>();
  private volatile @Nullable String refusal;

  /** On the loop, as is {@link #tick}. */
  void heard(String member, boolean isFull) {
    if (isFull) {
      full.add(member);
    } else {
      full.remove(member);
    }
  }

  void tick(List<String> members, Predicate<String> present) {
    full.removeIf(name -> !members.contains(name) || !present.test(name));
    refusal =
        full.isEmpty()
                || Voters.majority(members, name -> present.test(name) && !full.contains(name))
            ? null
            : "the disk of %s is full".formatted(String.join(" and of ", full));
  }

  /** For any thread. */
  @Nullable String refusal() {
    return refusal;
  }
}
