package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.Cleanup;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Role;
import dev.tern.launcher.Targets;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A running cluster of real processes on free ports, which end when it is closed. Starting one
 * takes a few seconds, so a test class should share one where it can. Controllers log to {@code
 * logs/} in its folder.
 */
public final class TestCluster implements AutoCloseable {
  private final Ports ports;
  private final LocalCluster cluster;
  private final TernClient client;
  private final Cleanup down;

  private TestCluster(Path dir, Ports ports) {
    this.ports = ports;
    this.cluster = LocalCluster.open(dir);
    this.client = new TernClient(cluster.access(), Duration.ofSeconds(60));
    this.down = new Cleanup(() -> remove(LocalCluster.open(dir)));
  }

  private static void remove(LocalCluster cluster) {
    cluster.down();
    cluster
        .nodes(Role.INPUT)
        .forEach(node -> forgetNote(new Member(node.name(), node.host(), node.port())));
  }

  /** Removes the one file that an input controller keeps outside the cluster's folder. */
  static void forgetNote(Member input) {
    try {
      Files.deleteIfExists(NoteFile.pathOf(input));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Runs {@code tern up} with three input, two logical and two chassis controllers.
   *
   * @param options more options for it, which override those
   */
  public static TestCluster start(Path dir, int switches, String... options) {
    Ports ports = Ports.reserve(640 + switches);
    var up = new ArrayList<>(List.of("up", "--dir", dir.toString(), "--small"));
    up.addAll(List.of("--switches=" + switches, "--base-port=" + ports.base()));
    up.addAll(List.of("--logical=2", "--chassis=2"));
    up.addAll(List.of(options));
    Cli.Result result = Cli.run(up.toArray(String[]::new));
    if (result.exitCode() != 0) {
      ports.close();
    }
    assertThat(result.exitCode()).as(result.err()).isZero();
    return new TestCluster(dir, ports);
  }

  /** Its nodes, files and access. */
  public LocalCluster local() {
    return cluster;
  }

  /** An operator's client, patient enough for a busy machine. */
  public TernClient client() {
    return client;
  }

  public Chaos chaos() {
    return new Chaos(cluster, System.out::println);
  }

  /**
   * Nodes as {@code tern chaos} names them: {@code leader}, {@code logical-1}, {@code switch:all}.
   */
  public List<Node> select(String... targets) {
    return new Targets(cluster, new Random(1)).select(targets);
  }

  /** The sum of a metric, over the nodes and over its labels unless the name has them. */
  public long metric(List<Node> nodes, String name) {
    return nodes.stream()
        .flatMap(node -> cluster.page(node, "/metrics").orElseThrow().text().lines())
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  /** The first of 200 ports that are free for the test's own use. */
  public int sparePort() {
    return ports.base() + cluster.spec().ports();
  }

  /** Runs a command of {@code tern} on this cluster. */
  public Cli.Result cli(String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir", cluster.dir().toString()));
    return Cli.run(all.toArray(String[]::new));
  }

  @Override
  public void close() {
    client.close();
    down.close();
    ports.close();
  }
}
