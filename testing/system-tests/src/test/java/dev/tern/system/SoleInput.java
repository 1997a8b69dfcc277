package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import dev.tern.node.Sha256;
import dev.tern.node.Tuning;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.HttpLimits;
import dev.tern.node.http.HttpServer;
import dev.tern.node.receipt.ReceiptKeeper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cluster that stored data folders belong to: one input controller, with a known token. */
public final class SoleInput {
  static final String TOKEN = "the-operator-token";
  static final int PORTS = 3 * Member.PORTS;

  private SoleInput() {}

  /**
   * Stands in for a logical controller that has no receipts, as a rebooted member must hear one.
   */
  public static NettyHost witness(ClusterFile cluster) {
    String name = cluster.logical().getFirst().name();
    var host = new NettyHost(cluster, name);
    ReceiptKeeper.start(host, cluster, name, null, _ -> false, _ -> {});
    return host;
  }

  /** Stands in for upgraded logical and chassis controllers, until the feature level has risen. */
  static void finishUpgrade(ClusterFile cluster, TernClient client) {
    try (var _ = answerAs(cluster, cluster.logical().getFirst());
        var _ = answerAs(cluster, cluster.chassis().getFirst())) {
      assertThat(Waiting.until(Duration.ofSeconds(60), () -> level(client) == FeatureLevel.TOP))
          .isTrue();
    }
  }

  static int level(TernClient client) {
    return client.get("/status").path("feature_level").asInt();
  }

  private static HttpServer answerAs(ClusterFile cluster, Member node) {
    return HttpServer.start(
        cluster.endpoint(node, Member.Service.HTTP),
        null,
        HttpLimits.ADMIN,
        new AdminRoutes(() -> true, Map::of, Optional::empty));
  }

  static ClusterFile cluster(Ports ports) {
    return cluster(ports, Tuning.DEFAULTS);
  }

  static ClusterFile cluster(Ports ports, Tuning tuning) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        Sha256.hex(TOKEN),
        null,
        false,
        List.of(new Member("input-0", "127.0.0.1", ports.base())),
        List.of(new Member("logical-0", "127.0.0.1", ports.base() + Member.PORTS)),
        List.of(new Member("chassis-0", "127.0.0.1", ports.base() + 2 * Member.PORTS)),
        tuning);
  }
}
