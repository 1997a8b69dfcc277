package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Moves a running cluster to this installation's release, while changes flow. The input controllers
 * restart in turn. Then a second tier takes the switches over from the first, in waves if its rules
 * differ. If that fails both tiers stay, since each may hold some switches; run it again.
 */
public final class Upgrade {
  private Upgrade() {}

  /**
   * Throws if the rollout of new rules goes back, or halts.
   *
   * @param rules the rules version of the new tier
   * @param tierOptions for the JVMs of the new tier
   */
  public static void run(
      LocalCluster cluster,
      Chaos chaos,
      int rules,
      List<String> tierOptions,
      Consumer<String> progress) {

    Layout layout = cluster.layout();
    List<Node> listed = Resize.withoutOldTiers(cluster);
    boolean resumed = Resize.hasOldTier(cluster) && !Startup.runsAnother(listed);
    UnaryOperator<Node> renewed =
        node -> node.role() == Role.INPUT ? layout.withCurrentCommand(node) : node;
    cluster.update(manifest -> manifest.withNodes(manifest.nodes().stream().map(renewed).toList()));
    if (resumed) {
      cluster.awaitReady(listed); // The earlier attempt has restarted the input controllers.
    } else {
      chaos.roll(cluster.nodes(Role.INPUT));
    }

    try (var client = new TernClient(cluster.access())) {
      renewSwitches(cluster, chaos, client, progress);
      Set<String> excused = Takeover.excused(cluster, client);
      var rollout = new RolloutCalls(client, progress);
      // Asked first, since an operator may go back while the tier is still starting.
      boolean again = RolloutCalls.stoppedShortOf(rules, rollout.status());
      var tier = SecondTier.start(cluster, chaos, tierOptions);
      if (again) {
        rollout.next();
      }
      rollout.follow(rules);
      Takeover.awaitWritten(client, excused, new ProgressNotes(progress));
      tier.finish();
    }
  }

  /**
   * A simulated switch knows only what its own release uses, so it starts again empty. So does a
   * paused one, and a stopped one, which an interrupted upgrade may have left. Open vSwitch
   * otherwise keeps running, and gets this release's agent.
   */
  private static void renewSwitches(
      LocalCluster cluster, Chaos chaos, TernClient client, Consumer<String> progress) {
    UnaryOperator<Node> renewed = cluster.layout().renewal();
    List<Node> outdated =
        Processes.running(cluster.nodes(Role.SWITCH)).stream()
            .filter(node -> !renewed.apply(node).equals(node))
            .filter(node -> !attachable(node))
            .toList();
    Processes.stop(outdated);
    cluster.update(manifest -> manifest.withNodes(manifest.nodes().stream().map(renewed).toList()));
    attachAgain(cluster);
    List<Node> stopped = LocalCluster.stopped(cluster.nodes(Role.SWITCH));
    if (!stopped.isEmpty()) {
      Set<String> laggingBefore = Takeover.lagging(client);
      stopped.forEach(node -> laggingBefore.remove(node.name()));
      chaos.note("restart", stopped);
      cluster.start(stopped);
      Takeover.awaitWritten(client, laggingBefore, new ProgressNotes(progress));
    }
  }

  private static boolean attachable(Node running) {
    return OpenVSwitch.is(running) && !Processes.paused(running);
  }

  private static void attachAgain(LocalCluster cluster) {
    for (Node node : Processes.running(cluster.nodes(Role.SWITCH))) {
      if (attachable(node)) {
        var words = node.command().stream().takeWhile(word -> !word.startsWith("--")).toList();
        Shell.run(Shell.quote(words) + " renew");
      }
    }
  }
}
