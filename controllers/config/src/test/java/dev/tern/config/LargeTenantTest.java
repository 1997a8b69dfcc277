package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.store.Catalog;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant that takes many pages of records, and whose index is in parts. */
class LargeTenantTest {
  private static final int PORTS = 12_000;

  private final Driver driver = Driver.withTenants();

  @BeforeEach
  void grow() {
    driver.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    driver.accept(each(i -> port("acme", i)));
  }

  @Test
  void listsAreInOrderAndEarlierCatalogsStayAsTheyWere() {
    var random = new Random(1);
    var names = new TreeSet<>(List.of(each(i -> "p" + i)));
    for (int round = 0; round < 6; round++) {
      Catalog earlier = driver.catalog();
      List<String> namesEarlier = List.copyOf(names);
      for (int i : random.ints(300, 0, 2 * PORTS).toArray()) {
        boolean had = names.remove("p" + i) || !names.add("p" + i);
        driver.accept(had ? "delete port acme/p" + i : port("acme", i));
      }
      if (round == 3) {
        driver.reload();
      }
      String after = "p" + random.nextInt(PORTS);
      assertThat(namesIn(driver.catalog(), after))
          .isEqualTo(List.copyOf(names.tailSet(after, false)));
      assertThat(namesIn(earlier, "")).isEqualTo(namesEarlier);
      assertThat(namesEarlier)
          .allMatch(name -> earlier.find(new ResourceName(Kind.PORT, "acme", name)) != null);
    }
  }

  @Test
  void anAddressLeadsToItsPortOnEachNetwork() {
    var first = (Port) driver.saved("port acme/p7");
    driver.accept(
        "put network acme/other",
        "put subnet acme/twin {network: 'other', cidr: '10.0.0.0/16'}",
        "put port acme/double {subnet: 'twin', ip: '%s', mac: '%s'}"
            .formatted(driver.field("port acme/p7", "ip"), driver.field("port acme/p7", "mac")));
    Catalog catalog = driver.catalog();
    assertThat(catalog.portsWithIp(first.tenant(), first.ip()))
        .containsExactly(driver.saved("port acme/double"), first)
        .isEqualTo(catalog.portsWithMac(first.tenant(), first.mac()));
    assertThat(catalog.portsWithIp(first.tenant(), 0x0a000001)).as("the gateway's").isEmpty();
    assertThat(catalog.portsWithId("i7")).containsExactly(first);
  }

  @Test
  void aMissingNameGetsItsNeighbourOnEitherSide() {
    driver.accept("put port acme/p5-database {subnet: 'web'}");
    for (String typed : List.of("p5-databasa", "p5-databasz")) {
      var name = new ResourceName(Kind.PORT, "acme", typed);
      assertThatThrownBy(() -> driver.machine.lookUp(Access.OPERATOR, name).get())
          .hasMessageContaining("p5-database");
    }
  }

  @Test
  void aWriteAndAShortListDoNotGoThroughTheWholeTenant() {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 100; i++) {
      var _ = driver.catalog().list(Access.OPERATOR, Kind.PORT, "acme", "p5").next();
      driver.accept("patch port acme/p" + 100 * i + " {enabled: false}");
    }
    assertThat((thread.getCurrentThreadAllocatedBytes() - before) / 100).isLessThan(500_000);
  }

  @Test
  void aDeletionThatIsRefusedLeavesAllAndOneThatIsSavedFreesAll() {
    driver.addWayOut();
    driver.accept("put floating_ip acme/f {external_network: 'public', port: 'p1'}");
    byte[] image = driver.image();
    Catalog earlier = driver.catalog();
    assertThat(driver.refuse("delete tenant acme {cascade: true}", "delete network bolt/net"))
        .startsWith("409");
    assertThat(driver.image()).isEqualTo(image);
    assertThat(driver.refuse(port("bolt", 7))).startsWith("409");

    driver.accept("delete tenant acme {cascade: true}");
    assertThat(namesIn(earlier, "")).hasSize(PORTS + 1);
    driver.settle();
    driver.accept("patch subnet bolt/web {cidr: '10.0.0.0/16'}");
    driver.accept(each(i -> port("bolt", i)));
    driver.accept(
        "delete tenant bolt {cascade: true}",
        "delete external_network public",
        "delete switch hv-1",
        "delete switch hv-2");
  }

  @Test
  void onlyAnOperatorGivesItALargerShare() {
    int key = driver.key("tenant acme");
    var token = new Caller.Token(1, 2);
    driver.apply(new Command.IssueToken("acme", token));
    assertThat(Driver.refused(driver.send(token, null, "patch tenant acme {share: 4}")))
        .startsWith("403");
    driver.accept("patch tenant acme {share: 4}", "put tenant acme");
    driver.reload();
    assertThat(driver.machine.shareOf(key)).isEqualTo(4);
    driver.accept("patch tenant acme {share: null}");
    assertThat(driver.machine.shareOf(key)).isEqualTo(1);
  }

  private static List<String> namesIn(Catalog catalog, String after) {
    var names = new ArrayList<String>();
    catalog
        .list(Access.OPERATOR, Kind.PORT, "acme", after)
        .forEachRemaining((Resource port) -> names.add(port.name()));
    return names;
  }

  private static String port(String tenant, int i) {
    return "put port %s/p%d {subnet: 'web', switch: 'hv-%d', ofport: %d, iface_id: 'i%2$d'}"
        .formatted(tenant, i, 1 + i % 2, 1 + i);
  }

  private static String[] each(IntFunction<String> op) {
    return IntStream.range(0, PORTS).mapToObj(op).toArray(String[]::new);
  }
}
