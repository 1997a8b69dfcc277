package dev.tern.input.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tern.node.ClusterFile;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.map.Layer;
import dev.tern.node.map.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Where the controllers are and what each runs.
 *
 * @param voters the names of the input controllers that vote
 */
record ControllerLayout(List<Place> places, List<String> voters, List<Runners> shards) {
  /** The member of an input controller's {@code /status} that names its zone. */
  static final String ZONE = "zone";

  /**
   * One controller.
   *
   * @param inTouch the voters that it hears, or none if it does not say
   * @param unheard the logical controllers that a chassis controller dials in vain
   */
  record Place(
      String name,
      String host,
      String zone,
      boolean serving,
      @Nullable DiskTrouble disk,
      List<String> inTouch,
      List<String> unheard) {
    boolean hears(Place other) {
      return inTouch.isEmpty() || inTouch.contains(other.name);
    }
  }

  /**
   * The nodes that run one shard, its first replica first.
   *
   * @param together those that are ready. Each may reach switches that the other misses
   */
  record Runners(String role, int shard, List<Runner> replicas, @JsonIgnore List<String> together) {
    boolean runsOn(Predicate<String> left) {
      return replicas.stream().anyMatch(it -> it.serving && left.test(it.node))
          || (!together.isEmpty() && together.stream().allMatch(left));
    }
  }

  /**
   * One of them.
   *
   * @param serving whether it could run the shard alone: it is ready, and reaches every switch that
   *     its twin does
   */
  record Runner(String node, boolean serving) {}

  /**
   * @param voters none if the log has not told yet
   */
  static ControllerLayout of(
      ClusterFile cluster,
      ShardMap map,
      List<Member> inputs,
      List<String> voters,
      Map<String, JsonNode> reports) {
    List<Place> places =
        Stream.of(inputs, map.members(Layer.LOGICAL), map.members(Layer.CHASSIS))
            .flatMap(List::stream)
            .map(node -> place(cluster, node, reports.get(node.name())))
            .toList();
    var shards = new ArrayList<Runners>();
    for (Layer layer : Layer.values()) {
      for (int index = 0; index < map.shards(layer).size(); index++) {
        var shard = new Runners(layer.toString(), index, new ArrayList<>(), new ArrayList<>());
        for (String node : map.shards(layer).get(index).holders()) {
          shard.replicas.add(new Runner(node, serves(reports.get(node), index)));
        }
        discountCutOff(shard, reports);
        shards.add(shard);
      }
    }
    return new ControllerLayout(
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
    return new Place(
        node.name(),
        node.host(),
        zone,
        serves(report),
        report == null
            ? null
            : Json.MAPPER.convertValue(report.get(DiskTrouble.MEMBER), DiskTrouble.class),
        names(report, "in_touch"),
        names(report, "unheard_logical"));
  }

  private static List<String> names(@Nullable JsonNode report, String field) {
    return Stream.ofNullable(report)
        .flatMap(it -> it.path(field).valueStream())
        .map(JsonNode::asString)
        .toList();
  }

  private static boolean serves(@Nullable JsonNode report) {
    return report != null && report.path("ready").asBoolean(false);
  }

  /** A node that is loading a new shard is not ready, but serves those that it had. */
  private static boolean serves(@Nullable JsonNode report, int shard) {
    if (report == null || !report.has("shards")) {
      return serves(report);
    }
    return saidOf(report, shard).anyMatch(it -> servesIn(report, it));
  }

  static boolean servesAShard(JsonNode report) {
    return report.path("shards").valueStream().anyMatch(it -> servesIn(report, it));
  }

  private static boolean servesIn(JsonNode report, JsonNode shard) {
    return serves(report)
        || (!report.hasNonNull("detail")
            && shard.path("loaded").asBoolean(false)
            && shard.path("inputs_connected").asInt(1) > 0);
  }

  /** Only its twin can tell that a replica is cut off from switches, and that they are not dead. */
  private static void discountCutOff(Runners shard, Map<String, JsonNode> reports) {
    ToIntFunction<Runner> reached =
        runner -> runner.serving ? count("connected", reports.get(runner.node), shard.shard) : 0;
    int most = shard.replicas.stream().mapToInt(reached).max().orElse(0);
    shard.replicas.stream().filter(Runner::serving).map(Runner::node).forEach(shard.together::add);
    boolean twins = shard.together.size() > 1;
    shard.replicas.replaceAll(
        it ->
            reached.applyAsInt(it) < most
                    || (twins && count("missed", reports.get(it.node), shard.shard) > 0)
                ? new Runner(it.node, false)
                : it);
  }

  private static int count(String field, @Nullable JsonNode report, int shard) {
    return saidOf(report, shard).mapToInt(it -> it.path(field).asInt(0)).sum();
  }

  private static Stream<JsonNode> saidOf(@Nullable JsonNode report, int shard) {
    return Stream.ofNullable(report)
        .flatMap(it -> it.path("shards").valueStream())
        .filter(it -> it.path("shard").asInt() == shard);
  }

  @Nullable String zoneOf(String name) {
    return places.stream()
        .filter(it -> it.name.equals(name))
        .map(Place::zone)
        .findAny()
        .orElse(null);
  }

  /** Whether no majority should count on this node, since its disk is slow or full. */
  boolean hasUnfitDisk(String name) {
    return places.stream()
        .anyMatch(it -> it.name.equals(name) && it.disk != null && it.disk.unfit());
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

  /**
   * Whether every shard has a replica that serves, is among those that are left, and hears such a
   * replica of each logical shard.
   */
  boolean installs(Predicate<String> left) {
    List<String> starved =
        places.stream()
            .filter(
                place ->
                    !place.unheard.isEmpty()
                        && !staffed(left.and(node -> !place.unheard.contains(node))))
            .map(Place::name)
            .toList();
    return staffed(left.and(node -> !starved.contains(node)));
  }

  private boolean staffed(Predicate<String> counts) {
    return shards.stream().allMatch(shard -> shard.runsOn(counts));
  }
}
