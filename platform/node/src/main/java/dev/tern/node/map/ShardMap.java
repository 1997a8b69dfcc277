package dev.tern.node.map;

import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.Replica;
import dev.tern.node.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who runs what. The map is advice: no record's bytes depend on it, so a node that acts on an old
 * one costs time, and never a right answer.
 *
 * @param number rises by one with each change in the log. A map that a cluster file implies has 0
 * @param logical the nodes of each logical shard
 * @param chassis the nodes of each chassis shard
 * @param removed the names of the nodes that were last removed, which old cluster files still have
 */
public record ShardMap(
    long number,
    List<Node> nodes,
    List<ShardNodes> logical,
    List<ShardNodes> chassis,
    List<String> removed) {
  private static final int MOST_REMOVED = 1000;

  /**
   * A logical or chassis controller.
   *
   * @param filed it came from the cluster file, and was not added later
   * @param draining it is to give up its shards, and get none
   */
  public record Node(Member member, Layer layer, boolean filed, boolean draining) {
    public String name() {
      return member.name();
    }

    /** Its layer and address, in words. */
    public String whereabouts() {
      return "a %s controller at %s".formatted(layer, Endpoint.spell(member.host(), member.port()));
    }

    public boolean standsLike(Node other) {
      return whereabouts().equalsIgnoreCase(other.whereabouts());
    }

    public Node draining(boolean wanted) {
      return new Node(member, layer, filed, wanted);
    }
  }

  public ShardMap {
    nodes = List.copyOf(nodes);
    logical = List.copyOf(logical);
    chassis = List.copyOf(chassis);
    removed = List.copyOf(removed);
    var layers = new HashMap<String, Layer>();
    for (Node node : nodes) {
      if (layers.put(node.name(), node.layer()) != null) {
        throw new IllegalArgumentException("two nodes are named " + node.name());
      }
    }
    for (Layer layer : Layer.values()) {
      for (ShardNodes copies : layer == Layer.LOGICAL ? logical : chassis) {
        if (!copies.all().stream().allMatch(name -> layers.get(name) == layer)) {
          throw new IllegalArgumentException(copies.all() + " are not all " + layer + " nodes");
        }
      }
    }
  }

  /** The map with which a cluster of this file begins. */
  public static ShardMap of(ClusterFile file) {
    return new ShardMap(
        0,
        Stream.concat(
                file.logical().stream().map(it -> new Node(it, Layer.LOGICAL, true, false)),
                file.chassis().stream().map(it -> new Node(it, Layer.CHASSIS, true, false)))
            .toList(),
        dealt(file, file.logical()),
        dealt(file, file.chassis()),
        List.of());
  }

  private static List<ShardNodes> dealt(ClusterFile file, List<Member> layer) {
    return file.shards(layer).stream()
        .map(
            pair ->
                new ShardNodes(
                    pair.getFirst().member().name(),
                    pair.size() > 1 ? pair.getLast().member().name() : null,
                    null))
        .toList();
  }

  public List<ShardNodes> shards(Layer layer) {
    return layer == Layer.LOGICAL ? logical : chassis;
  }

  public List<Node> nodes(Layer layer) {
    return nodes.stream().filter(node -> node.layer() == layer).toList();
  }

  /** Layer by layer. */
  public List<Member> members() {
    return Stream.of(Layer.values()).map(this::members).flatMap(List::stream).toList();
  }

  public List<Member> members(Layer layer) {
    return nodes(layer).stream().map(Node::member).toList();
  }

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public boolean hasChassisShardsOf(ShardMap other) {
    return chassis.size() == other.chassis.size();
  }

  /** Whether a file has one of these nodes, or only former ones. If not, it is a second tier's. */
  public boolean isTierOf(ShardMap filed) {
    return nodes.stream().anyMatch(node -> filed.node(node.name()).isPresent())
        || filed.nodes.stream().allMatch(node -> removed.contains(node.name()));
  }

  /** How many nodes have a place in some shard. */
  public int holders(Layer layer) {
    return (int) shards(layer).stream().flatMap(it -> it.holders().stream()).distinct().count();
  }

  /** Whether a node of this name was removed, and none has been added since. */
  public boolean hasRemoved(String name) {
    return removed.contains(name) && node(name).isEmpty();
  }

  /** Whether the node has given up all its shards, and gets none. */
  public boolean drained(String name) {
    return node(name).filter(it -> it.draining && wanted(it.layer, name).isEmpty()).isPresent();
  }

  /** Whether each layer has a node of such a name. */
  public boolean inEachLayer(Predicate<String> some) {
    return Stream.of(Layer.values())
        .allMatch(layer -> nodes(layer).stream().map(Node::name).anyMatch(some));
  }

  public boolean moving(Layer layer) {
    return shards(layer).stream().anyMatch(copies -> copies.move() != null);
  }

  /**
   * A node that came from a cluster file is where this reader's file says, which may be a proxy.
   */
  public ShardMap seenFrom(ClusterFile file) {
    var listed = new HashMap<String, Member>();
    file.members().forEach(member -> listed.put(member.name(), member));
    var seen = new ArrayList<>(nodes);
    seen.replaceAll(
        it ->
            it.filed
                ? new Node(listed.getOrDefault(it.name(), it.member), it.layer, true, it.draining)
                : it);
    return new ShardMap(number, seen, logical, chassis, removed);
  }

  /** The shards in which the node has a place. */
  public SortedSet<Integer> held(Layer layer, String name) {
    return where(layer, copies -> copies.holders().contains(name));
  }

  /** The shards that the node must load: those that it holds, and those of which it is the heir. */
  public SortedSet<Integer> wanted(Layer layer, String name) {
    return where(layer, copies -> copies.all().contains(name));
  }

  /** The shards of which the node is the heir. */
  public SortedSet<Integer> inherited(Layer layer, String name) {
    return where(layer, copies -> copies.move() != null && copies.move().heir().equals(name));
  }

  /** The shards that the node is about to lose, and should leave to their twins. */
  public SortedSet<Integer> yielding(Layer layer, String name) {
    return where(
        layer,
        copies ->
            copies.move() != null && copies.move().yielding() && name.equals(copies.leaver()));
  }

  private SortedSet<Integer> where(Layer layer, Predicate<ShardNodes> test) {
    return IntStream.range(0, shards(layer).size())
        .filter(shard -> test.test(shards(layer).get(shard)))
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * The replicas that have a place in a shard, the first one first.
   *
   * @param file says only whether there is TLS
   */
  public List<Replica> replicas(Layer layer, int shard, ClusterFile file) {
    return shards(layer).get(shard).holders().stream()
        .map(name -> replica(layer, shard, name, file))
        .toList();
  }

  /** The replica that a holder runs, or that an heir will. */
  public Replica replica(Layer layer, int shard, String name, ClusterFile file) {
    ShardNodes copies = shards(layer).get(shard);
    ShardNodes.Move move = copies.move();
    boolean first =
        (move != null && move.heir().equals(name)) ? move.first() : name.equals(copies.first());
    Member member = node(name).orElseThrow().member();
    return new Replica(
        member,
        new Shard(shard, shards(layer).size()),
        first,
        file.endpoint(member, first ? Service.FIRST_REPLICA : Service.SECOND_REPLICA));
  }

  /** Where each logical shard's stream is served: by its holders, and then by any heir. */
  public List<List<Endpoint>> senders(ClusterFile file) {
    return IntStream.range(0, logical.size())
        .mapToObj(
            shard ->
                logical.get(shard).all().stream()
                    .map(name -> replica(Layer.LOGICAL, shard, name, file).endpoint())
                    .toList())
        .toList();
  }

  /** The same with other nodes for one shard. */
  public ShardMap with(Layer layer, int shard, ShardNodes copies) {
    var shards = new ArrayList<>(shards(layer));
    shards.set(shard, copies);
    return with(layer, shards);
  }

  public ShardMap with(Layer layer, List<ShardNodes> shards) {
    return layer == Layer.LOGICAL
        ? new ShardMap(number, nodes, shards, chassis, removed)
        : new ShardMap(number, nodes, logical, shards, removed);
  }

  /** Adds the node, or replaces the one of its name. */
  public ShardMap with(Node node) {
    var next = new ArrayList<>(nodes);
    node(node.name())
        .ifPresentOrElse(old -> next.set(next.indexOf(old), node), () -> next.add(node));
    return new ShardMap(number, next, logical, chassis, removed);
  }

  /** The node must have no shard. */
  public ShardMap without(String name) {
    var gone = new ArrayList<>(removed);
    gone.remove(name);
    gone.addFirst(name);
    return new ShardMap(
        number,
        nodes.stream().filter(it -> !it.name().equals(name)).toList(),
        logical,
        chassis,
        gone.stream().limit(MOST_REMOVED).toList());
  }

  /** This tier's map as the successor of another's, whose nodes then count as removed. */
  public ShardMap replacing(ShardMap former) {
    List<String> gone =
        Stream.concat(former.nodes.stream().map(Node::name), former.removed.stream())
            .filter(name -> node(name).isEmpty())
            .distinct()
            .limit(MOST_REMOVED)
            .toList();
    return new ShardMap(former.number + 1, nodes, logical, chassis, gone);
  }

  public ShardMap numbered(long next) {
    return new ShardMap(next, nodes, logical, chassis, removed);
  }
}
