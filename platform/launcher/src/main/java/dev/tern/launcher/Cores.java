package dev.tern.launcher;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a large machine between controllers and switches, as separate machines would. Otherwise
 * each switch that a chassis controller wakes takes that controller's core, and a change to a
 * thousand switches puts them all in line ahead of the next commit. Small clusters and small
 * machines stay undivided.
 */
record Cores(List<Integer> allowed) {
  private static final int FEWEST_CORES = 16;
  private static final int FEWEST_SWITCHES = 1000;

  private static final double CONTROLLERS_SHARE = 19.0 / 32;

  static Cores forSwitches(int switches) {
    List<Integer> allowed = of(ProcessHandle.current().pid());
    return new Cores(
        allowed.size() < FEWEST_CORES || switches < FEWEST_SWITCHES ? List.of() : allowed);
  }

  /** Keeps running nodes to one core each, until they are started again. */
  static void squeeze(List<Node> nodes) {
    for (int i = 0; i < nodes.size(); i++) {
      List<Integer> own = of(nodes.get(i).pid());
      String pin = "taskset -apc %d %d".formatted(own.get(i % own.size()), nodes.get(i).pid());
      Shell.run(pin + " || " + pin); // It fails if a thread ends meanwhile.
    }
  }

  private static List<Integer> of(long pid) {
    String status = Processes.read(pid, "status");
    String hex = status.replaceFirst("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1").replace(",", "");
    var mask = new BigInteger(hex, 16);
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  /** The node, with a command that keeps it to its side's cores. */
  Node confine(Node node) {
    if (allowed.isEmpty()) {
      return node;
    }
    int border = (int) (allowed.size() * CONTROLLERS_SHARE);
    String share =
        (node.isController() ? allowed.subList(0, border) : allowed.subList(border, allowed.size()))
            .stream().map(String::valueOf).collect(Collectors.joining(","));
    return node.withCommand(
        Stream.concat(Stream.of("taskset", "-c", share), node.command().stream()).toList());
  }
}
