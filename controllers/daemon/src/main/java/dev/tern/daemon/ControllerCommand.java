package dev.tern.daemon;

import com.sun.management.OperatingSystemMXBean;
import dev.tern.chassis.ChassisController;
import dev.tern.input.InputController;
import dev.tern.logical.LogicalController;
import dev.tern.node.CertificateExpiries;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Fatal;
import dev.tern.node.LogQueue;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.NettyHost;
import dev.tern.node.OwnCertificate;
import dev.tern.node.Tls;
import dev.tern.node.Tunable;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.HttpLimits;
import dev.tern.node.http.HttpServer;
import dev.tern.node.map.MapPost;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmCompilationMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The commands that run one controller in the foreground. A controller may be killed at any time.
 */
public abstract class ControllerCommand implements Callable<Integer> {
  @Mixin ClusterOption clusterFile = new ClusterOption();

  @Option(names = "--name", required = true, description = "This node's name in the cluster file.")
  String name = "";

  private final Function<ClusterFile, List<Member>> layer;

  ControllerCommand(Function<ClusterFile, List<Member>> layer) {
    this.layer = layer;
  }

  abstract void start(ClusterFile cluster);

  @Override
  public final Integer call() throws InterruptedException, IOException {
    LogQueue.install();
    HeapTarget.start();
    Hosts.followMoves();
    ClusterFile cluster = clusterFile.read();
    Member self = cluster.member(name);
    if (!layer.apply(cluster).contains(self)) {
      throw new IllegalArgumentException(name + " belongs to another layer");
    }
    var address = new OwnAddress(cluster, self, InetAddress::getAllByName);
    requireSecure(cluster);
    start(cluster);
    LoggerFactory.getLogger("tern")
        .info("{} is listening on {}", name, Endpoint.spell(self.host(), self.port()));
    describeProcess();
    Priorities.raise();
    var outgrowth = new Outgrowth(Tunable.forFewSwitches());
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (long second = 0; ; second++) {
      outgrowth.observe(second, Duration.ofNanos(system.getProcessCpuTime()));
      if (second % Duration.ofDays(1).toSeconds() == 0) {
        CertificateExpiries.remind();
      }
      Thread.sleep(Duration.ofSeconds(1));
      address.moved().ifPresent(why -> Fatal.stop(new IllegalStateException(why)));
    }
  }

  /** Not the library's whole set: its thread metrics stop every thread at each scrape. */
  public static void describeProcess() {
    JvmMemoryMetrics.builder().register();
    JvmBufferPoolMetrics.builder().register();
    JvmGarbageCollectorMetrics.builder().register();
    JvmCompilationMetrics.builder().register();
    ProcessMetrics.builder().register();
    CounterWithCallback.builder()
        .name("tern_dropped_log_lines")
        .help("Lines that were dropped because standard error did not take them")
        .callback(count -> count.call((double) LogQueue.droppedLines()))
        .register();
  }

  private void requireSecure(ClusterFile cluster) {
    Tls tls = Tls.of(cluster, name);
    if (tls != null) {
      OwnCertificate.requireUsable(tls, name);
      CertificateExpiries.watch(name, tls.certificateExpires());
      CertificateExpiries.watch(CertificateExpiries.AUTHORITY, tls.authorityExpires());
    } else if (!cluster.plaintext()) {
      for (Member member : cluster.members()) {
        if (!Hosts.isLoopback(member.host())) {
          throw new IllegalArgumentException(
              ("%s is off loopback, so %s needs \"tls\": \"FOLDER\" (see 'tern certs'), or"
                      + " \"plaintext\": true on a network that you trust")
                  .formatted(member.name(), clusterFile.file));
        }
      }
    }
  }

  /** A logical or chassis controller. */
  abstract static class Lower extends ControllerCommand {
    @Option(
        names = "--data",
        defaultValue = "${env:STATE_DIRECTORY}",
        paramLabel = "FOLDER",
        description =
            "Its own folder, for receipts of saved changes. The default is the unit's StateDirectory. With neither, a restart loses them.")
    @Nullable Path data;

    Lower(Function<ClusterFile, List<Member>> layer) {
      super(layer);
    }

    final void serve(ClusterFile cluster, BiFunction<NettyHost, MapPost, AdminRoutes> starter) {
      var node = new LowerNode(cluster, name, data, starter);
      HttpServer.start(
          cluster.endpoint(cluster.member(name), Service.HTTP),
          node.host.httpTls(),
          HttpLimits.ADMIN,
          node.routes());
    }
  }

  @Command(name = "input", description = "Run an input controller.")
  public static final class Input extends ControllerCommand {
    @Option(
        names = "--data",
        required = true,
        paramLabel = "FOLDER",
        description = "Its own folder.")
    Path data = Path.of("");

    @Option(
        names = "--found",
        description = "Allow a new cluster to be founded. Give this at the very first start only.")
    boolean found;

    Input() {
      super(ClusterFile::inputs);
    }

    @Override
    void start(ClusterFile cluster) {
      var controller = InputController.start(cluster, name, data.toAbsolutePath(), found);
      // On SIGTERM a leader hands over, which is quicker than an election.
      Runnable handOver =
          () -> {
            controller.close();
            LogQueue.lastWords();
          };
      Runtime.getRuntime().addShutdownHook(new Thread(handOver, "hand-over"));
    }
  }

  @Command(name = "logical", description = "Run a logical controller.")
  public static final class Logical extends Lower {
    Logical() {
      super(ClusterFile::logical);
    }

    @Override
    void start(ClusterFile cluster) {
      serve(
          cluster,
          (host, maps) -> {
            var controller = LogicalController.start(host, cluster, name, maps);
            return new AdminRoutes(controller::ready, controller::status, host::stuckLoop);
          });
    }
  }

  @Command(name = "chassis", description = "Run a chassis controller.")
  public static final class Chassis extends Lower {
    Chassis() {
      super(ClusterFile::chassis);
    }

    @Override
    void start(ClusterFile cluster) {
      serve(
          cluster,
          (host, maps) -> {
            var controller = ChassisController.start(host, cluster, name, maps);
            return new AdminRoutes(controller::ready, controller::status, host::stuckLoop);
          });
    }
  }
}
