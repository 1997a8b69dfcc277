package dev.tern.cli.parts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.file.OperationFiles;
import dev.tern.config.RandomChanges;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Form;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Schema;
import dev.tern.config.store.Catalog;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** The export of a random state applies in small parts, to its own cluster and to a new one. */
class ExportRoundTripTest {
  /** Patches for what {@link RandomChanges} leaves out. Each N is a number that no other has. */
  private static final Map<Kind, String> FURTHER_FIELDS =
      Map.of(
          Kind.SWITCH,
          """
          [{"zone": "zone-N"}, {"adopt_from": "00000000000000ab"}, {"ovsdb": "tcp:192.0.2.1:N"}]""",
          Kind.TENANT,
          """
          [{"quota": {"ports": 100, "routers": 9}}, {"share": 3}]""",
          Kind.EXTERNAL_NETWORK,
          """
          [{"cidr6": "2001:db8:N::/64", "pool6": "2001:db8:N:100::/56"},
           {"cidr": "203.0.113.0/24", "pool": "203.0.113.0/27"}]""",
          Kind.NETWORK,
          """
          [{"broadcast": true}]""",
          Kind.ROUTER,
          """
          [{"routes": [{"destination": "fd00:ff::/64", "nexthop": "fd00::N"}]}]""",
          Kind.SUBNET,
          """
          [{"cidr6": "fd00:N::/64"}, {"cidr6": "auto"},
           {"host_routes": [{"destination": "192.168.0.0/16", "nexthop": "10.0.0.3"}]}]""",
          Kind.SECURITY_GROUP,
          """
          [{"add_rules": [{"direction": "ingress", "family": "ipv6", "protocol": 58},
                          {"direction": "egress", "remote_cidr": "fd00:N::/64"}]}]""",
          Kind.PORT,
          """
          [{"locked": true}, {"iface_id": "00N"}, {"network_names_only": true},
           {"anti_spoofing": false, "filtered": false, "allowed_address_pairs": []}]""");

  /** Only an operator could put it back. */
  private static final String PROVIDER_NETWORK =
      """
      [{"op": "put", "kind": "external_network", "name": "lab", "physical_network": "rack", "vlan": 7,
        "cidr": "100.64.9.0/24", "cidr6": "2001:db8:ffff::/64", "switches": []},
       {"op": "put", "kind": "tenant", "name": "lab"},
       {"op": "put", "kind": "router", "tenant": "lab", "name": "r"},
       {"op": "put", "kind": "network", "tenant": "lab", "name": "n", "external_network": "lab"},
       {"op": "put", "kind": "subnet", "tenant": "lab", "name": "s", "network": "n", "router": "r",
        "cidr": "100.64.9.0/24", "gateway_ip": "100.64.9.2", "cidr6": "2001:db8:ffff::/64"},
       {"op": "put", "kind": "port", "tenant": "lab", "name": "p", "subnet": "s"},
       {"op": "put", "kind": "floating_ip", "tenant": "lab", "name": "f", "external_network": "lab"}]""";

  private static final String NOTES =
      """
      [{"labels": {"tenant": "N", "port": "no", "remote_group": "x"}}, {"description": "N"}]""";

  /** Beside the read-only fields. No switch of a new cluster relays for a port. */
  private static final List<String> TERNS_OWN =
      List.of("revision", "migrated_from", "earlier_sources");

  @TempDir Path dir;

  @Test
  void holdsForEveryKindAndField() throws IOException {
    Set<String> unseen = new TreeSet<>();
    for (Kind kind : Kind.values()) {
      fields(kind, false).stream()
          .filter(field -> !TERNS_OWN.contains(field))
          .forEach(field -> unseen.add(kind + "." + field));
    }
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      PartwiseCluster source = randomCluster(random);
      List<ObjectNode> segment =
          Json.MAPPER.readTree(PROVIDER_NETWORK).valueStream().map(ObjectNode.class::cast).toList();
      assertThat(source.submit(Caller.OPERATOR, segment)).isInstanceOf(Result.Accepted.class);
      List<ObjectNode> export = export(source);
      for (ObjectNode item : export) {
        item.propertyNames().forEach(field -> unseen.remove(kindOf(item) + "." + field));
      }
      OperationFiles read = throughAFile(export);
      if (random.nextBoolean()) {
        read.ignoreRevisions();
      }

      source.apply(Caller.OPERATOR, read.ops(), random.nextInt(1, 9));
      assertThat(export(source)).as("seed %d", seed).containsExactlyElementsOf(export);
      PartwiseCluster copy = PartwiseCluster.empty();
      copy.apply(Caller.OPERATOR, read.ops(), random.nextInt(1, 9));
      assertThat(written(export(copy)))
          .as("seed %d", seed)
          .containsExactlyElementsOf(written(export));
    }
    assertThat(unseen).as("fields that no state had").isEmpty();
  }

  @Test
  void aTenantPutsBackWhatItsOwnTokenRead() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      PartwiseCluster cluster = randomCluster(random);
      Resource tenant =
          cluster
              .machine()
              .catalog()
              .all(Resource.SYSTEM_TENANT, Kind.TENANT)
              .findFirst()
              .orElseThrow();
      var token = Caller.Token.of("secret");
      cluster.machine().apply(0, List.of(new Command.IssueToken(tenant.name(), token).encode()));
      Access access = Objects.requireNonNull(cluster.machine().accessOf(token));
      List<ObjectNode> export = export(cluster, access);
      OperationFiles read = throughAFile(export);
      read.ignoreRevisions();
      List<ObjectNode> deletes =
          export.stream()
              .filter(item -> kindOf(item).inTenant())
              .map(item -> ResourceFinder.op("delete", ResourceFinder.nameOf(item)))
              .toList();
      assertThat(cluster.submit(Caller.OPERATOR, deletes)).isInstanceOf(Result.Accepted.class);

      cluster.apply(token, read.ops(), random.nextInt(1, 9));
      List<ObjectNode> again = export(cluster, access);
      Stream.concat(export.stream(), again.stream())
          .forEach(item -> item.remove(List.of("locked", "limits")));
      assertThat(written(again)).as("seed %d", seed).containsExactlyElementsOf(written(export));
    }
  }

  private OperationFiles throughAFile(List<ObjectNode> items) throws IOException {
    Path file = dir.resolve("export.json");
    Files.writeString(file, Json.MAPPER.writeValueAsString(Map.of("items", items)));
    return OperationFiles.read(List.of(file), null);
  }

  private static PartwiseCluster randomCluster(SplittableRandom random) {
    var changes = new RandomChanges(random.nextLong(), RandomChanges.Shape.GUESTS);
    for (int i = 0; i < 400; i++) {
      changes.next();
    }
    var cluster = new PartwiseCluster(changes.machine());
    int number = 0;
    for (ObjectNode item : export(cluster)) {
      for (String patches : List.of(FURTHER_FIELDS.getOrDefault(kindOf(item), "[]"), NOTES)) {
        for (var fields : Json.MAPPER.readTree(patches.replace("N", String.valueOf(++number)))) {
          ObjectNode patch = ResourceFinder.op("patch", ResourceFinder.nameOf(item));
          if (random.nextBoolean()) {
            cluster.submit(Caller.OPERATOR, List.of(patch.setAll((ObjectNode) fields)));
          }
        }
      }
    }
    return cluster;
  }

  private static List<ObjectNode> export(PartwiseCluster cluster) {
    return export(cluster, Access.OPERATOR);
  }

  private static List<ObjectNode> export(PartwiseCluster cluster, Access access) {
    Catalog catalog = cluster.machine().catalog();
    List<ObjectNode> items = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      Stream<Integer> owners =
          kind.inTenant()
              ? catalog.all(Resource.SYSTEM_TENANT, Kind.TENANT).map(Resource::key)
              : Stream.of(Resource.SYSTEM_TENANT);
      for (Resource resource : owners.flatMap(owner -> catalog.all(owner, kind)).toList()) {
        var text = new StringWriter();
        try (var json = Json.MAPPER.createGenerator(text)) {
          catalog.view(access, resource).writeTo(json);
        }
        items.add((ObjectNode) Json.MAPPER.readTree(text.toString()));
      }
    }
    items.removeIf(
        item ->
            !access.isOperator() && !ResourceFinder.nameOf(item).owner().equals(access.tenant()));
    return items;
  }

  private static List<ObjectNode> written(List<ObjectNode> items) {
    return items.stream()
        .map(item -> item.deepCopy().remove(fields(kindOf(item), true)).remove(TERNS_OWN))
        .toList();
  }

  private static List<String> fields(Kind kind, boolean readOnly) {
    return Schema.of(kind)
        .describe(Form.SAVED)
        .path("properties")
        .propertyStream()
        .filter(field -> field.getValue().path("readOnly").asBoolean(false) == readOnly)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Kind kindOf(ObjectNode item) {
    return ResourceFinder.nameOf(item).kind();
  }
}
