package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.schema.Operation;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Whatever a tenant can come to have, what is read of it can make it again. */
class RebuildFromExportTest {
  private static final String NO_WAY_OUT = "patch router acme/edge {external_network: null}";

  private final Driver driver = Driver.withWayOut();

  @Test
  void withAQuotaBelowItsUse() {
    driver.accept(exportAndDeleteAfter("patch tenant acme {quota: {ports: 0}}"));
    assertThat(driver.refuse("put port acme/more {subnet: 'web'}")).startsWith("413");
  }

  @Test
  void withAFloatingIpThatHasLostItsWayOut() {
    driver.accept(exportAndDeleteAfter(NO_WAY_OUT));
    assertThat(driver.field("floating_ip acme/f", "port")).isEqualTo("vm");
  }

  @Test
  void inAnotherClusterAndInParts() {
    Driver other = Driver.withWayOut();
    other.accept("delete tenant acme {cascade: true}");
    other.settle();
    exportAfter(NO_WAY_OUT)
        .map(op -> op.has("tenant") ? op.put("tenant", "copy") : op.put("name", "copy"))
        .forEach(op -> other.accept(op.toString()));
    assertThat(other.field("floating_ip copy/f", "port")).isEqualTo("vm");
  }

  @Test
  void inPartsWithoutItsRevisions() {
    String[] export = exportAndDeleteAfter(NO_WAY_OUT);
    driver.accept(Arrays.copyOf(export, export.length - 1));
    String floatingIp = export[export.length - 1];
    assertThat(driver.refuse(floatingIp)).contains("has no router with external network");
    String asRead = floatingIp.replaceFirst("\\{", "{\"revision\":" + Operation.ANY_READ + ",");
    driver.accept(asRead);
    assertThat(driver.field("floating_ip acme/f", "port")).isEqualTo("vm");
    driver.accept("patch floating_ip acme/f {description: 'to be overwritten'}");
    driver.accept(asRead);
    assertThat(driver.get("floating_ip acme/f").has("description")).isFalse();
  }

  @Test
  void aNewTenantsFileThatForgetsTheWayOutIsStillRefused() {
    String[] file =
        Stream.of(exportAndDeleteAfter(NO_WAY_OUT))
            .map(op -> op.replace("acme", "fresh"))
            .toArray(String[]::new);
    assertThat(driver.refuse(file)).contains("has no router with external network");
  }

  private String[] exportAndDeleteAfter(String change) {
    String[] export =
        exportAfter(change).map(op -> op.without("revision").toString()).toArray(String[]::new);
    driver.accept("delete tenant acme {cascade: true}");
    driver.settle();
    return export;
  }

  private Stream<ObjectNode> exportAfter(String change) {
    driver.accept("put floating_ip acme/f {external_network: 'public', port: 'vm'}");
    driver.accept(change);
    return Stream.of(
            "tenant acme",
            "network acme/net",
            "router acme/edge",
            "subnet acme/web",
            "port acme/vm",
            "floating_ip acme/f")
        .map(name -> ((ObjectNode) driver.get(name)).put("op", "put"));
  }
}
