package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Result;
import dev.tern.config.field.Fields;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.model.Resource;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class StaleWritesTest {
  private final Driver driver = Driver.withTenants();

  private String writeBack(String resource) {
    return ((ObjectNode) driver.get(resource)).put("op", "put").toString();
  }

  @Test
  void oneDoesNotUndoANewDatapathId() {
    String read = writeBack("switch hv-1");
    driver.accept("patch switch hv-1 {datapath_id: '00000000000000aa'}");
    assertThat(driver.refuse(read)).startsWith("412");
    driver.accept(writeBack("switch hv-1").replace("00aa", "00bb"));
  }

  @Test
  void oneDoesNotReviveWhatWasDeleted() {
    driver.accept("put port acme/vm {subnet: 'web'}");
    String port = writeBack("port acme/vm");
    String node = writeBack("switch hv-1");
    driver.accept("delete port acme/vm", "delete switch hv-1");
    driver.reload();
    assertThat(driver.refuse(port)).startsWith("412");
    assertThat(driver.refuse(node)).startsWith("412");
    assertThatThrownBy(
            () -> driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(port))))
        .hasMessageContaining("may have been deleted");
    driver.accept("put port acme/vm {subnet: 'web'}");
  }

  @Test
  void oneDoesNotReviveWhatALostHistoryMayHaveDeleted() {
    Driver lost = Driver.withTenants();
    lost.accept("put port acme/vm {subnet: 'web'}");
    String port = ((ObjectNode) lost.get("port acme/vm")).put("op", "put").toString();
    String kept = writeBack("subnet acme/web");
    assertThat(driver.machine.startHistory(1_800_000_000_000L, false)).isTrue();
    driver.reload();
    assertThat(driver.refuse(port)).startsWith("412");
    assertThatThrownBy(
            () -> driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(port))))
        .hasMessageContaining("may have been deleted");
    driver.accept(kept);
    driver.accept("put port acme/vm {subnet: 'web'}");
  }

  @Test
  void oneDoesNotReviveWhatWentWithItsTenant() {
    String tenant = writeBack("tenant acme");
    String network = writeBack("network acme/net");
    driver.accept("delete tenant acme {cascade: true}");
    assertThat(driver.refuse(tenant, network)).startsWith("412");
    driver.accept("put tenant acme");
    assertThat(driver.refuse(network)).startsWith("412");
  }

  @Test
  void anExportAppliesInPartsToAnotherCluster() {
    var other = new Driver(2);
    for (int i = 0; i < 10; i++) {
      other.accept("put tenant own", "put network own/n" + i);
      other.accept("delete network own/n" + i);
    }
    for (String resource :
        List.of("switch hv-1", "tenant acme", "network acme/net", "subnet acme/web")) {
      other.accept(writeBack(resource));
    }
  }

  @Test
  void oneDoesNotDelete() {
    Resource read = driver.saved("subnet acme/web");
    driver.accept("patch subnet acme/web {dhcp: false}");
    assertThat(Driver.refused(delete(read))).startsWith("412");
    Driver.accepted(delete(driver.saved("subnet acme/web")));
  }

  private Result delete(Resource read) {
    var name = new ResourceName(read.kind(), "acme", read.name());
    return driver.submit(
        Caller.OPERATOR,
        new Change(
            List.of(
                new Operation(
                    Operation.Verb.DELETE,
                    name,
                    Operation.ANY_REVISION,
                    read.revision(),
                    false,
                    Fields.EMPTY)),
            null));
  }
}
