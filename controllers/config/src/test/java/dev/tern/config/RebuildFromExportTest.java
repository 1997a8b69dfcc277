package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Whatever a tenant can come to have, what is read of it can make it again. */
class RebuildFromExportTest {
  private final Driver driver = Driver.withWayOut();

  @Test
  void withAQuotaBelowItsUse() {
    driver.accept(exportAndDeleteAfter("patch tenant acme {quota: {ports: 0}}"));
    assertThat(driver.refuse("put port acme/more {subnet: 'web'}")).startsWith("413");
  }

  @Test
  @KnownBug("export-cannot-rebuild-tenant")
  void withAFloatingIpThatHasLostItsWayOut() {
    String[] export = exportAndDeleteAfter("patch router acme/edge {external_network: null}");
    KnownBugs.demand(() -> driver.accept(export));
  }

  private String[] exportAndDeleteAfter(String change) {
    driver.accept("put floating_ip acme/f {external_network: 'public', port: 'vm'}");
    driver.accept(change);
    String[] export =
        Stream.of(
                "tenant acme",
                "network acme/net",
                "router acme/edge",
                "subnet acme/web",
                "port acme/vm",
                "floating_ip acme/f")
            .map(
                name ->
                    ((ObjectNode) driver.get(name)).put("op", "put").without("revision").toString())
            .toArray(String[]::new);
    driver.accept("delete tenant acme {cascade: true}");
    driver.settle();
    return export;
  }
}
