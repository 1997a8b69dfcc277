package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.RandomChanges.Shape;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.node.sim.Seeds;
import java.util.ArrayList;
import java.util.List;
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
  void showsWhatTheMachineHoldsAndNeverChanges(long seed) {
    var changes = new RandomChanges(seed, Shape.SMALL);
    Catalog catalog = Catalog.EMPTY;
    List<Object> shown = everything(catalog);
    for (int step = 0; step < 200; step++) {
      Group group = changes.nextGroup(4);
      Catalog next = catalog.after(group.position(), group.records());
      assertThat(everything(catalog)).isEqualTo(shown);
      catalog = next;
      shown = everything(catalog);
      ConfigMachine machine = changes.machine();
      assertThat(shown).isEqualTo(everything(Catalog.of(machine.capture())));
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
    var earlier = new Access(driver.catalog().find(ResourceName.ofTenant("acme")).key(), "acme");
    driver.accept("delete tenant acme {cascade: true}");
    driver.accept("put tenant acme", "put network acme/secret");
    assertThatThrownBy(() -> driver.catalog().list(earlier, Kind.NETWORK, "acme", null))
        .hasMessageContaining("token is not valid");
    Problem missing = Refusal.missing(new ResourceName(Kind.NETWORK, "acme", "secrat")).problem();
    assertThat(driver.catalog().explain(earlier, missing, List.of()).detail())
        .doesNotContain("secret");
  }
}
