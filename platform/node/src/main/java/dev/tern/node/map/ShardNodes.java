package dev.tern.node.map;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that run one shard, by name. It has two places, of which one may be empty. A node that
 * is lost keeps its place until another can take it.
 */
public record ShardNodes(@Nullable String first, @Nullable String second, @Nullable Move move) {
  /**
   * A node loads the shard beside its replicas, to take a place once it has.
   *
   * @param first which place it is to take
   * @param yielding the heir has loaded, and the node in that place is to leave the work to its
   *     twin
   */
  public record Move(String heir, boolean first, boolean yielding) {}

  public ShardNodes {
    List<String> names = present(first, second, move == null ? null : move.heir());
    if ((first == null && second == null) || names.stream().distinct().count() < names.size()) {
      throw new IllegalArgumentException("a shard needs a replica, and one at most on a node");
    }
  }

  private static List<String> present(@Nullable String... names) {
    return Stream.of(names).flatMap(Stream::ofNullable).toList();
  }

  public @Nullable String at(boolean firstPlace) {
    return firstPlace ? first : second;
  }

  /** The nodes that have a place, the first one first. */
  public List<String> holders() {
    return present(first, second);
  }

  /** The holders, and then any heir. */
  public List<String> all() {
    return present(first, second, move == null ? null : move.heir());
  }

  /** The node whose place is being taken, if any. */
  public @Nullable String leaver() {
    return move == null ? null : at(move.first());
  }

  /** Gives a place to the node, or empties it. That ends any move. */
  public ShardNodes with(boolean firstPlace, @Nullable String name) {
    return firstPlace ? new ShardNodes(name, second, null) : new ShardNodes(first, name, null);
  }

  public ShardNodes with(@Nullable Move next) {
    return new ShardNodes(first, second, next);
  }
}
