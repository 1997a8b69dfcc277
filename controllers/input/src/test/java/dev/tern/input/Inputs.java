package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.disk.NoteFile;
import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Sha256;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Input controllers in this process, on real sockets and disks, with no layer below them. */
public final class Inputs implements AutoCloseable {
  static final String TOKEN = "the-operator-token";

  private final Ports ports = Ports.reserve(200);
  private final Path dir;
  private final List<Member> members;
  private final ClusterFile cluster;
  private final List<InputController> controllers;

  public Inputs(Path dir, int count, Map<String, Long> tuning) {
    this.dir = dir;
    members = IntStream.range(0, count).mapToObj(i -> member("input", i)).toList();
    cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            Sha256.hex(TOKEN),
            null,
            false,
            members,
            List.of(member("logical", count)),
            List.of(member("chassis", count + 1)),
            new Tuning(tuning));
    controllers =
        members.stream()
            .map(
                each -> InputController.start(cluster, each.name(), dir.resolve(each.name()), true))
            .collect(Collectors.toCollection(ArrayList::new));
    assertThat(
            Waiting.until(
                Duration.ofSeconds(60),
                () -> controllers.stream().allMatch(InputController::ready)))
        .isTrue();
  }

  /** Raft needs names that are unique in the process, so they include the port. */
  private Member member(String role, int index) {
    int port = ports.base() + index * Member.PORTS;
    return new Member(role + "-" + port, "127.0.0.1", port);
  }

  public ClusterFile cluster() {
    return cluster;
  }

  public InputController controller(int index) {
    return controllers.get(index);
  }

  void stop(int index) {
    controllers.get(index).close();
  }

  void startAgain(int index, Path data) {
    controllers.set(index, InputController.start(cluster, members.get(index).name(), data, false));
  }

  /** Stops one, and waits until it is ready again. */
  public void restart(int index) {
    stop(index);
    startAgain(index, dir.resolve(members.get(index).name()));
    assertThat(Waiting.until(Duration.ofSeconds(60), controller(index)::ready)).isTrue();
  }

  /** An operator's way to one of them. */
  public CheckedApi api(int index) {
    return new CheckedApi(URI.create("http://127.0.0.1:" + members.get(index).port()), TOKEN);
  }

  @Override
  public void close() throws IOException {
    controllers.forEach(InputController::close);
    for (Member member : members) {
      Files.deleteIfExists(NoteFile.pathOf(member));
    }
    ports.close();
  }
}
