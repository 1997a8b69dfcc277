package dev.tern.consensus;

import dev.tern.consensus.gate.Voters;
import io.prometheus.metrics.core.metrics.Gauge;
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
  private static final Gauge REFUSING =
      Gauge.builder()
          .name("tern_input_disks_full")
          .help("1 while this input controller saves only revocations, since no majority has room")
          .register();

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
    REFUSING.set(refusal == null ? 0 : 1);
  }

  /** For any thread. */
  @Nullable String refusal() {
    return refusal;
  }
}
