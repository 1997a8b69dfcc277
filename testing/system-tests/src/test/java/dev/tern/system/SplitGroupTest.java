package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.stream.Message;
import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A sender dies with 40 groups in flight. Of what it sent, a receiver gets some whole groups, then
 * the next group's marker, then half of that group's records. A peer must supply the rest.
 */
class SplitGroupTest {
  private static final int SEEN_TWICE = 20;
  private static final int LOST_IN_FLIGHT = 40;

  private record Split(StreamProxy.Line line, List<Message> delivered) {}

  @TempDir Path dir;

  @Test
  void aLogicalControllerDiesMidGroup() throws IOException {
    splitAGroup(
        Role.LOGICAL, "logical", Role.CHASSIS, Service.FIRST_REPLICA, Service.SECOND_REPLICA);
  }

  @Test
  void anInputControllerDiesMidGroup() throws IOException {
    splitAGroup(Role.INPUT, "inputs", Role.LOGICAL, Service.GROUPS);
  }

  private void splitAGroup(Role sending, String layer, Role receiving, Service... services)
      throws IOException {
    // While the proxy holds every group, the API must go on taking changes.
    try (var run = new LoadedCluster(dir, "--set=backlog_floor=8000");
        var proxy = new StreamProxy()) {
      List<Node> receivers = run.cluster.local().nodes(receiving);
      interpose(run.cluster, proxy, layer, receivers, services);
      run.load.rate = Math.max(run.load.rate, 200);
      run.survive(
          () -> {
            List<Node> victim = run.cluster.select(sending == Role.INPUT ? "leader" : "logical-0");
            long splitBefore = run.metric(receivers, "tern_stream_split_groups_total");
            long earlyBefore = run.metric(receivers, "tern_stream_early_markers_total");
            long holdBegan = System.nanoTime();
            proxy.hold();
            assertThat(
                    Waiting.until(LoadedCluster.EVENTUALLY, () -> split(proxy, victim).isPresent()))
                .isTrue();
            Split split = split(proxy, victim).orElseThrow();
            split.line().endWith(split.delivered());
            run.cluster.chaos().inflict(Fault.KILL, victim);
            long duplicatesBefore = run.metric(receivers, "tern_stream_duplicate_records_total");
            long held = run.status("committed");
            proxy.release();
            // The proxy held every sender, and that time is not the cluster's.
            run.check.maxDelay = run.check.maxDelay.plusNanos(System.nanoTime() - holdBegan);
            assertThat(Waiting.until(Duration.ofSeconds(10), () -> run.status("installed") >= held))
                .isTrue();
            run.awaitProgress();
            assertThat(run.metric(receivers, "tern_stream_split_groups_total"))
                .isGreaterThan(splitBefore);
            assertThat(run.metric(receivers, "tern_stream_early_markers_total"))
                .isGreaterThan(earlyBefore);
            assertThat(run.metric(receivers, "tern_stream_duplicate_records_total"))
                .isGreaterThan(duplicatesBefore + SEEN_TWICE);
            assertThat(run.metric(receivers, "tern_stream_reloads_total")).isZero();
            run.mend(victim);
          });
    }
  }

  /** Restarts the receivers on a cluster file in which the senders have the proxy's ports. */
  private void interpose(
      TestCluster cluster,
      StreamProxy proxy,
      String layer,
      List<Node> receivers,
      Service... services)
      throws IOException {
    Path file = dir.resolve(Deployment.FILE);
    byte[] original = Files.readAllBytes(file);
    var real = ClusterFile.read(file);
    JsonNode changed = Json.MAPPER.readTree(original);
    int port = cluster.sparePort();
    for (JsonNode entry : changed.path(layer)) {
      var member = real.member(entry.path("name").asString());
      for (Service service : services) {
        Endpoint sender = real.endpoint(member, service);
        proxy.forward(port + sender.port() - member.port(), member.name(), sender);
      }
      ((ObjectNode) entry).put("port", port);
      port += Member.PORTS;
    }
    Json.MAPPER.writeValue(file, changed);
    cluster.chaos().restart(receivers);
    Files.write(file, original);
  }

  private static Optional<Split> split(StreamProxy proxy, List<Node> victim) {
    return proxy.lines().stream()
        .filter(line -> line.sender.equals(victim.getFirst().name()))
        .flatMap(line -> split(proxy, line).stream())
        .findFirst();
  }

  private static Optional<Split> split(StreamProxy proxy, StreamProxy.Line line) {
    List<Message> held = line.held();
    for (int i = 0; i + 1 < held.size(); i++) {
      if (held.get(i) instanceof Records records
          && held.get(i + 1) instanceof Marker marker
          && records.records().size() > 1
          && proxy.unseenGroups(held.subList(0, i)) >= SEEN_TWICE) {
        if (proxy.unseenGroups(held.subList(i + 2, held.size())) < LOST_IN_FLIGHT) {
          break;
        }
        var delivered = new ArrayList<>(held.subList(0, i));
        delivered.addAll(List.of(marker, StreamProxy.half(records)));
        return Optional.of(new Split(line, delivered));
      }
    }
    return Optional.empty();
  }
}
