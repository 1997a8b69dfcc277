package dev.tern.launcher;

import static java.util.stream.Collectors.joining;

import dev.tern.client.TernClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Instances of Open vSwitch on this machine, named and numbered like simulated switches. Each is
 * run by {@code libexec/ovs-switch} in a folder of its own, and is wired to every other.
 *
 * @param folder holds each switch's folder, and the sockets between them
 * @param tls the folder of the cluster's certificates, or null for plain TCP
 */
record OvsRange(int first, int count, Sites sites, int firstPort, Path folder, @Nullable Path tls) {
  /** The wires between them grow with the square of their number. */
  static final int MOST = 32;

  private static final Duration WIRING_LIMIT = Duration.ofMinutes(1);

  List<Node> nodes() {
    return numbers().mapToObj(this::node).toList();
  }

  private IntStream numbers() {
    return IntStream.range(first, first + count);
  }

  private int port(int number) {
    return firstPort + number - first;
  }

  private String scheme() {
    return tls == null ? "tcp" : "ssl";
  }

  private Node node(int number) {
    String name = SwitchRange.name(number);
    Sites.Site site = sites.of(number);
    Path own = folder.resolve(name);
    var command = new ArrayList<>(Installation.ovsProgram());
    command.addAll(
        List.of(
            own.toString(),
            "p" + scheme() + ":" + port(number) + ":" + site.host(),
            SwitchRange.datapathId(number),
            tls == null ? "" : tls.toString(),
            SwitchRange.tunnelIp(number),
            numbers()
                .filter(peer -> peer != number)
                .mapToObj(SwitchRange::tunnelIp)
                .collect(joining(" ")),
            "--pidfile=" + own.resolve("ovs-vswitchd.pid"),
            "--enable-dummy=system",
            "--disable-system",
            "--disable-system-route"));
    String output = own.resolve("ovs.log").toString();
    return new Node(
        name,
        Role.SWITCH,
        site.zone(),
        0,
        site.host(),
        port(number),
        own.toString(),
        output,
        null,
        command);
  }

  void issueCertificates() {
    if (tls != null) {
      numbers().mapToObj(SwitchRange::name).forEach(Authority.open(tls)::issueToSwitchIfMissing);
    }
  }

  /** Saves the switches as resources. */
  void register(TernClient client) {
    if (count > 0) {
      client.change(numbers().mapToObj(this::put).toList());
    }
  }

  private Map<String, String> put(int number) {
    return SwitchRange.put(number, scheme(), node(number));
  }

  /** Waits until each switch can send to every other. */
  void awaitWired() {
    for (Node node : nodes()) {
      var ovs = new OpenVSwitch(node);
      if (!Waiting.until(WIRING_LIMIT, () -> ovs.connectedWires() == count - 1)) {
        throw new IllegalStateException(
            node + " did not reach the other switches. " + Folders.lastWords(node));
      }
    }
  }
}
