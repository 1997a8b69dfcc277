package dev.tern.input.status;

import dev.tern.input.status.StatusRoutes.Node;
import dev.tern.model.Addresses;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an operator should do about the controllers that do not serve. */
final class OperatorAdvice {
  private OperatorAdvice() {}

  static Optional<String> onUnknownSwitches(List<Integer> tunnelIps) {
    return tunnelIps.stream()
        .limit(10)
        .map(Addresses::ip)
        .reduce((some, next) -> some + " " + next)
        .map(
            "No outside address is allocated, since lost rules named tunnel addresses that no switch has: %s. Register each such switch, or stop it and run 'tern forget ADDRESS'."
                ::formatted);
  }

  /**
   * @param replaced the lower layers of the cluster file lack a shard, and another tier does the
   *     work
   * @param unwitnessed the node that answers can leave its receipts with no lower controller
   */
  static List<String> on(
      List<Node> nodes, boolean outage, boolean lacksShard, boolean replaced, boolean unwitnessed) {
    List<String> advice = new ArrayList<>();
    String silent =
        names(nodes, node -> node.role().equals("input") && node.state().equals("unreachable"));
    String waiting = names(nodes, node -> node.state().equals("waiting"));
    String lower =
        names(
            nodes,
            node ->
                !node.role().equals("input")
                    && !node.drained()
                    && node.state().equals("unreachable"));
    String stalled =
        names(
            nodes,
            node ->
                node.state().equals("stalled") || (lacksShard && node.state().equals("loading")));
    if (outage) {
      advice.add(
          "No change can be saved until most input controllers are in touch. The switches keep their rules meanwhile.");
    }
    if (lacksShard && !replaced && !outage) {
      advice.add(
          "Changes are not being installed, since no replica of some shard is at work, and new ones may be refused with a 429. The switches keep their rules meanwhile.");
    }
    if (!silent.isEmpty()) {
      advice.add(
          "Start "
              + silent
              + " again, or mend the network in between. If a disk is lost for good, follow docs/recovery.md.");
    }
    if (!waiting.isEmpty()) {
      advice.add("Run 'tern members list' to see what holds up " + waiting + ".");
    }
    if (outage && silent.isEmpty() && waiting.isEmpty()) {
      advice.add(
          "The input controllers run, but agree on no leader. Check their disks, and the Raft port between them.");
    }
    if (replaced) {
      advice.add(
          "Another tier has taken over from "
              + (lower.isEmpty() ? stalled : lower)
              + ". Restart the input controllers with the cluster file that names it.");
    } else if (!lower.isEmpty()) {
      advice.add(
          "Start "
              + lower
              + " again, or mend the network in between. Logical and chassis controllers can start with an empty disk, and 'tern node remove' forgets one that is gone for good.");
    }
    if (!stalled.isEmpty() && !outage && !replaced) {
      advice.add(
          "Check that "
              + stalled
              + " can reach the layer above and the input controllers, with the same release and cluster file.");
    }
    String stopped = names(nodes, node -> node.drained() && node.state().equals("unreachable"));
    if (!stopped.isEmpty() && !replaced) {
      advice.add("Drained and stopped: " + stopped + ". 'tern node remove' forgets such a node.");
    }
    String drained = names(nodes, node -> node.drained() && node.healthy());
    if (!drained.isEmpty() && lacksShard && !replaced) {
      advice.add(
          "A drained controller takes no shard. 'tern node add' takes back " + drained + ".");
    }
    if (unwitnessed && !lacksShard) {
      advice.add(
          "Let the input controllers reach port + 3 of the logical and chassis controllers. Until then, those cannot keep a log that has gone back from leading.");
    }
    return advice;
  }

  static List<String> onDisks(ControllerLayout spread) {
    List<String> advice = new ArrayList<>();
    for (ControllerLayout.Place place : spread.places()) {
      if (place.disk() != null) {
        advice.add("Look after " + place.name() + ": " + place.disk().detail() + ".");
      }
    }
    return advice;
  }

  /** A cluster in one zone has no other to move to. */
  static Optional<String> onZones(ControllerLayout spread, SurvivalForecast survival) {
    return Optional.ofNullable(survival.majorityZone())
        .filter(_ -> SurvivalForecast.Kind.ZONE.divide(spread).size() > 1)
        .map(
            zone ->
                "Most input controllers are in zone "
                    + zone
                    + ", so no change could be saved without it. Spread them over three zones.");
  }

  private static String names(List<Node> nodes, Predicate<Node> which) {
    return nodes.stream().filter(which).map(Node::name).collect(Collectors.joining(", "));
  }
}
