package dev.tern.config.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.RandomChanges;
import dev.tern.config.RandomChanges.Shape;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Group;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.View;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.sim.Seeds;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CatalogTest {
  static LongStream seeds() {
    return Seeds.of(4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void showsWhatTheMachineHoldsAndNeverChanges(long seed) throws IOException {
    var changes = new RandomChanges(seed, Shape.SMALL);
    Catalog catalog = changes.machine().catalog();
    List<Object> shown = everything(catalog);
    for (int step = 0; step < 200; step++) {
      Group group = changes.nextGroup(4);
      Catalog next = changes.machine().catalog();
      assertThat(next.position()).isEqualTo(group.position());
      assertThat(everything(catalog)).isEqualTo(shown);
      catalog = next;
      shown = everything(catalog);
      ConfigMachine machine = changes.machine();
      var loaded = new ConfigMachine();
      loaded.load(new ByteArrayInputStream(Driver.bytes(machine.capture())));
      assertThat(shown).isEqualTo(everything(loaded.catalog()));
      for (Resource resource : machine.capture().resources()) {
        boolean live = machine.find(resource.kind(), resource.key()) != null;
        assertThat(catalog.find(resource.kind(), resource.key())).isEqualTo(live ? resource : null);
        if (live) {
          View view = catalog.view(Access.OPERATOR, resource);
          assertThat(view).isEqualTo(machine.get(Caller.OPERATOR, view.id()));
          assertThat(catalog.find(view.id())).isEqualTo(resource);
        }
        if (resource instanceof Port port && port.binding() != null) {
          assertThat(catalog.portsOn(port.binding().switchKey())).contains(port);
        }
      }
    }
  }

  @Test
  void aLookUpKeepsItsAnswerThroughLaterChanges() {
    Driver driver = Driver.withTenants();
    driver.accept("put port acme/database1 {subnet: 'web'}");
    var there = new ResourceName(Kind.PORT, "acme", "database1");
    var absent = new ResourceName(Kind.PORT, "acme", "database2");
    View view = driver.machine.get(Caller.OPERATOR, there);
    var found = driver.machine.lookUp(Access.OPERATOR, there);
    var missing = driver.machine.lookUp(Access.OPERATOR, absent);

    driver.accept("delete port acme/database1", "put port acme/database2 {subnet: 'web'}");

    assertThat(found.get()).isEqualTo(view);
    assertThatThrownBy(missing::get).hasMessageContaining("database1");
    assertThat(driver.machine.lookUp(Access.OPERATOR, absent).get().id()).isEqualTo(absent);
  }

  @Test
  void theListOfSwitchesKeepsItsContentThroughLaterChanges() {
    Driver driver = Driver.withTenants();
    var before = driver.catalog().all(Resource.SYSTEM_TENANT, Kind.SWITCH).toList();
    driver.accept(
        "put switch new {address: 'tcp:h:1', datapath_id: '0000000000000777', tunnel_ip: '10.7.7.7'}");
    var listed = driver.machine.switches();

    driver.accept("delete switch new");

    assertThat(listed).containsAll(before).hasSize(before.size() + 1);
    assertThat(driver.machine.switches()).containsExactlyElementsOf(before);
  }

  @Test
  void otherThreadsSeeOnlyWholeChangesWhileTheMachineApplies() {
    Driver driver = Driver.withTenants();
    driver.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    driver.accept(
        IntStream.range(0, 500)
            .mapToObj(i -> "put port acme/many" + i + " {subnet: 'web'}")
            .toArray(String[]::new));
    var moves =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(100, 250)
                    .forEach(
                        i -> driver.accept("patch subnet acme/web {cidr: '10." + i + ".0.0/16'}")));
    var ops = OperationParser.change(Driver.body("delete port acme/many7"));
    do {
      for (Catalog catalog :
          List.of(driver.catalog(), driver.dryRun(Caller.OPERATOR, ops).before())) {
        var web = (Subnet) catalog.find(new ResourceName(Kind.SUBNET, "acme", "web"));
        assertThat(catalog.all(web.tenant(), Kind.PORT).map(Port.class::cast))
            .filteredOn(port -> port.subnet() == web.key() && port.name().startsWith("many"))
            .hasSize(500)
            .allMatch(port -> web.cidr().contains(port.ip()))
            .allMatch(port -> port.equals(catalog.find(Kind.PORT, port.key())));
      }
    } while (!moves.isDone());
    moves.join();
  }

  private static List<Object> everything(Catalog catalog) {
    List<Object> all = new ArrayList<>();
    catalog
        .all(Resource.SYSTEM_TENANT, Kind.TENANT)
        .forEach(tenant -> all.add(catalog.resourcesOf(tenant.key())));
    catalog
        .all(Resource.SYSTEM_TENANT, Kind.SWITCH)
        .forEach(node -> all.add(List.of(node, catalog.portsOn(node.key()).toList())));
    return all;
  }

  @Test
  void aTokenThatWasCheckedEarlierDoesNotOpenALaterTenantOfItsName() {
    Driver driver = Driver.withTenants();
    var earlier =
        new Access(
            driver.catalog().find(ResourceName.ofTenant("acme")).key(),
            "acme",
            Access.Role.TENANT,
            "");
    driver.accept("delete tenant acme {cascade: true}");
    driver.accept("put tenant acme", "put network acme/secret");
    assertThatThrownBy(() -> driver.catalog().list(earlier, Kind.NETWORK, "acme", null))
        .hasMessageContaining("token is not valid");
    Problem missing = Refusal.missing(new ResourceName(Kind.NETWORK, "acme", "secrat")).problem();
    assertThat(driver.catalog().explain(earlier, missing, List.of()).detail())
        .doesNotContain("secret");
  }
}
