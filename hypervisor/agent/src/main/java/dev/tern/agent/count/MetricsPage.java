package dev.tern.agent.count;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.universal.Question;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}. Each request reads the switch's counters afresh. */
final class MetricsPage {
  private static final Pattern RULE =
      Pattern.compile(
          "n_packets=(?<packets>\\d+), n_bytes=(?<bytes>\\d+),.* actions=note:(?<note>[0-9a-f.]+)");

  private static final byte[] ALL_OF_IPV4 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1, 0, 0, 0, 0};

  static {
    System.setProperty("jdk.httpserver.maxConnections", "16");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
  }

  private final LocalSwitch ovs;
  private @Nullable HttpServer server;
  private String served = "";

  MetricsPage(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  /** Takes IP:PORT, or nothing to stop. Returns what is wrong, if anything. */
  @Nullable String serveAt(String address) {
    if (server != null && !served.equals(address)) {
      server.stop(0);
      server = null;
    }
    served = address;
    try {
      if (server == null && !address.isEmpty()) {
        server = listen(URI.create("//" + address));
      }
      return null;
    } catch (IOException | IllegalArgumentException e) {
      return "its agent cannot serve metrics at " + address + ": " + e.getMessage();
    }
  }

  private HttpServer listen(URI place) throws IOException {
    var local = new InetSocketAddress(place.getHost(), place.getPort());
    // A server that cannot bind would leave its socket open.
    try (var probe = ServerSocketChannel.open().bind(local)) {
      // Java widens 0.0.0.0 to both families, but not its form in IPv6.
      if (local.getAddress() instanceof Inet4Address
          && ((InetSocketAddress) probe.getLocalAddress()).getAddress() instanceof Inet6Address) {
        local =
            new InetSocketAddress(
                Inet6Address.getByAddress(null, ALL_OF_IPV4, null), local.getPort());
      }
    }
    HttpServer made = HttpServer.create(local, 0, "/metrics", this::answer);
    made.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    made.start();
    return made;
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      MetricSnapshots metrics = read();
      exchange.getResponseHeaders().set("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
      exchange.sendResponseHeaders(200, 0);
      PrometheusTextFormatWriter.create().write(exchange.getResponseBody(), metrics);
    }
  }

  /** One at a time, so that no number of clients can burden the switch more. */
  private synchronized MetricSnapshots read() throws IOException {
    Map<String, Map<Labels, Double>> metrics = new HashMap<>();
    for (MatchResult rule : RULE.matcher(ovs.counters(Question.QUIET)).results().toList()) {
      var account = Account.ofNote(HexFormat.ofDelimiter(".").parseHex(rule.group("note")));
      for (String unit : List.of("packets", "bytes")) {
        String name =
            String.join(
                "_",
                "tern",
                account.ip() == 0 ? "port" : "outside",
                account.sent() ? "sent" : "received",
                unit);
        metrics
            .computeIfAbsent(name, _ -> new HashMap<>())
            .merge(labels(account), Double.valueOf(rule.group(unit)), Double::sum);
      }
    }
    var page = MetricSnapshots.builder();
    metrics.forEach(
        (name, counts) -> {
          var metric = CounterSnapshot.builder().name(name);
          counts.forEach(
              (labels, count) ->
                  metric.dataPoint(
                      CounterDataPointSnapshot.builder().labels(labels).value(count).build()));
          page.metricSnapshot(metric.build());
        });
    return page.build();
  }

  private static Labels labels(Account account) {
    String label = account.label();
    String uplink = label.substring(label.indexOf('/') + 1);
    return account.ip() == 0
        ? Labels.of("iface_id", label)
        : Labels.of(
            "external_network",
            account.vlan() == 0 ? uplink : uplink + ":" + account.vlan(),
            "ip",
            account.address());
  }
}
