package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** VMs that keep running while their tenant is deleted and put back. */
@RealStacks
class RevertTest {
  @RegisterExtension static final Site site = new Site();

  @Test
  void aDeletedTenantOfAThousandPortsPassesPacketsWithinFiveSeconds() {
    site.tenant("red");
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);
    var api = site.cluster().client();
    String network = api.get("/v1/tenants/red/networks").at("/items/0/name").asString();
    api.change(List.of(put("subnet", "many", Map.of("network", network, "cidr", "10.200.0.0/16"))));
    JsonNode saved =
        api.changeAndWait(
            IntStream.range(0, 998)
                .mapToObj(
                    i -> put("port", "p" + i, Map.of("subnet", "many", "switch", "hv-" + i % 3)))
                .toList());
    String group = saved.get("group").asString();
    assertThat(client.pings(server)).isTrue();

    site.cluster().cli("delete", "tenant", "red", "--cascade", "--force", "--wait").ok();
    assertThat(Waiting.until(Duration.ofSeconds(10), () -> !client.pings(server))).isTrue();
    JsonNode then =
        site.cluster().cli("get", "ports", "-t", "red", "--at", group, "-o", "json").json();
    assertThat(then.get("items")).hasSize(1000);
    assertThat(site.cluster().cli("revert", "red", "--to", group, "--diff").ok().out())
        .contains("+ port red/client");

    long start = System.nanoTime();
    site.cluster().cli("revert", "red", "--to", group, "--wait").ok();
    assertThat(Waiting.until(Duration.ofSeconds(30), () -> client.pings(server))).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(5));
  }

  private static Map<String, String> put(String kind, String name, Map<String, String> fields) {
    var op = new HashMap<>(fields);
    op.putAll(Map.of("op", "put", "kind", kind, "tenant", "red", "name", name));
    return op;
  }
}
