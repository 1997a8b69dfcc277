package dev.tern.consensus.gate;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The members as one log has them. An empty log has those of the cluster file.
 *
 * @param former the members before a change that is under way; else empty
 */
public record Voters(List<String> current, List<String> former) {
  public Stream<String> all() {
    return Stream.concat(current.stream(), former.stream());
  }

  public boolean contains(String name) {
    return current.contains(name) || former.contains(name);
  }

  /** Whether these could be all who saved some entry. */
  boolean anyMajority(Predicate<String> chosen) {
    return majority(current, chosen) || majority(former, chosen);
  }

  public static boolean majority(Collection<String> members, Predicate<String> chosen) {
    return members.stream().filter(chosen).count() > members.size() / 2;
  }
}
