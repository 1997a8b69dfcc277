package dev.tern.config;

import static dev.tern.model.Port.TENURES_IN_A_ROUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules can order only the tenures of one round. */
class TenureRoundsTest {
  private static final String PAIR = "allowed_address_pairs: [{ip: '10.9.0.0/24'}]";
  private static final int PORTS_AT_ONCE = 5_000;

  @Test
  void theChangeThatEndsARoundTakesAllHoldersIntoANewOneInTheirOrder() {
    Driver driver = atTheEndOfARound(FeatureLevel.TOP);
    long revision = driver.saved("port acme/oldest").revision();

    driver.accept(holder("acme/newest"));

    List<Port> holders = ports(driver, "acme/oldest", "acme/elder", "acme/newest");
    assertThat(holders).extracting(Port::tenure).containsExactly(inRound2(1, 2, 3));
    assertThat(driver.lastGroup.records())
        .containsExactlyInAnyOrderElementsOf(holders.stream().map(ConfigRecord.Put::new).toList());
    assertThat(holders.getFirst().revision()).isEqualTo(revision);
    assertThat(ports(driver, "bolt/other")).extracting(Port::tenure).containsExactly(1);

    driver.reload();
    driver.accept(holder("acme/next"));
    assertThat(ports(driver, "acme/next")).extracting(Port::tenure).containsExactly(inRound2(4));
  }

  @Test
  void anOlderLevelLeavesThemUntilItRises() {
    Driver driver = atTheEndOfARound(FeatureLevel.SOUND);
    driver.accept(holder("acme/newest"));
    assertThat(ports(driver, "acme/oldest", "acme/elder", "acme/newest"))
        .extracting(Port::tenure)
        .containsExactly(1, TENURES_IN_A_ROUND - 1, TENURES_IN_A_ROUND);

    driver.apply(new Command.RaiseLevel(FeatureLevel.STEADY));

    assertThat(ports(driver, "acme/oldest", "acme/elder", "acme/newest"))
        .extracting(Port::tenure)
        .containsExactly(inRound2(1, 2, 3));
    assertThat(driver.lastGroup.records()).hasSize(3);
  }

  @Test
  void aTenantWithOverHalfARoundOfHoldersIsTakenIntoTheNextToo() {
    Driver driver = atTheEndOfARound(FeatureLevel.TOP, TENURES_IN_A_ROUND / 2);

    driver.accept(holder("acme/newest"));

    List<Port> holders = ports(driver, "acme/elder", "acme/newest");
    assertThat(holders).map(port -> port.tenure() % TENURES_IN_A_ROUND).isSorted();
  }

  @Test
  @KnownBug("heir-can-have-its-forerunners-identity")
  void soIsATenantWithNearlyAWholeRound() {
    Driver driver = atTheEndOfARound(FeatureLevel.TOP, 60_000);
    driver.accept(holder("acme/newest"));
    List<Port> holders = ports(driver, "acme/elder", "acme/newest");
    KnownBugs.demand(
        () -> assertThat(holders).map(port -> port.tenure() % TENURES_IN_A_ROUND).isSorted());
  }

  @Test
  void eachHolderGetsAnotherNumberAndKeepsItInANewRound() {
    Driver driver = atTheEndOfARound(FeatureLevel.TOP, 20_000);
    List<Port> before =
        driver.machine.resourcesOf(ports(driver, "acme/elder").getFirst().tenant()).stream()
            .filter(Port.class::isInstance)
            .map(Port.class::cast)
            .toList();
    assertThat(before.stream().map(Port::holder).filter(number -> number != 0).distinct().count())
        .isEqualTo(before.stream().filter(port -> port.tenure() != 0).count());
    int elder = ports(driver, "acme/elder").getFirst().holder();
    driver.accept(holder("acme/newest"), "patch port acme/elder {enabled: false}");
    driver.reload();
    assertThat(ports(driver, "acme/elder")).extracting(Port::holder).containsExactly(elder);
  }

  @Test
  void anHeirUnderARestoresIdHasNotTheNumberOfAHolderThatWasLost() {
    Driver lost = new Driver(0x1234_5678L << 32).addTenants();
    lost.accept(holder("acme/lost"));
    Driver restored = new Driver(0x1234_5678L << 32).addTenants();
    restored.machine.takeId(0x7654_3210L << 32);
    restored.accept(holder("acme/heir"));
    assertThat(ports(restored, "acme/heir").getFirst().holder())
        .isNotEqualTo(ports(lost, "acme/lost").getFirst().holder());
  }

  private static Driver atTheEndOfARound(int level) {
    return atTheEndOfARound(level, 0);
  }

  /** At least so many of the ports that used it up stay. */
  private static Driver atTheEndOfARound(int level, int staying) {
    Driver driver = Driver.atLevel(level).addTenants();
    driver.accept(
        "patch subnet acme/web {cidr: '10.0.0.0/16'}", holder("acme/oldest"), holder("bolt/other"));
    for (int left = TENURES_IN_A_ROUND - 3; left > 0; left -= PORTS_AT_ONCE) {
      List<String> names =
          IntStream.range(Math.max(0, left - PORTS_AT_ONCE), left)
              .mapToObj(i -> "acme/p" + i)
              .toList();
      driver.accept(names.stream().map(TenureRoundsTest::holder).toArray(String[]::new));
      if (left - PORTS_AT_ONCE >= staying || staying == 0) {
        driver.accept(names.stream().map(name -> "delete port " + name).toArray(String[]::new));
      }
    }
    driver.accept(holder("acme/elder"));
    return driver;
  }

  private static String holder(String name) {
    return "put port " + name + " {subnet: 'web', " + PAIR + "}";
  }

  private static List<Port> ports(Driver driver, String... names) {
    return Stream.of(names).map(name -> (Port) driver.saved("port " + name)).toList();
  }

  private static Integer[] inRound2(int... ranks) {
    return IntStream.of(ranks)
        .mapToObj(rank -> 2 * TENURES_IN_A_ROUND + rank)
        .toArray(Integer[]::new);
  }
}
