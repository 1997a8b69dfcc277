package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.Rack;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rules that {@code ovs-ctl restart} puts back, for ports that are plugged in by number. */
@RealStacks
class SavedNumbersTest extends OldPorts {
  @RegisterExtension static final Site site = new Site();

  SavedNumbersTest() {
    super(site);
  }

  void restartWith(String host, String savedRules) {
    site.rack().call("restart_in_order", host, savedRules);
  }

  @Test
  void aDisabledPortGetsNothingUnderOlderRules() throws IOException {
    moveOntoTheRack(false);
    boot("web-1");
    boot("app-2");
    String host = port("app-2").get("switch").asString();
    connect("web-1", "app-2");
    String restore = site.shell(host, "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.rack().call("hold_controllers", port("web-1").get("switch").asString(), true);
    try {
      site.client().call("PATCH", "/v1/tenants/shop/ports/app-2", "{\"enabled\":false}");
      Site.await("it is cut off", () -> attempt("web-1", "app-2", Site.UNTIL_OVERTAKEN).isNull());
      site.rack().call("hold_controllers", host, true);
      site.shell(host, "sleep 1"); // Meanwhile ovs-ctl restarts the database.
      restartWith(host, restore);
      Site.await(
          "the agent has noticed",
          () -> site.shell(host, "ovs-ofctl dump-flows br-int table=249").contains("table=249"));
      site.forgetCachedVerdicts();
      site.rack().call("overheard", "app-2");
      attempt("web-1", "app-2", Site.UNTIL_OVERTAKEN);
      assertThat(site.rack().call("overheard", "app-2")).isEmpty();
    } finally {
      Rack.SWITCHES.forEach(name -> site.rack().call("hold_controllers", name, false));
    }
    site.install("{'op':'patch','kind':'port','tenant':'shop','name':'app-2','enabled':true}");
    Site.await("it goes on", () -> !attempt("web-1", "app-2", 1).isNull());
  }
}
