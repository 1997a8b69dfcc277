package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Deployment;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.system.Cli;
import dev.tern.system.Fabric;
import dev.tern.system.Rack;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * Machines that were plugged in by number keep their connections through {@code tern label}. The
 * ports are those of a backup that release 0.2.0 made.
 */
@RealStacks
class LabellingTest {
  private static final Path BACKUP =
      Cli.ROOT.resolve("system-tests/src/test/resources/format-2/backup");
  private static final int SWITCHES_IN_BACKUP = 8;

  @RegisterExtension static final Site site = new Site();

  @Test
  void runningMachinesKeepTheirConnections() {
    restoreOntoTheRack();
    boot("web-1");
    boot("web-2", Fabric.labelled("from-libvirt"));
    boot("app-1");
    boot("app-2");
    List<Connection.Way> ways = new ArrayList<>();
    for (String client : List.of("web-1", "web-2")) {
      for (String server : List.of("app-1", "app-2")) {
        ways.add(connect(client, server).forwards());
        ways.add(connect(client, server).backwards());
      }
    }
    site.install(
        "{'op':'put','kind':'port','tenant':'shop','name':'new','subnet':'web','switch':'hv-1'}");
    plug("hv-1", "stray", "type=internal", Fabric.at(port("new").get("ofport").asInt()));

    int closed = site.cluster().sparePort() + 100;
    Cli.Result unreachable = label("hv-1", closed);
    assertThat(unreachable.exitCode()).isOne();
    assertThat(unreachable.out()).contains("its database at 127.0.0.1:" + closed);
    assertThat(label("hv-1", databasePort("hv-1"), "--dry-run").ok().out())
        .containsPattern("shop/web-2 +1 +web-2 +from-libvirt")
        .containsPattern("shop/app-1 +2 +app-1 +" + port("app-1").get("iface_id").asString())
        .doesNotContain("stray");
    assertThat(ids("hv-1", "app-1")).isEqualTo("{}");
    assertThat(site.client().get("/v1/switches/hv-1").hasNonNull("ovsdb")).isFalse();

    for (String name : Rack.SWITCHES) {
      label(name, databasePort(name)).ok();
      site.forgetCachedVerdicts();
      assertThat(ways).as("after " + name).allMatch(way -> way.carries(10_000));
    }
    assertThat(List.of("web-1", "web-2", "app-1", "app-2"))
        .allMatch(name -> port(name).get("up").asBoolean() && !port(name).has("by_number"));
    assertThat(port("web-2").get("iface_id").asString()).isEqualTo("from-libvirt");
    assertThat(ids("hv-1", "stray")).isEqualTo("{}");
    assertThat(port("new").get("up").asBoolean()).isFalse();
  }

  /** The chassis layer starts only once every switch in the backup has one of this test's ports. */
  private static void restoreOntoTheRack() {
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

    site.killControllers();
    Node input = site.cluster().local().node("input-0");
    Folders.delete(Path.of(input.data()));
    Cli.run(
            "restore",
            BACKUP.toString(),
            "--cluster",
            clusterFile(),
            "--name",
            input.name(),
            "--data",
            input.data())
        .ok();
    site.cluster().chaos().mend(List.of(input));
    site.client().call("POST", "/v1/changes", ("{'ops':" + ops + "}").replace('\'', '"'));
    site.startControllers();
    Site.await("the ports have ids", () -> port("web-1").has("iface_id"));
    site.install(
        "{'op':'put','kind':'network','tenant':'shop','name':'spare'},{'op':'patch','kind':'port','tenant':'shop','name':'web-1','filtered':true}");
  }

  private static String clusterFile() {
    return site.cluster().local().dir().resolve(Deployment.FILE).toString();
  }

  private static JsonNode port(String name) {
    return site.client().get("/v1/tenants/shop/ports/" + name);
  }

  private static void boot(String name, String... settings) {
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

  private static void plug(String host, String device, String... settings) {
    var words =
        new ArrayList<>(List.of("add-port", "br-int", device, "--", "set", "interface", device));
    words.addAll(List.of(settings));
    site.rack().vsctl(host, words);
  }

  private static String ids(String host, String device) {
    return site.rack().vsctl(host, List.of("get", "interface", device, "external_ids")).strip();
  }

  private static Connection connect(String client, String server) {
    String from = port(client).get("ip").asString();
    String to = port(server).get("ip").asString();
    JsonNode ends =
        site.rack()
            .call("connect", "tcp", client, from, 0, server, to, 8080, Site.PATIENCE_SECONDS);
    assertThat(ends.isNull()).as("%s cannot reach %s", client, server).isFalse();
    return new Connection(
        site.rack(), client + " to " + server, ends.get(0).asInt(), ends.get(1).asInt());
  }

  private static int databasePort(String name) {
    return Integer.parseInt(site.rack().ovsdb(name).replaceAll(".*:", ""));
  }

  private static Cli.Result label(String name, int databasePort, String... options) {
    var words =
        new ArrayList<>(List.of("label", name, "--cluster", clusterFile(), "--name=chassis-0"));
    words.add("--ovsdb-port=" + databasePort);
    words.addAll(List.of(options));
    return site.cluster().cli(words.toArray(String[]::new));
  }
}
