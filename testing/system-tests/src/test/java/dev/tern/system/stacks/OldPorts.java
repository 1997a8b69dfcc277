package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.disk.NoteFile;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.system.Cli;
import dev.tern.system.Fabric;
import dev.tern.system.Rack;
import dev.tern.system.SoleInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import tools.jackson.databind.JsonNode;

/** The ports that release 0.2.0 stored, and machines that are plugged in at their numbers. */
abstract class OldPorts {
  private static final Path STORED =
      Cli.ROOT.resolve("testing/system-tests/src/test/resources/format-2");
  private static final int SWITCHES_IN_BACKUP = 8;

  private final Site site;

  OldPorts(Site site) {
    this.site = site;
  }

  /** The chassis layer starts only once every switch in the backup has one of this test's ports. */
  void moveOntoTheRack(boolean fromBackup) throws IOException {
    String former = site.client().get("/v1/status").get("cluster").asString();
    var ops = new ArrayList<String>();
    for (int number = 0; number < SWITCHES_IN_BACKUP; number++) {
      String fields =
          "'address':'tcp:127.0.0.1:%d'".formatted(site.cluster().sparePort() + 100 + number);
      if (number < Rack.SWITCHES.size()) {
        JsonNode node = site.client().get("/v1/switches/hv-" + number);
        fields =
            "'address':%s,'tunnel_ip':%s,'adopt_from':'%s'"
                .formatted(node.get("address"), node.get("tunnel_ip"), former);
      }
      ops.add("{'op':'patch','kind':'switch','name':'hv-%d',%s}".formatted(number, fields));
    }
    ops.add("{'op':'delete','kind':'port','tenant':'shop','name':'db-1'}");
    // A switch that never returns would hold up revocations.
    for (int number = Rack.SWITCHES.size(); number < SWITCHES_IN_BACKUP; number++) {
      ops.add("{'op':'delete','kind':'switch','name':'hv-%d'}".formatted(number));
    }

    site.killControllers();
    Node input = site.cluster().local().node("input-0");
    Folders.delete(Path.of(input.data()));
    if (fromBackup) {
      Cli.run(
              "restore",
              STORED.resolve("backup").toString(),
              "--cluster",
              clusterFile(),
              "--name",
              input.name(),
              "--data",
              input.data())
          .ok();
    } else {
      PathUtils.copyDirectory(STORED.resolve("data"), Path.of(input.data()));
      Files.deleteIfExists(NoteFile.pathOf(new Member(input.name(), input.host(), input.port())));
    }
    site.cluster().chaos().mend(List.of(input));
    try (var _ = SoleInput.witness(ClusterFile.read(Path.of(clusterFile())))) {
      site.client().call("POST", "/v1/changes", ("{'ops':" + ops + "}").replace('\'', '"'));
    }
    site.startControllers();
    Site.await("the ports have ids", () -> port("web-1").has("iface_id"));
    site.client().call("POST", "/v1/switches/hv-3/forget", ""); // The tenant has just left it.
    site.install(
        "{'op':'put','kind':'network','tenant':'shop','name':'spare'},{'op':'patch','kind':'port','tenant':'shop','name':'web-1','filtered':true}");
  }

  String clusterFile() {
    return site.cluster().local().dir().resolve(Deployment.FILE).toString();
  }

  JsonNode port(String name) {
    return site.client().get("/v1/tenants/shop/ports/" + name);
  }

  void boot(String name, String... settings) {
    JsonNode port = port(name);
    String host = port.get("switch").asString();
    String ip = port.get("ip").asString();
    site.rack().call("add_machine", name, host, name, Vm.MTU);
    site.rack()
        .call(
            "configure", name, port.get("mac").asString(), ip + "/24", ip.replaceAll("\\d+$", "1"));
    plug(
        host,
        name,
        Stream.concat(Stream.of(Fabric.at(port.get("ofport").asInt())), Stream.of(settings))
            .toArray(String[]::new));
  }

  void plug(String host, String device, String... settings) {
    var words =
        new ArrayList<>(List.of("add-port", "br-int", device, "--", "set", "interface", device));
    words.addAll(List.of(settings));
    site.rack().vsctl(host, words);
  }

  /** The two ends of a new connection, or null if there is none in time. */
  JsonNode attempt(String client, String server, Number seconds) {
    String from = port(client).get("ip").asString();
    String to = port(server).get("ip").asString();
    return site.rack().call("connect", "tcp", client, from, 0, server, to, 8080, seconds);
  }

  Connection connect(String client, String server) {
    JsonNode ends = attempt(client, server, Site.PATIENCE_SECONDS);
    assertThat(ends.isNull()).as("%s cannot reach %s", client, server).isFalse();
    return new Connection(
        site.rack(), client + " to " + server, ends.get(0).asInt(), ends.get(1).asInt());
  }

  /** The manual's steps, for these ports of one switch. */
  void label(String host, String... ports) {
    for (String name : ports) {
      String label = Fabric.labelled(port(name).get("iface_id").asString());
      site.rack().vsctl(host, List.of("set", "interface", name, label));
    }
    site.install(
        "{'op':'patch','kind':'switch','name':'%s','ovsdb':'tcp:unused:1'}".formatted(host));
  }
}
