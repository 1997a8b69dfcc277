package dev.tern.cli.operate;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.TextTable;
import dev.tern.client.ApiAccess;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.daemon.ClusterOption;
import dev.tern.daemon.Converters;
import dev.tern.launcher.Authority;
import dev.tern.launcher.Deployment;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "members",
    description = "Show or change which input controllers hold the log.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      MembersCommand.Show.class,
      MembersCommand.Change.class,
      MembersCommand.TrustDisk.class
    })
public final class MembersCommand {
  private static final String PATH = "/v1/members";
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  @Command(name = "list", description = "Show what each input controller knows, and waits for.")
  static final class Show implements Runnable {
    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public void run() {
      List<JsonNode> views = views(client.access());
      output.print(
          Map.of("items", views),
          out -> {
            var table =
                new TextTable("ADDRESS", "NODE", "ROLE", "TERM", "ENTRIES", "MEMBERS", "PROBLEM");
            for (JsonNode view : views) {
              table.row(
                  view.path("address").asString(),
                  view.path("name").asString("?"),
                  view.path("role").asString(),
                  view.path("term").asString(""),
                  view.path("last_index").asString(""),
                  names(view),
                  view.path("waiting_for").asString(""));
            }
            table.print(out);
          });
    }
  }

  /** Each input controller's own view, in the order of their addresses. */
  private static List<JsonNode> views(ApiAccess access) {
    return IntStream.range(0, access.api().size())
        .parallel()
        .mapToObj(index -> view(access.only(index)))
        .toList();
  }

  private static JsonNode view(ApiAccess one) {
    ObjectNode view = Json.MAPPER.createObjectNode();
    view.put("address", one.api().getFirst().toString());
    try (var api = new TernClient(one, ANSWER_LIMIT)) {
      return view.setAll(api.once(PATH).orThrow().json().asObject());
    } catch (UnavailableException e) {
      return view.put("role", "unreachable").put("waiting_for", e.getMessage());
    } catch (RefusedException e) {
      if (e.status() != 503) {
        throw e;
      }
      // Until it has caught up, it may know no token but the cluster file's.
      return view.put("role", "waiting").put("waiting_for", e.getMessage());
    }
  }

  private static String names(JsonNode view) {
    return view.path("members")
        .valueStream()
        .map(JsonNode::asString)
        .collect(Collectors.joining(","));
  }

  @Command(
      name = "set",
      description = {
        "Make exactly these input controllers the members, while changes go on.",
        "Start the new ones first, with empty data folders. It is safe to run again."
      },
      footerHeading = "%nExample:%n",
      footer = "  tern members set input-0 input-1 input-3")
  static final class Change implements Runnable {
    @Parameters(
        paramLabel = "NAME",
        arity = "1..*",
        split = Converters.COMMA,
        splitSynopsisLabel = ",",
        description = "Every member, old and new.")
    List<String> names = List.of();

    @Option(names = "--force", description = "Allow fewer than three members.")
    boolean force;

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public void run() {
      if (names.stream().distinct().count() < 3 && !force) {
        throw new IllegalArgumentException(
            "name every member, old and new; fewer than three survive no failure and need --force");
      }
      ClusterFile file = deployment();
      Path tls = file == null || file.tls() == null ? null : Path.of(file.tls());
      if (tls != null) {
        refuseRevoked(tls);
      }
      try (TernClient api = client.connectForLongWork(Duration.ofMinutes(2))) {
        JsonNode changed = api.callStepwise("PUT", PATH, Map.of("members", names));
        output.print(changed, out -> out.println("The members are " + names(changed) + "."));
      }
      if (file != null && tls != null && Files.isDirectory(tls)) {
        revokeFormerMembers(file, tls);
      }
    }

    private @Nullable ClusterFile deployment() {
      var option = new ClusterOption();
      option.file = client.dir.path().resolve(Deployment.FILE);
      return Files.exists(option.file) ? option.read() : null;
    }

    /** It would join, and be shut out when the others restart. */
    private void refuseRevoked(Path tls) {
      for (String name : names) {
        if (Authority.hasOnlyRevoked(tls, name)) {
          throw new IllegalArgumentException(
              "the certificate of "
                  + name
                  + " was revoked when it was removed; list it in the cluster file, run 'tern certs', and restart it with its new pair");
        }
      }
    }

    /** One that the cluster file still lists may be meant to come back. */
    private void revokeFormerMembers(ClusterFile file, Path tls) {
      Set<String> listed = file.inputs().stream().map(Member::name).collect(Collectors.toSet());
      if (listed.equals(Set.copyOf(names))
          && !Authority.revokeInputsExcept(tls, listed).isEmpty()) {
        output.err().printf("%s%n", Authority.afterRevoking(tls)).flush();
      }
    }
  }

  @Command(
      name = "trust-disk",
      description = {
        "Let a restarted input controller vote without proof that its disk is not old.",
        "If the disk is old, acknowledged changes can be lost. So a new history starts, in which no earlier group number or event cursor is valid, and every issued token is revoked."
      })
  static final class TrustDisk implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The input controller that is waiting.")
    String name = "";

    @Option(names = "--force", description = "Accept that risk.")
    boolean force;

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public void run() {
      if (!force) {
        throw new IllegalArgumentException(
            "if the disk of " + name + " is old, saved changes can be lost; add --force to go on");
      }
      ApiAccess access = client.access();
      int index =
          views(access).stream().map(view -> view.path("name").asString("")).toList().indexOf(name);
      if (index < 0) {
        throw new IllegalStateException(
            "no input controller answers to the name "
                + name
                + "; this takes the cluster file's own token");
      }
      try (var api = client.connect(access.only(index), Duration.ZERO)) {
        JsonNode done =
            api.callStepwise("POST", PATH + "/" + TernClient.escape(name) + "/trust-disk", null);
        output.print(
            done,
            out -> {
              out.println(name + " now goes on from the best disk that is left.");
              out.println("If it was waiting for proof, issue every token again.");
            });
      }
    }
  }
}
