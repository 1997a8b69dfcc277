package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.Cli;
import dev.tern.system.Fabric;
import dev.tern.system.Rack;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Machines that were plugged in by number keep their connections through {@code tern label}. The
 * ports are those of a data folder that release 0.2.0 made.
 */
@RealStacks
class LabellingTest extends OldPorts {
  @RegisterExtension static final Site site = new Site();

  LabellingTest() {
    super(site);
  }

  @Test
  void runningMachinesKeepTheirConnections() throws IOException {
    moveOntoTheRack(false);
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
}
