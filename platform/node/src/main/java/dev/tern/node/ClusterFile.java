package dev.tern.node;

import static dev.tern.node.Suggestions.quote;

import dev.tern.node.Member.Service;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * The description of a deployment, the same on every node.
 *
 * @param operatorTokenSha256 the operator token's SHA-256, in hex
 * @param tls the folder with {@code ca.pem} and each node's {@code NAME.pem} and {@code NAME.key}
 * @param plaintext allows links off loopback without TLS
 */
public record ClusterFile(
    int format,
    String operatorTokenSha256,
    @Nullable String tls,
    boolean plaintext,
    List<Member> inputs,
    List<Member> logical,
    List<Member> chassis,
    Tuning tuning) {
  public static final int FORMAT = 1;
  public static final String USUAL_NAME = "deployment.json";

  public ClusterFile {
    require(format == FORMAT, "format must be " + FORMAT);
    require(operatorTokenSha256 != null, "operator_token_sha256 is missing");
    tuning = tuning == null ? Tuning.DEFAULTS : tuning;
    var names = new HashSet<String>();
    var zones = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    for (List<Member> layer : Arrays.asList(inputs, logical, chassis)) {
      require(layer != null && !layer.isEmpty(), "inputs, logical and chassis each need a node");
      for (Member member : layer) {
        require(member != null && member.name() != null, "a node needs a name");
        requireWord("name", member.name());
        String zone = member.zone();
        if (zone != null) {
          requireWord("zone", zone);
          String spelt = zones.computeIfAbsent(zone, same -> same);
          require(
              spelt.equals(zone),
              "the zones %s and %s differ only in case".formatted(quote(spelt), quote(zone)));
        }
        require(
            member.host().matches("(?U)\\S+"),
            member.name() + " needs a host, with no spaces in it");
        require(names.add(member.name()), "two nodes are named " + member.name());
        require(
            member.port() > 0 && member.port() <= 65536 - Member.PORTS,
            member.name() + " needs a port from 1 to " + (65536 - Member.PORTS));
      }
    }
  }

  private static void requireWord(String what, String text) {
    require(
        text.matches("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.-]*"),
        "the %s %s must be letters, digits, '_', '.' and '-'".formatted(what, quote(text)));
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** For a file that people edit: it may have comments and trailing commas, but no field twice. */
  public static ObjectReader reader() {
    return Json.MAPPER
        .readerFor(ClusterFile.class)
        .withFeatures(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
        .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
  }

  public static ClusterFile read(Path file) {
    ClusterFile cluster = reader().readValue(file);
    require(cluster != null, file + " describes no cluster");
    return cluster;
  }

  /** The same settings for other nodes. */
  public ClusterFile with(List<Member> inputs, List<Member> logical, List<Member> chassis) {
    return new ClusterFile(
        format, operatorTokenSha256, tls, plaintext, inputs, logical, chassis, tuning);
  }

  public void requireDistinctPorts() {
    var users = new HashMap<String, String>();
    for (Member member : members()) {
      for (int port = member.port(); port < member.port() + Member.PORTS; port++) {
        String other = users.put(member.host() + ":" + port, member.name());
        if (other != null) {
          throw new IllegalArgumentException(
              "%s and %s would share port %d; each node takes %d ports"
                  .formatted(other, member.name(), port, Member.PORTS));
        }
      }
    }
  }

  /** Every controller, layer by layer. */
  public List<Member> members() {
    return Stream.of(inputs, logical, chassis).flatMap(List::stream).toList();
  }

  public Member member(String name) {
    return members().stream()
        .filter(member -> member.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the cluster file has no node "
                        + name
                        + Suggestions.choices(
                            name, members().stream().map(Member::name).toList())));
  }

  public Endpoint endpoint(Member member, Service service) {
    return new Endpoint(member.host(), member.port() + service.offset, tls != null);
  }

  /** Where the shards of {@link #logical} or {@link #chassis} run. */
  public Placement placement(List<Member> layer) {
    return layer.equals(chassis) ? Placement.chassis(layer) : Placement.logical(layer);
  }

  private List<Replica> replicas(List<Member> layer, Placement placement, int shardIndex) {
    var shard = new Shard(shardIndex, placement.shards());
    int[] nodes = placement.nodesOf(shardIndex);
    return IntStream.range(0, nodes.length)
        .mapToObj(
            copy -> {
              Member member = layer.get(nodes[copy]);
              var service = copy == 0 ? Service.FIRST_REPLICA : Service.SECOND_REPLICA;
              return new Replica(member, shard, copy == 0, endpoint(member, service));
            })
        .toList();
  }

  /** The replicas of each shard of {@link #logical} or {@link #chassis}, the first one first. */
  public List<List<Replica>> shards(List<Member> layer) {
    Placement placement = placement(layer);
    return IntStream.range(0, placement.shards())
        .mapToObj(shard -> replicas(layer, placement, shard))
        .toList();
  }

  /** The replicas that one node of {@link #logical} or {@link #chassis} runs. */
  public List<Replica> replicasOn(List<Member> layer, String name) {
    require(layer.contains(member(name)), name + " belongs to another layer");
    return shards(layer).stream()
        .flatMap(List::stream)
        .filter(replica -> replica.member().name().equals(name))
        .toList();
  }
}
