package dev.tern.input.trail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Past;
import dev.tern.config.store.WayBack;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Blocks in which each of 40 tenants deletes its port. Group N is at N seconds. */
class PastLanesTest {
  private static final int TENANTS = 40;

  @TempDir Path dir;
  private final Driver driver = Driver.withTenants();
  private PastTrail trail;
  private Catalog before;

  @BeforeEach
  void fill() {
    for (int i = 0; i < TENANTS; i++) {
      driver.accept(
          "put tenant t" + i,
          "put network t%d/net".formatted(i),
          "put subnet t%d/web {network: 'net', cidr: '10.0.0.0/24'}".formatted(i),
          "put port t%d/vm {subnet: 'web', iface_id: 'id%d'}".formatted(i, i));
    }
    before = driver.catalog();
    trail =
        new PastTrail(
            dir, Tuning.DEFAULTS, () -> 0, () -> 0, () -> 1L << 40, driver.machine::catalog);
    trail.standsAt(driver.machine.position(), 0);
    IntStream.range(0, TENANTS).forEach(i -> change("delete port t" + i + "/vm"));
  }

  @AfterEach
  void close() {
    trail.close();
  }

  private void change(String op) {
    driver.accept(op);
    trail.add(driver.lastGroup, 1000 * driver.lastGroup.position().group());
  }

  private PastSearch search() throws IOException {
    return trail.search(new PastSearch.Pace(() -> {}, _ -> {}));
  }

  private WayBack wayTo(String tenant) throws IOException {
    return new WayBack(search(), driver.catalog(), before.position().group(), tenant, null);
  }

  private static ResourceName portOf(String tenant) {
    return new ResourceName(Kind.PORT, tenant, "vm");
  }

  /** The owners that a search for an id meets, if it needs all of one. */
  private Set<Integer> met(int own, String id) throws IOException {
    Set<Integer> met = new HashSet<>();
    var reader =
        new Past.Reader() {
          @Override
          public boolean wants(int owner) {
            return true;
          }

          @Override
          public boolean needsAllOf(int owner) {
            return owner == own;
          }

          @Override
          public boolean seeksId(int hash) {
            return hash == id.hashCode();
          }

          @Override
          public void undo(Former former) {
            met.add(former.owner());
          }
        };
    search().read(driver.machine.position(), before.position().group(), reader);
    return met;
  }

  @Test
  void everyTenantAndEveryTimeIsFound() throws IOException {
    for (int i = 0; i < TENANTS; i++) {
      ResourceName port = portOf("t" + i);
      assertThat(wayTo(port.tenant()).then().find(port)).isEqualTo(before.find(port));
      long group = before.position().group() + 1 + i;
      var moment = new Moment.AtTime(1000 * group + 1);
      assertThat(search().groupOf(moment, driver.machine.position(), driver.machine.groupTimes()))
          .isEqualTo(group);
    }
  }

  @Test
  void aSearchReadsOnlyItsLaneUnlessTheBlockHasItsId() throws IOException {
    int own = driver.key("tenant t3");
    assertThat(met(own, "other")).contains(own).hasSizeLessThan(TENANTS / 4);
    assertThat(met(own, "id9")).hasSize(TENANTS);
  }

  @Test
  void aGuestIsSeenInAnotherTenantsLane() throws IOException {
    trail.sync();
    IntStream.range(1, TENANTS).forEach(i -> change("put network t" + i + "/more"));
    change("put port t1/next {subnet: 'web', iface_id: 'id0'}");
    change("delete port t1/next");

    assertThat(wayTo("t0").guests().latestOf("id0", portOf("t0")).own()).isFalse();
    assertThat(wayTo("t2").guests().latestOf("id2", portOf("t2")).own()).isTrue();
  }

  @Test
  void damageAnywhereGivesTheRightStateOrNone() throws IOException {
    trail.sync();
    Path file = AuditFile.in(dir).getLast().path();
    byte[] whole = Files.readAllBytes(file);
    int refused = 0;
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(file, damaged);
      try {
        Resource port = wayTo("t5").then().find(portOf("t5"));
        assertThat(List.of(port)).containsExactly(before.find(portOf("t5")));
      } catch (Refusal _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
