package dev.tern.launcher;

import dev.tern.client.Answer;
import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes all run on this machine, described by a folder. It is thread-safe, and the
 * nodes outlive it. Starting and stopping exclude each other, and once {@link #down} has run it
 * starts nothing more, so that Ctrl-C leaves no process behind.
 */
public final class LocalCluster {
  private static final Duration READY_LIMIT = Duration.ofMinutes(3);
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(3);

  private final Path dir;
  private volatile Manifest manifest;
  private boolean down;

  private LocalCluster(Path dir, Manifest manifest) {
    this.dir = dir;
    this.manifest = manifest;
  }

  public static boolean exists(Path dir) {
    return Files.exists(Manifest.file(dir));
  }

  public static LocalCluster open(Path dir) {
    return new LocalCluster(dir, Manifest.read(dir));
  }

  /** Lays out a new cluster in a folder, and starts nothing. */
  public static LocalCluster create(Path dir, ClusterSpec spec) {
    if (spec.partitionable() && !Namespaces.permitted()) {
      throw new IllegalStateException("a partitionable cluster needs root, and iproute2's ip");
    }
    var layout = new Layout(dir, spec);
    List<Node> nodes = new ArrayList<>(layout.controllers(Role.CONTROLLERS, List.of()));
    nodes.addAll(layout.switches().nodes());
    nodes.addAll(layout.ovs().nodes());
    for (Node node : nodes) {
      String own = node.log() == null ? node.data() : node.log();
      if (Files.exists(Path.of(own))) {
        throw new IllegalArgumentException(
            own + " is left from another cluster; move it, or choose another folder");
      }
      requirePorts(spec, node);
    }
    Folders.create(dir.resolve("logs"));
    String token = Deployment.newToken();
    ClusterFile file = layout.writeClusterFile(token, nodes);
    layout.ovs().issueCertificates();
    ApiAccess access = Deployment.access(file, token);
    var cluster =
        new LocalCluster(
            dir,
            new Manifest(Manifest.FORMAT, access.api(), token, access.ca(), false, spec, nodes));
    cluster.update(same -> same);
    return cluster;
  }

  public Path dir() {
    return dir;
  }

  public ClusterSpec spec() {
    return manifest.spec();
  }

  public ApiAccess access() {
    return manifest.access();
  }

  /** Whether the cluster has ever been ready. */
  public boolean founded() {
    return manifest.founded();
  }

  public List<Node> nodes() {
    return manifest.nodes();
  }

  public List<Node> nodes(Role role) {
    return nodes().stream().filter(node -> node.role() == role).toList();
  }

  public List<Node> controllers() {
    return nodes().stream().filter(Node::isController).toList();
  }

  public Node node(String name) {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node '" + name + "'"));
  }

  /** Each simulated switch's log, by its name. */
  public Map<String, Path> switchLogs() {
    var logs = new HashMap<String, Path>();
    for (Node node : nodes()) {
      if (node.log() != null) {
        logs.put(node.name(), Path.of(node.log()));
      }
    }
    return logs;
  }

  /** Saves the simulated switches as resources. */
  public void registerSwitches(TernClient client) {
    layout().switches().register(client);
  }

  /**
   * From their next start, another class runs the input controllers, perhaps of another release.
   */
  public void runInputsBy(Class<?> main, @Nullable Path release) {
    UnaryOperator<Node> changed =
        node ->
            node.role() == Role.INPUT
                ? node.withCommand(Installation.runBy(node.command(), main, release))
                : node;
    update(old -> old.withNodes(old.nodes().stream().map(changed).toList()));
  }

  Layout layout() {
    return new Layout(dir, spec());
  }

  /** Edits the manifest as it is now, which another command may have changed. */
  synchronized void update(UnaryOperator<Manifest> change) {
    manifest = Manifest.update(dir, manifest, change);
  }

  /** Those of the nodes that are neither running nor paused. */
  public static List<Node> stopped(List<Node> nodes) {
    Map<String, Node> running = byName(Processes.running(nodes));
    return nodes.stream().filter(node -> !running.containsKey(node.name())).toList();
  }

  /** Starts those of the nodes that are stopped, and does not wait for them to be ready. */
  public synchronized void start(List<Node> wanted) {
    if (down) {
      throw new IllegalStateException("the cluster is being stopped");
    }
    // Another command may have retired some, or started them, since this one began.
    manifest = Manifest.read(dir);
    Map<String, Node> listed = byName(nodes());
    List<Node> stopped =
        stopped(wanted.stream().filter(it -> listed.containsKey(it.name())).toList());
    if (spec().partitionable()) {
      layout().namespaces().create(controllers());
    }
    stopped.forEach(node -> requirePorts(spec(), node));
    stopped.stream().map(Node::data).distinct().map(Path::of).forEach(Folders::create);
    Cores cores = Cores.forSwitches(spec().switches());
    Map<String, Node> started =
        byName(
            Processes.start(
                stopped.stream().map(node -> asRun(node, stopped)).map(cores::confine).toList()));
    update(
        old ->
            old.withNodes(
                old.nodes().stream()
                    .map(node -> node.withPid(started.getOrDefault(node.name(), node).pid()))
                    .toList()));
  }

  static void requirePorts(ClusterSpec spec, Node node) {
    if (!(node.isController() && spec.partitionable())) {
      Ports.requireFree(node, node.isController() ? Member.PORTS : 1);
    }
  }

  private Node asRun(Node node, List<Node> starting) {
    if (!node.isController()) {
      return node;
    }
    if (!founded() && node.role() == Role.INPUT) {
      return node.withCommand(
          Stream.concat(node.command().stream(), Stream.of(Processes.FOUND)).toList());
    }
    // With only the new tier in its file, a leader would raise the feature level past the old one.
    List<Node> oldTier = Resize.runningOldTier(this, starting);
    boolean ofOldTier = oldTier.stream().anyMatch(each -> each.name().equals(node.name()));
    return oldTier.isEmpty() || (node.role() != Role.INPUT && !ofOldTier)
        ? node
        : layout().withOldTier(node, manifest.token(), Resize.join(nodes(Role.INPUT), oldTier));
  }

  /** For work on a running cluster, which would otherwise take its stopped nodes for crashed. */
  public LocalCluster requireUp() {
    if (Processes.running(controllers()).isEmpty()) {
      throw new IllegalStateException("the cluster is not running; start it with 'tern up'");
    }
    return this;
  }

  /** Waits for each controller's {@code /readyz}, and fails as soon as any of the nodes ends. */
  public void awaitReady(List<Node> nodes) {
    awaitReady(nodes, () -> {});
  }

  /** The same, and runs the check, which may throw, for as long as one is not. */
  void awaitReady(List<Node> nodes, Runnable check) {
    List<Node> controllers = nodes.stream().filter(Node::isController).toList();
    for (Node node : controllers) {
      try (TernClient client = clientOf(node)) {
        if (!Waiting.until(
            READY_LIMIT,
            () -> {
              if (requireRunning(controllers) && ready(client)) {
                return true;
              }
              check.run();
              return false;
            })) {
          throw new IllegalStateException(
              node + " did not become ready. " + Folders.lastWords(node));
        }
      }
    }
    requireRunning(nodes);
  }

  private boolean requireRunning(List<Node> nodes) {
    Map<String, Node> latest = byName(nodes());
    for (Node ended : stopped(nodes.stream().map(n -> latest.getOrDefault(n.name(), n)).toList())) {
      // Its parent adds that line a moment after the end.
      Waiting.until(
          Duration.ofSeconds(1), () -> Folders.lastWords(ended).contains(Processes.EXIT_STATUS));
      throw new IllegalStateException(ended + " ended. " + Folders.lastWords(ended));
    }
    return true;
  }

  private static boolean ready(TernClient client) {
    return ask(client, "/readyz").isPresent();
  }

  /** A controller's own page, such as {@code /metrics}, if it promptly answers with success. */
  public Optional<Answer> page(Node controller, String path) {
    try (TernClient client = clientOf(controller)) {
      return ask(client, path);
    }
  }

  /** Writes each controller's metrics to {@code logs/NAME.metrics}. */
  public void saveMetrics() {
    for (Node node : controllers()) {
      Path file = dir.resolve("logs").resolve(node.name() + ".metrics");
      page(node, "/metrics").ifPresent(page -> Folders.writePrivate(file, page.text()));
    }
  }

  private static Optional<Answer> ask(TernClient client, String path) {
    try {
      return Optional.of(client.once(path)).filter(Answer::ok);
    } catch (UnavailableException _) {
      return Optional.empty();
    }
  }

  private TernClient clientOf(Node node) {
    var address =
        Deployment.address(new Member(node.name(), node.host(), node.port()), spec().tls());
    return new TernClient(
        new ApiAccess(List.of(address), manifest.token(), manifest.ca()), PROBE_LIMIT);
  }

  /** Stops every node and keeps its files. Returns how many were running. */
  public synchronized int down() {
    manifest = exists(dir) ? Manifest.read(dir) : manifest;
    int running = Processes.running(nodes()).size();
    abandon(nodes());
    return running;
  }

  synchronized boolean isDown() {
    return down;
  }

  /** Stops some nodes, and starts none from now on. */
  synchronized void abandon(List<Node> nodes) {
    down = true;
    // Switches last, so that none is ended while it logs a bundle.
    Processes.stop(nodes.stream().filter(Node::isController).toList());
    Processes.stop(nodes.stream().filter(node -> !node.isController()).toList());
    if (spec().partitionable() && Processes.running(nodes()).isEmpty()) {
      layout().namespaces().remove(controllers());
      layout().namespaces().removeRouter();
    }
  }

  private static Map<String, Node> byName(List<Node> nodes) {
    var byName = new HashMap<String, Node>();
    nodes.forEach(node -> byName.put(node.name(), node));
    return byName;
  }
}
