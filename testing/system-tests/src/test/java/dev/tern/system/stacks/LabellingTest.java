package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.Fabric;
import dev.tern.system.Rack;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Machines that were plugged in by number keep their connections when they are labelled. The ports
 * are those of a data folder that release 0.2.0 made.
 */
@RealStacks
class LabellingTest extends OldPorts {
  private static final List<String> PORTS = List.of("web-1", "web-2", "app-1", "app-2");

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
    assertThat(ways).allMatch(way -> way.carries(10_000));
    site.install(
        "{'op':'patch','kind':'port','tenant':'shop','name':'web-2','iface_id':'from-libvirt'}");

    for (String name : Rack.SWITCHES) {
      label(
          name,
          PORTS.stream()
              .filter(port -> port(port).get("switch").asString().equals(name))
              .toArray(String[]::new));
      site.forgetCachedVerdicts();
      assertThat(ways).as("after " + name).allMatch(way -> way.carries(10_000));
    }
    Site.await(
        "all are up", () -> PORTS.stream().allMatch(name -> port(name).get("up").asBoolean()));
    assertThat(PORTS).noneMatch(name -> port(name).has("by_number"));
  }
}
