package dev.tern.input.status;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Where the controllers are and what each runs. A node's own report counts before the cluster file,
 * since it may be of another release, or have been started from another file.
 *
 * @param voters the names of the input controllers that vote
 */
record Spread(List<Place> places, List<String> voters, List<Runners> shards) {
  /** The member of an input controller's {@code /status} that names its zone. */
  static final String ZONE = "zone";

  /**
   * One controller.
   *
   * @param inTouch the voters that it hears, or none if it does not say
   */
  record Place(String name, String host, String zone, boolean serving, List<String> inTouch) {
    boolean hears(Place other) {
      return inTouch.isEmpty() || inTouch.contains(other.name);
    }
  }

  /** The nodes that run one shard, its first replica first. */
  record Runners(String role, int shard, List<Runner> replicas) {}

  /**
   * One of them.
   *
   * @param serving whether it could run the shard alone: it is ready, and reaches as many switches
   *     as its twin
   */
  record Runner(String node, boolean serving) {}

  /**
   * @param voters none if the log has not told yet
   */
  static Spread of(
      ClusterFile cluster,
      List<Member> inputs,
      List<String> voters,
      Map<String, JsonNode> reports) {
    List<Place> places =
        Stream.of(inputs, cluster.logical(), cluster.chassis())
            .flatMap(List::stream)
            .map(node -> place(cluster, node, reports.get(node.name())))
            .toList();
    var shards = new ArrayList<Runners>();
    addShards(shards, "logical", cluster, cluster.logical(), reports);
    addShards(shards, "chassis", cluster, cluster.chassis(), reports);
    return new Spread(
        places, voters.isEmpty() ? inputs.stream().map(Member::name).toList() : voters, shards);
  }

  /** The log gives an input controller's address, and not its zone. */
  private static Place place(ClusterFile cluster, Member node, @Nullable JsonNode report) {
    String filed =
        cluster.inputs().stream()
            .filter(input -> input.name().equals(node.name()) && input.host().equals(node.host()))
            .findFirst()
            .orElse(node)
            .zoneOrHost();
    String zone = report == null ? filed : report.path(ZONE).stringValue(filed);
    List<String> inTouch =
        Stream.ofNullable(report)
            .flatMap(it -> it.path("in_touch").valueStream())
            .map(JsonNode::asString)
            .toList();
    return new Place(node.name(), node.host(), zone, serves(report), inTouch);
  }

  private static boolean serves(@Nullable JsonNode report) {
    return report != null && report.path("ready").asBoolean(false);
  }

  private static void addShards(
      List<Runners> all,
      String role,
      ClusterFile cluster,
      List<Member> layer,
      Map<String, JsonNode> reports) {
    List<List<Replica>> filed = cluster.shards(layer);
    List<Runners> shards =
        IntStream.range(0, filed.size())
            .mapToObj(shard -> new Runners(role, shard, new ArrayList<>()))
            .toList();
    for (int index = 0; index < layer.size(); index++) {
      Member node = layer.get(index);
      JsonNode report = reports.get(node.name());
      IntStream own =
          report != null && report.has("shards")
              ? report.get("shards").valueStream().mapToInt(each -> each.path("shard").asInt())
              : IntStream.range(0, filed.size())
                  .filter(
                      shard -> filed.get(shard).stream().anyMatch(it -> it.member().equals(node)));
      for (int shard : own.filter(shard -> shard < shards.size()).toArray()) {
        List<Runner> runners = shards.get(shard).replicas;
        boolean first = shard % layer.size() == index;
        runners.add(first ? 0 : runners.size(), new Runner(node.name(), serves(report)));
      }
    }
    shards.forEach(shard -> discountCutOff(shard, reports));
    all.addAll(shards);
  }

  /** Only its twin can tell that a replica is cut off from switches, and that they are not dead. */
  private static void discountCutOff(Runners shard, Map<String, JsonNode> reports) {
    ToIntFunction<Runner> reached =
        runner -> runner.serving ? connected(reports.get(runner.node), shard.shard) : 0;
    int most = shard.replicas.stream().mapToInt(reached).max().orElse(0);
    shard.replicas.replaceAll(
        it -> reached.applyAsInt(it) < most ? new Runner(it.node, false) : it);
  }

  private static int connected(@Nullable JsonNode report, int shard) {
    return Stream.ofNullable(report)
        .flatMap(it -> it.path("shards").valueStream())
        .filter(it -> it.path("shard").asInt() == shard)
        .mapToInt(it -> it.path("connected").asInt(0))
        .sum();
  }

  @Nullable String zoneOf(String name) {
    return places.stream()
        .filter(it -> it.name.equals(name))
        .map(Place::zone)
        .findAny()
        .orElse(null);
  }

  /**
   * Whether most voters serve, are among those that are left, and are in touch with one of them.
   */
  boolean saves(Predicate<String> left) {
    List<Place> serving =
        places.stream()
            .filter(place -> place.serving && voters.contains(place.name) && left.test(place.name))
            .toList();
    return serving.stream()
        .mapToLong(one -> serving.stream().filter(it -> it.hears(one) && one.hears(it)).count())
        .anyMatch(backers -> 2 * backers > voters.size());
  }

  /** Whether every shard has a replica that serves, and is among those that are left. */
  boolean installs(Predicate<String> left) {
    return shards.stream()
        .allMatch(
            shard -> shard.replicas.stream().anyMatch(it -> it.serving && left.test(it.node)));
  }
}
