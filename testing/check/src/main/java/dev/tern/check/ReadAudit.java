package dev.tern.check;

import dev.tern.check.ClientHistory.Read;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * Checks that each read shows its resource as it stood after some group, and that this group is no
 * older than any that had been acknowledged when the read was sent.
 */
final class ReadAudit {
  private final PriorityQueue<Read> notYetDue =
      new PriorityQueue<>(Comparator.comparingLong(Read::atLeast));
  private final List<Read> unexplained = new ArrayList<>();
  private final Function<String, Optional<JsonNode>> replayed;
  private final int count;

  /** {@code replayed} gives the resource at a path, as the replay now has it. */
  ReadAudit(List<Read> reads, Function<String, Optional<JsonNode>> replayed) {
    this.replayed = replayed;
    notYetDue.addAll(reads);
    count = reads.size();
  }

  void afterGroup(long group, Set<String> tenantsChanged) {
    unexplained.removeIf(read -> tenantsChanged.contains(read.tenant()) && agrees(read));
    while (!notYetDue.isEmpty() && notYetDue.element().atLeast() <= group) {
      Read read = notYetDue.remove();
      if (!agrees(read)) {
        unexplained.add(read);
      }
    }
  }

  /** Reports the reads that no group explained, and returns how many reads were judged. */
  int finish(Findings findings) {
    for (Read read : unexplained) {
      findings.add(
          Promise.RIGHT_ANSWERS,
          "a read of "
              + read.path()
              + " after group "
              + read.atLeast()
              + " was acknowledged gave "
              + Objects.toString(read.resource(), "404"));
    }
    return count - notYetDue.size();
  }

  private boolean agrees(Read read) {
    return replayed.apply(read.path()).equals(Optional.ofNullable(read.resource()));
  }
}
