package dev.tern.cli.operate;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.client.ApiAccess;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.daemon.ClusterOption;
import dev.tern.daemon.Converters;
import dev.tern.launcher.Authority;
import dev.tern.launcher.NodeCalls;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern certs}. */
@Command(
    name = "certs",
    description = {
      "Make the certificates that a cluster file's nodes lack, in its tls folder.",
      "A controller whose host or role has changed gets a new one for the same key.",
      "To give a node a new key, delete its NAME.pem first."
    })
public final class CertsCommand implements Runnable {
  /** RFC 5280's bound on a common name. */
  private static final int LONGEST_NAME = 64;

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  @Mixin ClusterOption clusterFile = new ClusterOption();

  @Option(
      names = "--switch",
      paramLabel = "NAME",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "Also for these switches.")
  List<String> switches = new ArrayList<>();

  @Option(
      names = "--renew",
      description = "Give all certificates ten more years. Old and new ones work together.")
  boolean renew;

  @Option(
      names = "--revoke-former",
      description = "Revoke the certificates of the controllers that the file no longer lists.")
  boolean revokeFormer;

  @Option(
      names = "--replace-authority",
      paramLabel = "STEP",
      description = {
        "Void the certificates of former nodes, in three steps: add, sign, retire.",
        "Bring each step's files to every node before the next step."
      })
  @Nullable Step step;

  enum Step {
    ADD,
    SIGN,
    RETIRE
  }

  @Mixin OutputOptions output = new OutputOptions();

  /**
   * The file may list a tier that was given up, or that has yet to take over. A cluster that does
   * not answer stops nothing, since its certificates may be the cause.
   */
  private void requireRunningNodes(ClusterFile cluster) {
    Path access = clusterFile.file.resolveSibling("cluster.json");
    if (!Files.exists(access)) {
      return;
    }
    List<String> unlisted;
    try (var api = new TernClient(ApiAccess.read(access), PATIENCE)) {
      unlisted =
          new NodeCalls(api, _ -> {})
              .all()
              .map(node -> node.path("name").asString())
              .filter(name -> cluster.members().stream().noneMatch(it -> it.name().equals(name)))
              .toList();
    } catch (UnavailableException | RefusedException _) {
      return;
    }
    if (!unlisted.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster uses %s, which %s lacks; list them there again, or finish the upgrade or resize first"
              .formatted(String.join(", ", unlisted), clusterFile.file));
    }
  }

  @Override
  public void run() {
    switches = switches.stream().map(ResourceFinder::typed).toList();
    for (String name : switches) {
      if (name.codePointCount(0, name.length()) > LONGEST_NAME) {
        throw new IllegalArgumentException(
            "a certificate holds a name of at most %d characters, so give the switch a shorter one than %s"
                .formatted(LONGEST_NAME, name));
      }
    }
    ClusterFile cluster = clusterFile.read();
    String folder = cluster.tls();
    if (folder == null) {
      throw new IllegalArgumentException(
          clusterFile.file + " names no folder; add \"tls\": \"tls\"");
    }
    if (renew || revokeFormer || step == Step.SIGN) {
      requireRunningNodes(cluster);
    }
    var authority = Authority.open(Path.of(folder));
    var made = new LinkedHashSet<>(authority.issueFor(cluster));
    for (String name : switches) {
      if (cluster.members().stream().anyMatch(member -> member.name().equals(name))) {
        throw new IllegalArgumentException(name + " is a controller's name");
      }
      if (authority.issueToSwitchIfMissing(name)) {
        made.add(name);
      }
    }
    List<String> controllers = cluster.members().stream().map(Member::name).toList();
    List<String> revoked = revokeFormer ? authority.revokeExcept(controllers) : List.of();
    if (renew) {
      made.addAll(authority.renew(controllers));
    }
    switch (step) {
      case null -> {}
      case ADD -> authority.addSuccessor();
      case SIGN -> made.addAll(authority.handOver(controllers));
      case RETIRE -> authority.retirePredecessor();
    }
    if (authority.extended() || step == Step.ADD || step == Step.RETIRE) {
      made.addFirst("ca");
    }
    output.print(
        Map.of("folder", folder, "made", made),
        out -> {
          out.println(
              made.isEmpty()
                  ? folder + " already has every certificate."
                  : "Made in " + folder + ": " + String.join(", ", made));
          if (!revoked.isEmpty()) {
            out.println(
                "Revoked "
                    + String.join(", ", revoked)
                    + ". "
                    + Authority.afterRevoking(Path.of(folder)));
          }
          if (authority.extended()) {
            out.println(
                "The authority would have expired first, so ca.pem now lasts longer. The old one"
                    + " works until it expires; replace it on every node and client before then.");
          }
          if (renew || step != null) {
            out.println(
                "Copy the new files to their nodes, each certificate with its key"
                    + (step != null
                        ? ", and restart the controllers one at a time."
                        : ". A controller whose old one has expired, or ends within 90 days, takes"
                            + " it up with no restart; restart none until all have theirs."));
          }
        });
  }
}
