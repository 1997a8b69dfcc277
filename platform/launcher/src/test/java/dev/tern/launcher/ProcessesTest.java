package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessesTest {
  @TempDir Path dir;

  private Node follower(String name) throws IOException {
    Path file = Files.createFile(dir.resolve(name));
    String output = dir.resolve("out").toString();
    var command = List.of("tail", "--follow", file.toString());
    return new Node(
        name, Role.LOGICAL, null, 0, "127.0.0.1", 0, dir.toString(), output, null, command);
  }

  @Test
  void aNodeIsFoundByItsCommandAndNotByItsPid() throws IOException {
    Node first = follower("it's a $(node) `with` \"odd\" words");
    Node second = follower("second");
    Node running = Processes.start(List.of(first)).getFirst();
    try {
      assertThat(Processes.running(List.of(first, second))).containsExactly(running);

      Processes.kill(List.of(second.withPid(running.pid())));
      assertThat(Processes.running(List.of(first))).containsExactly(running);
    } finally {
      Processes.kill(List.of(first));
    }
    assertThat(Processes.running(List.of(running))).isEmpty();
  }

  @Test
  void aLowerControllerIsFoundThoughItsCommandHasGainedADataFolder() throws IOException {
    Node older = Processes.start(List.of(follower("older"))).getFirst();
    try {
      Node renewed =
          older.withCommand(
              Stream.concat(older.command().stream(), Stream.of("--data", older.data())).toList());
      assertThat(Processes.running(List.of(renewed))).containsExactly(renewed);
    } finally {
      Processes.kill(List.of(older));
    }
  }

  @Test
  void aControllersOutputEndsWithItsExitStatus() throws IOException {
    Node node = Processes.start(List.of(follower("killed"))).getFirst();
    Processes.kill(List.of(node));

    Waiting.until(Duration.ofSeconds(60), () -> Folders.lastWords(node).contains("status"));
    assertThat(Folders.lastWords(node)).endsWith("exit status 137");
  }

  @Test
  void aPausedNodeCanBeStopped() throws IOException {
    List<Node> nodes = Processes.start(List.of(follower("paused")));
    Processes.pause(nodes);
    boolean paused = Processes.paused(nodes.getFirst());
    Processes.stop(nodes);

    assertThat(paused).isTrue();
    assertThat(Processes.running(nodes)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "127.9.9.2"})
  void aClusterKeepsItsPortsWhileOnlyASwitchListens(String host) throws IOException {
    int count = Layout.CONTROLLER_PORTS + 1;
    try (var listener = new ServerSocket()) {
      int base;
      try (Ports ports = Ports.reserve(count)) {
        base = ports.base();
        listener.bind(new InetSocketAddress(host, base + Layout.CONTROLLER_PORTS));
      }
      for (int wanted : List.of(count, 10)) {
        try (Ports other = Ports.reserve(wanted)) {
          assertThat(other.base() >= base + count || other.base() + wanted <= base)
              .as("%d ports from %d, beside a cluster at %d", wanted, other.base(), base)
              .isTrue();
        }
      }
    }
  }

  @Test
  void reservedPortsDoNotOverlap() {
    try (Ports one = Ports.reserve(450);
        Ports other = Ports.reserve(450)) {
      assertThat(Math.abs(one.base() - other.base())).isGreaterThanOrEqualTo(450);
    }
  }
}
