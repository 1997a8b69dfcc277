package dev.tern.input;

import dev.tern.config.ConfigMachine;
import dev.tern.consensus.DeferredLog;
import dev.tern.input.health.Monitor;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.input.replica.Configuration;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import java.nio.file.Path;
import java.util.ArrayDeque;

/**
 * One input controller. It comes up in four stages: {@link LinksStage}, {@link LogStage}, {@link
 * DutiesStage} and {@link ApiStage}. Each is built whole and then started, and uses only those
 * before it, so no link, entry, timer or request meets a part that is half made. The one exception
 * is the log, for which a {@link DeferredLog} answers until it has started. What a stage waits for
 * passes while the next ones are built.
 *
 * <p>A change passes through these threads:
 *
 * <pre>
 * http: parse -&gt; log: save -&gt; apply -&gt; groups: send to the logical controllers
 *                               \-&gt; installs: wait for the switches -&gt; http: answer
 * </pre>
 */
public final class InputController implements AutoCloseable {
  private final ArrayDeque<Runnable> closers = new ArrayDeque<>();
  private final Workers workers;
  private final Configuration configuration;
  private final Monitor monitor;
  private final Routes routes;

  /**
   * Starts the named input controller, without waiting for its peers.
   *
   * @param found permits founding a new cluster, if every input controller's folder is empty
   */
  public static InputController start(ClusterFile cluster, String name, Path data, boolean found) {
    return new InputController(cluster, name, data, found);
  }

  private InputController(ClusterFile cluster, String name, Path data, boolean found) {
    Member self = cluster.member(name);
    if (!cluster.inputs().contains(self)) {
      throw new IllegalArgumentException(name + " is not an input controller");
    }
    var machine = new ConfigMachine();
    var host = new NettyHost(cluster, name);
    workers = new Workers(cluster.tuning(), machine::shareOf);
    closers.push(workers::close); // After the loops, which hand them work until they stop.
    closers.push(host::close);
    var setup = new StageSetup(cluster, self, data, host, workers, machine, closers::push);
    try {
      var links = new LinksStage(setup);
      GroupPublisher publisher = links.start();
      var applied = new LogStage(setup, links, publisher);
      applied.start(found);
      var duties = new DutiesStage(setup, links, applied);
      duties.start();
      var api = new ApiStage(setup, links, applied, duties);
      api.start();
      configuration = links.configuration;
      monitor = duties.monitor;
      routes = api.routes;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Whether this node has caught up, knows a leader and is making progress. */
  public boolean ready() {
    return monitor.ready();
  }

  public Configuration configuration() {
    return configuration;
  }

  Workers workers() {
    return workers;
  }

  public Routes routes() {
    return routes;
  }

  @Override
  public void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
