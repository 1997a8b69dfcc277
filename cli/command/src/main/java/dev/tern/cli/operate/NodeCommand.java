package dev.tern.cli.operate;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TextTable;
import dev.tern.client.TernClient;
import dev.tern.daemon.Converters;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.LocalNodes;
import dev.tern.launcher.NodeCalls;
import dev.tern.launcher.Role;
import dev.tern.node.Endpoint;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.map.Layer;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tern node}. */
@Command(
    name = "node",
    description = "List, add, drain or remove logical and chassis controllers.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      NodeCommand.Show.class,
      NodeCommand.Add.class,
      NodeCommand.Drain.class,
      NodeCommand.Remove.class
    })
public final class NodeCommand {
  /** Each command ends by listing the nodes. */
  abstract static class Step implements Runnable {
    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    abstract void take(NodeCalls calls);

    @Override
    public final void run() {
      try (TernClient api = client.connect()) {
        take(new NodeCalls(api, output.err()::println));
        JsonNode listing = api.get(NodeCalls.PATH);
        output.print(listing, out -> print(listing, out));
      }
    }

    private static void print(JsonNode listing, PrintWriter out) {
      var table = new TextTable("NODE", "ROLE", "ADDRESS", "ZONE", "STATE", "SHARDS", "LOADING");
      for (JsonNode node : listing.path("items")) {
        table.row(
            node.path("name").asString(),
            node.path("role").asString(),
            Endpoint.spell(node.path("host").asString(), node.path("port").asInt()),
            node.path("zone").asString(),
            state(node),
            numbers(node.path("shards")),
            numbers(node.path("loading")));
      }
      table.print(out);
    }

    private static String state(JsonNode node) {
      String life = node.path("heard").asBoolean() ? "up" : "silent";
      if (!node.path("draining").asBoolean()) {
        return life;
      }
      return life + (node.path("shards").isEmpty() ? ", drained" : ", draining");
    }

    private static String numbers(JsonNode list) {
      return list.valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
    }
  }

  /** A command that also keeps the cluster's folder up to date. */
  abstract static class Filing extends Step {
    @Option(
        names = "--cluster",
        paramLabel = "FILE",
        description = "The cluster file to edit (default: D/deployment.json).")
    @Nullable Path file;

    /** The folder's cluster, if 'tern up' made it and the calls go to it. */
    Optional<LocalNodes> local(NodeCalls calls) {
      Path manifest = client.dir.path().resolve("cluster.json");
      return Optional.of(client.dir.path())
          .filter(
              _ ->
                  file == null
                      && Files.exists(manifest)
                      && Json.MAPPER.readTree(manifest).has("nodes"))
          .map(LocalCluster::open)
          .filter(cluster -> cluster.access().api().containsAll(calls.api().access().api()))
          .map(
              cluster ->
                  new LocalNodes(
                      cluster.requireUp(), new Chaos(cluster, output.err()::println), calls));
    }

    FiledNodes filed(NodeCalls calls) {
      return new FiledNodes(
          file == null ? client.dir.path().resolve(Deployment.FILE) : file, calls);
    }
  }

  @Command(name = "list", description = "Show each node, and the shards that it runs.")
  static final class Show extends Step {
    @Override
    void take(NodeCalls calls) {}
  }

  @Command(
      name = "add",
      description = {
        "Add a node, or take back one that was drained. Nothing else restarts.",
        "It joins the cluster file and gets a certificate. Once it runs, it gets its share.",
        "A cluster on this machine also starts it."
      },
      footerHeading = "%nExample:%n",
      footer = "  tern node add chassis-3 --host ctl4 --zone east --dir prod")
  static final class Add extends Filing {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "Default: the next ROLE-N.")
    @Nullable String typed;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "logical or chassis (default: what the name begins with).")
    @Nullable Layer layer;

    @Option(
        names = "--host",
        paramLabel = "HOST[:PORT]",
        description = "Where it runs (default port: the host's next free one).")
    @Nullable String host;

    @Option(names = "--zone", paramLabel = "NAME", description = "Default: that of its host.")
    @Nullable String zone;

    @Override
    void take(NodeCalls calls) {
      String name = typed == null ? null : ResourceFinder.typed(typed);
      zone = zone == null ? null : ResourceFinder.typed(zone);
      Optional<JsonNode> known = Optional.ofNullable(name).flatMap(calls::find);
      Role role = role(known.map(it -> it.path("role").asString()).orElse(name));
      Optional<LocalNodes> local = local(calls);
      boolean unfinished =
          known.isPresent()
              && local.isPresent()
              && !local.get().everStarted(known.get().path("name").asString());
      if (known.isPresent() && host == null && !unfinished) {
        Member at = FiledNodes.member(known.get());
        calls.add(new Member(at.name(), at.host(), at.port(), zone), role);
        if (zone != null) {
          fileZone(calls, local, at.name(), role, zone);
        }
      } else if (local.isPresent() && host == null) {
        local.get().add(role, name, zone);
      } else if (local.isPresent()) {
        throw new IllegalArgumentException("a cluster on this machine takes no --host");
      } else if (host == null) {
        throw new IllegalArgumentException("a new node needs a --host");
      } else {
        output.err().println(filed(calls).add(role, name, host, zone));
      }
    }

    /** A restore begins with the cluster file's zones. */
    private void fileZone(
        NodeCalls calls, Optional<LocalNodes> local, String name, Role role, String given) {
      if (local.isPresent()) {
        local.get().setZone(name, given);
      } else if (file != null || Files.exists(client.dir.path().resolve(Deployment.FILE))) {
        filed(calls).setZone(role, name, given);
      } else {
        output
            .err()
            .printf(
                "Give %s this zone in the cluster file too, or a restore will forget it.%n", name);
      }
    }

    private Role role(@Nullable String hint) {
      return Stream.of(Role.LOGICAL, Role.CHASSIS)
          .filter(it -> String.valueOf(layer == null ? hint : layer).startsWith(it.toString()))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "give --role logical or --role chassis; 'tern members' adds input controllers"));
    }
  }

  /** The nodes that are to give up their shards. */
  static final class Leaving {
    @Parameters(
        paramLabel = "NAME",
        arity = "1..*",
        split = Converters.COMMA,
        splitSynopsisLabel = ",",
        description = "The nodes.")
    List<String> typed = List.of();

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "How long to wait for the shards to move (default: 5m).")
    Duration timeout = NodeCalls.USUAL_LIMIT;

    List<String> names() {
      return typed.stream().map(ResourceFinder::typed).distinct().toList();
    }
  }

  @Command(
      name = "drain",
      description = {
        "Move a node's shards to the others, and return once it has none.",
        "It stays in the cluster, and 'tern node add NAME' takes it back."
      })
  static final class Drain extends Step {
    @Mixin Leaving leaving = new Leaving();

    @Override
    void take(NodeCalls calls) {
      calls.drain(leaving.names(), leaving.timeout);
    }
  }

  @Command(
      name = "remove",
      description = {
        "Drain a node, and take it out of the cluster and its file. It may be dead.",
        "A cluster on this machine also stops it."
      })
  static final class Remove extends Filing {
    @Mixin Leaving leaving = new Leaving();

    @Override
    void take(NodeCalls calls) {
      List<String> names = leaving.names();
      local(calls)
          .ifPresentOrElse(
              local ->
                  local.remove(names.stream().map(local.cluster()::node).toList(), leaving.timeout),
              () -> output.err().println(filed(calls).remove(names, leaving.timeout)));
    }
  }
}
