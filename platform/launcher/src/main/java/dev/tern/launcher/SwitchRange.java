package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The simulated switches {@code hv-first} onwards, on one machine, at consecutive ports. A switch's
 * datapath id and tunnel address follow from its number, so ranges on other machines never clash.
 */
public record SwitchRange(
    int first, int count, Sites sites, int firstPort, Path logs, boolean sharedRules) {
  private static final int MOST_SWITCHES = 4_000_000;
  private static final int REGISTERED_AT_ONCE = 1000;

  public SwitchRange {
    if (first < 0 || count < 0 || (long) first + count > MOST_SWITCHES) {
      throw new IllegalArgumentException("switch numbers go from 0 to " + (MOST_SWITCHES - 1));
    }
    if (firstPort < 1 || firstPort + count > 65_536) {
      throw new IllegalArgumentException(count + " switches do not fit from port " + firstPort);
    }
  }

  public List<Node> nodes() {
    return IntStream.range(first, first + count).mapToObj(this::node).toList();
  }

  private Node node(int number) {
    String name = name(number);
    Sites.Site site = sites.of(number);
    int port = firstPort + number - first;
    String log = logs.resolve(name + ".jsonl").toString();
    var command =
        new ArrayList<>(
            List.of(
                Installation.switchProgram(),
                "--listen",
                site.host() + ":" + port,
                "--datapath-id",
                datapathId(number),
                "--log",
                log));
    if (sharedRules) {
      command.addAll(List.of("--shared-rules", logs.toString()));
    }
    String output = logs.resolve("switches.out").toString();
    return new Node(
        name,
        Role.SWITCH,
        site.zone(),
        0,
        site.host(),
        port,
        logs.toString(),
        output,
        log,
        command);
  }

  /** Starts the switches, and returns them with their pids. */
  public List<Node> start() {
    Folders.create(logs);
    List<Node> nodes = nodes();
    nodes.forEach(node -> Ports.requireFree(node, 1));
    return Processes.start(nodes);
  }

  /** Saves the switches as resources. Doing so again changes nothing. */
  public void register(TernClient client) {
    IntStream.range(first, first + count)
        .mapToObj(number -> put(number, "tcp", node(number)))
        .gather(Gatherers.windowFixed(REGISTERED_AT_ONCE))
        .forEach(client::change);
  }

  static Map<String, String> put(int number, String scheme, Node node) {
    var op = new HashMap<>(Map.of("op", "put", "kind", "switch", "name", node.name()));
    op.put("address", scheme + ":" + node.host() + ":" + node.port());
    op.put("datapath_id", datapathId(number));
    op.put("tunnel_ip", tunnelIp(number));
    if (node.zone() != null) {
      op.put("zone", node.zone());
    }
    return op;
  }

  static String name(int number) {
    return "hv-" + number;
  }

  static String datapathId(int number) {
    return "%016x".formatted(number + 1);
  }

  /** An address in 100.64.0.0/10. */
  static String tunnelIp(int number) {
    int host = number + 1;
    return "100.%d.%d.%d".formatted(64 + (host >> 16), (host >> 8) & 255, host & 255);
  }
}
