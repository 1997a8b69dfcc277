package dev.tern.config.numbers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AllocationTest {
  private Driver driver = Driver.withTenants();

  /** Later levels guard only those that rules have gone by. */
  private void guardEveryOfport() {
    driver = Driver.atLevel(FeatureLevel.MENDED).addTenants();
  }

  @Test
  void addressesRiseAndWrapAndRunOut() {
    driver.accept(
        "patch subnet acme/web {cidr: '10.0.0.0/29'}",
        "put port acme/a {subnet: 'web'}",
        "put port acme/b {subnet: 'web', ip: '10.0.0.2'}");
    assertThat(driver.field("port acme/a", "ip")).isEqualTo("10.0.0.3");
    driver.accept(
        "delete port acme/a",
        "put port acme/c {subnet: 'web'}",
        "put port acme/d {subnet: 'web'}",
        "put port acme/e {subnet: 'web'}",
        "put port acme/f {subnet: 'web'}");
    assertThat(driver.field("port acme/c", "ip")).isEqualTo("10.0.0.4");
    assertThat(driver.field("port acme/f", "ip")).isEqualTo("10.0.0.3");
    assertThat(driver.refuse("put port acme/g {subnet: 'web'}"))
        .isEqualTo("409 ops[0] (port acme/g): ip: subnet web (10.0.0.0/29) has no free address");
  }

  @Test
  void aChangeAllocatesNothingThatItIsToldToAvoid() {
    driver.accept("put external_network x {cidr: '203.0.113.0/29', switches: ['hv-1']}");
    String[] ops = {
      "put port acme/a {subnet: 'web', switch: 'hv-1'}",
      "put port acme/b {subnet: 'web', switch: 'hv-1', avoid: [1, 3]}",
      "put port acme/c {subnet: 'web', switch: 'hv-2'}",
      "put floating_ip acme/f {external_network: 'x'}",
      "put router acme/r {external_network: 'x', avoid: ['203.0.113.2', '203.0.113.3', '203.0.113.5']}"
    };
    driver.accept(ops);
    assertThat(Stream.of("a", "b", "c").map(port -> driver.field("port acme/" + port, "ofport")))
        .containsExactly("2", "4", "1");
    assertThat(
            List.of(
                driver.field("floating_ip acme/f", "ip"),
                driver.field("router acme/r", "external_ip")))
        .containsExactlyInAnyOrder("203.0.113.4", "203.0.113.6");
    Change saved = driver.lastGroup.changes().getFirst();
    assertThat(OperationParser.change(saved.toJson().getBytes(UTF_8)))
        .as("for a replay")
        .isEqualTo(saved.ops());
    assertThat(Driver.atLevel(FeatureLevel.MENDED).addTenants().refuse(ops[1])).startsWith("409");
  }

  @Test
  void aPortKeepsWhatIsStillValidWhereItGoes() {
    driver.accept(
        "put port acme/a {subnet: 'web', switch: 'hv-1', ofport: 5}",
        "put port acme/b {subnet: 'web', switch: 'hv-1', ofport: 6}",
        "put port acme/c {subnet: 'web', switch: 'hv-2', ofport: 6}",
        "put subnet acme/s {network: 'net', cidr: '10.1.0.0/24'}");
    String mac = driver.field("port acme/a", "mac");
    driver.accept(
        "patch port acme/a {switch: 'hv-2', subnet: 's'}", "patch port acme/b {switch: 'hv-2'}");
    assertThat(driver.get("port acme/a").toString()).contains("\"ofport\":5", "10.1.0.2", mac);
    assertThat(driver.field("port acme/b", "ofport")).isEqualTo("1");
  }

  @Test
  void aClashWithAPortWhoseTenantTheSameChangeDeletesIsRefused() {
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1', ofport: 5}");
    assertThat(
            driver.refuse(
                "delete tenant acme", "put port bolt/b {subnet: 'web', switch: 'hv-1', ofport: 5}"))
        .startsWith("409")
        .contains("is taken by", "acme");
  }

  @Test
  void anOfportPassesToAnotherTenantOnlyOnceItsSwitchHasLetGo() {
    guardEveryOfport();
    String take = "put port bolt/b {subnet: 'web', switch: 'hv-1', ofport: 5}";
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1', ofport: 5}");
    assertThat(driver.refuse("delete port acme/a", take))
        .startsWith("409")
        .contains("release it in an earlier change");
    driver.accept(
        "delete port acme/a", "put port acme/same {subnet: 'web', switch: 'hv-1', ofport: 5}");
    driver.accept("delete port acme/same");
    driver.settle(1);
    assertThat(Driver.refused(driver.send(Caller.OPERATOR, "key", take)))
        .startsWith("503")
        .contains("has not confirmed");
    driver.settle(2);
    Driver.accepted(driver.send(Caller.OPERATOR, "key", take));
    assertThat(driver.machine.awaitsSettling()).isFalse();
  }

  @Test
  void aMigrationPassesOverAnotherTenantsOldOfportUntilItHasRested() {
    guardEveryOfport();
    driver.accept(
        "put port acme/a {subnet: 'web', switch: 'hv-1', ofport: 5}",
        "put port acme/b {subnet: 'web', switch: 'hv-1', ofport: 6}",
        "put port bolt/a {subnet: 'web', switch: 'hv-2', ofport: 5}",
        "put port bolt/b {subnet: 'web', switch: 'hv-2', ofport: 6}");
    driver.accept("delete tenant acme {cascade: true}");
    driver.accept("patch port bolt/a {switch: 'hv-1'}");
    assertThat(driver.field("port bolt/a", "ofport")).isEqualTo("1");
    Change filler = new Change(OperationParser.change(Driver.body("put tenant bolt")), null);
    for (int i = 0; i < ReleasedOfports.LONG_REST; i++) {
      driver.submit(Caller.OPERATOR, filler);
    }
    assertThat(driver.refuse("patch port bolt/b {switch: 'hv-1'}")).startsWith("503");
    driver.settle();
    driver.accept("patch port bolt/b {switch: 'hv-1'}");
    assertThat(driver.field("port bolt/b", "ofport")).isEqualTo("6");
  }

  @Test
  void registeringASwitchAgainDoesNotFreeItsOfports() {
    guardEveryOfport();
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1'}");
    driver.accept("delete switch hv-1 {cascade: true}");
    driver.accept(
        "put switch again {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}",
        "put port bolt/b {subnet: 'web', switch: 'again'}");
    assertThat(driver.field("port bolt/b", "ofport")).isEqualTo("2");
    for (int laggingKey : new int[] {1, 3}) {
      driver.settle(laggingKey);
      assertThat(driver.refuse("patch port bolt/b {ofport: 1}"))
          .startsWith("503")
          .contains("another tenant had 1 ");
    }
    driver.settle();
    driver.accept("patch port bolt/b {ofport: 1}");
  }

  /** The old key's shard forgets the switch at once, before the new key's reports it as lagging. */
  @Test
  void progressFromBeforeASwitchWasRegisteredAgainDoesNotFreeItsOfports() {
    guardEveryOfport();
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1', ofport: 5}");
    driver.accept("delete switch hv-1 {cascade: true}");
    long deleted = driver.machine.position().group();
    driver.accept(
        "put switch again {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}");
    driver.apply(new Command.Settle(deleted, List.of()));
    String take = "put port bolt/b {subnet: 'web', switch: 'again', ofport: 5}";
    assertThat(driver.refuse(take)).startsWith("503").contains("another tenant had 5 ");
    driver.settle();
    driver.accept(take);
  }

  @Test
  void aKeyReturnsOnlyAfterAWrapAndASettle() {
    KeySpace keys = new KeySpace(8);
    keys.advanceTo(3);
    keys.release(1, 10);
    assertThat(keys.next(3, _ -> false, _ -> false)).isEqualTo(4);
    keys.advanceTo(8);
    keys.release(3, 20);
    assertThatThrownBy(() -> keys.next(8, _ -> false, _ -> false))
        .hasMessageContaining("has not caught up");
    keys.settle(10);
    assertThat(keys.next(8, _ -> false, _ -> false)).isEqualTo(1);
    keys.advanceTo(1);
    assertThatThrownBy(() -> keys.next(1, Set.of(2)::contains, _ -> false))
        .hasMessageContaining("has not caught up");
    keys.settle(20);
    assertThat(keys.next(1, Set.of(2)::contains, _ -> false)).isEqualTo(3);
    assertThatThrownBy(() -> keys.next(1, _ -> true, _ -> false))
        .hasMessageContaining("no key left");
  }
}
