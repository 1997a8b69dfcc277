package dev.tern.launcher;

import java.util.ArrayList;
import java.util.List;

/** Logical and chassis controllers of this installation, which run beside all earlier ones. */
public record SecondTier(LocalCluster cluster, Chaos chaos, List<Node> old, List<Node> nodes) {
  /**
   * Returns once they are ready.
   *
   * @param jvmOptions for these nodes alone
   */
  public static SecondTier start(LocalCluster cluster, Chaos chaos, List<String> jvmOptions) {
    List<Node> old = Resize.lowerLayers(cluster);
    List<Node> nodes =
        Resize.newTier(cluster, cluster.spec()).stream().map(it -> with(it, jvmOptions)).toList();
    Resize.startTier(cluster, chaos, cluster.spec(), nodes);
    return new SecondTier(cluster, chaos, old, nodes);
  }

  private static Node with(Node node, List<String> jvmOptions) {
    var command = new ArrayList<>(node.command());
    command.addAll(command.indexOf("-cp"), jvmOptions);
    return node.withCommand(command);
  }

  /** Stops the earlier ones, and has the input controllers take these for their own. */
  public void finish() {
    Resize.finish(cluster, chaos, old.stream().map(it -> cluster.node(it.name())).toList());
  }
}
