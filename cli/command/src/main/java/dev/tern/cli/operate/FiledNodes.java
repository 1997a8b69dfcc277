package dev.tern.cli.operate;

import dev.tern.daemon.ClusterOption;
import dev.tern.launcher.Authority;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.NodeCalls;
import dev.tern.launcher.NodeEntries;
import dev.tern.launcher.Revoked;
import dev.tern.launcher.Role;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Adds and removes a deployment's nodes, in the cluster and in the operator's cluster file. The
 * cluster goes first, since it may refuse, and each step can be repeated.
 */
final class FiledNodes {
  private final Path path;
  private final NodeCalls calls;
  private final ClusterFile file;

  /** Those of the file, and then those of the cluster. */
  private final List<Member> present;

  FiledNodes(Path path, NodeCalls calls) {
    this.path = path;
    this.calls = calls;
    var option = new ClusterOption();
    option.file = path;
    file = option.read();
    List<Member> running = calls.all().map(FiledNodes::member).toList();
    if (running.stream().noneMatch(node -> files(node.name()))) {
      throw new IllegalArgumentException(
          path + " names none of the cluster's nodes; give the file in use with --cluster");
    }
    present = Stream.concat(file.members().stream(), running.stream()).toList();
  }

  static Member member(JsonNode node) {
    return new Member(
        node.path("name").asString(), node.path("host").asString(), node.path("port").asInt());
  }

  private static String authorityIn(String tls) {
    return Files.exists(Path.of(tls, Revoked.FILE)) ? Revoked.FILE + " as ca.pem" : "ca.pem";
  }

  private boolean files(String name) {
    return file.members().stream().anyMatch(it -> it.name().equals(name));
  }

  /** Says what is left to do. */
  String add(Role role, @Nullable String given, String address, @Nullable String zone) {
    String name = given == null ? nextName(role) : given;
    HostAndPort at = HostAndPort.parse(address, host -> portFor(name, host));
    var node = new Member(name, at.host(), at.port(), zone == null ? zoneOf(at.host()) : zone);
    if (files(name) && !(role == Role.LOGICAL ? file.logical() : file.chassis()).contains(node)) {
      throw new IllegalArgumentException(
          path + " gives " + name + " another role, address or zone");
    }
    calls.add(node, role);
    String tls = file.tls();
    if (tls != null) {
      if (!files(name)) {
        // A former node of that name may have been lost with its disk.
        Authority.revoke(Path.of(tls), name);
      }
      Authority.open(Path.of(tls)).issue(node, role);
    }
    if (!files(name)) {
      Deployment.edit(path, text -> new NodeEntries(text, role).with(node));
    }
    return "Copy %s%s to %s, and start tern-%s@%s there. No other node needs the new file."
        .formatted(
            path,
            tls == null
                ? ""
                : " and, from %s, %s, %s.pem and %s.key"
                    .formatted(tls, authorityIn(tls), name, name),
            at.host(),
            role,
            name);
  }

  void setZone(Role role, String name, String zone) {
    Member at = present.stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
    Deployment.edit(
        path,
        text -> new NodeEntries(text, role).with(new Member(name, at.host(), at.port(), zone)));
  }

  private String nextName(Role role) {
    return role
        + "-"
        + Stream.concat(present.stream().map(Member::name), calls.removed())
            .filter(name -> name.matches(role + "-[0-9]{1,9}"))
            .mapToInt(name -> Integer.parseInt(name.substring(name.indexOf('-') + 1)) + 1)
            .max()
            .orElse(0);
  }

  private Stream<Member> on(String host) {
    return present.stream().filter(it -> it.host().equalsIgnoreCase(host));
  }

  private int portFor(String name, String host) {
    return IntStream.concat(
            on(host).filter(it -> it.name().equals(name)).mapToInt(Member::port),
            on(host).mapToInt(it -> it.port() + Member.PORTS).max().stream())
        .findFirst()
        .orElseGet(() -> present.stream().mapToInt(Member::port).min().orElseThrow());
  }

  /** As in 'tern init', either every host has a zone, or none has. */
  private @Nullable String zoneOf(String host) {
    String zone = on(host).flatMap(it -> Stream.ofNullable(it.zone())).findFirst().orElse(null);
    if (zone == null && file.members().stream().allMatch(it -> it.zone() != null)) {
      throw new IllegalArgumentException(
          "the other hosts have zones, so " + host + " needs a --zone");
    }
    return zone;
  }

  /** Says what is left to do. */
  String remove(List<String> names, Duration limit) {
    List<String> lower =
        Stream.concat(file.logical().stream(), file.chassis().stream()).map(Member::name).toList();
    calls.drain(
        names.stream().filter(it -> !lower.contains(it) || calls.find(it).isPresent()).toList(),
        limit);
    for (String name : names) {
      calls.remove(name);
      String tls = file.tls();
      if (tls != null) {
        Authority.revoke(Path.of(tls), name);
      }
      for (Role role : List.of(Role.LOGICAL, Role.CHASSIS)) {
        Deployment.edit(path, text -> new NodeEntries(text, role).without(name));
      }
    }
    return "Now stop and disable "
        + String.join(", ", names)
        + "."
        + (file.tls() == null ? "" : " " + Authority.afterRevoking(Path.of(file.tls())));
  }
}
