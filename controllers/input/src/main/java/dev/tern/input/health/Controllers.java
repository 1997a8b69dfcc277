package dev.tern.input.health;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.map.ShardMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to the cluster now. Any thread may ask.
 *
 * @param self this input controller's name
 * @param voters the input controllers of the log, which may have changed since the file was read
 * @param leader gives the leader's name, if there is one
 */
public record Controllers(
    ClusterFile file,
    String self,
    Supplier<List<Member>> voters,
    Supplier<@Nullable String> leader,
    MapView maps) {
  /** For a cluster whose log has no map. */
  public Controllers(
      ClusterFile file,
      String self,
      Supplier<List<Member>> voters,
      Supplier<@Nullable String> leader) {
    this(file, self, voters, leader, new MapView(file, () -> null));
  }

  public ShardMap map() {
    return maps.get();
  }

  /** Those of the cluster file, and any that have joined since. */
  public List<Member> inputs() {
    Map<String, Member> byName = new LinkedHashMap<>();
    file.inputs().forEach(listed -> byName.put(listed.name(), listed));
    voters.get().forEach(voter -> byName.put(voter.name(), voter));
    return List.copyOf(byName.values());
  }

  /** The logical and chassis controllers. */
  public List<Member> lower() {
    return map().members();
  }

  Optional<Member> named(String name) {
    return Stream.concat(inputs().stream(), lower().stream())
        .filter(member -> member.name().equals(name))
        .findFirst();
  }
}
