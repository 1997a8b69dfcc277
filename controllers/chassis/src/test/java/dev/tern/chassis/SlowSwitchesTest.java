package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.confirm.log.Departures;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A switch that is slow for both twins must not be traded between them, and so starve. */
class SlowSwitchesTest {
  private static final int SWITCHES = 400;
  private static final Duration GAP = Duration.ofMillis(200);
  private static final Map<String, Long> LITTLE_MEMORY =
      Map.of(
          "chassis_drivers",
          1L,
          "chassis_resync_bytes",
          1_500_000L,
          "chassis_audit_rules_per_second",
          0L);

  /** Tables that are only summed need no memory. With this, each counts as a giant one. */
  private static final Map<String, Long> GIANT_TABLES =
      with(LITTLE_MEMORY, "chassis_summed_rules", 1);

  /** Two are summed at once, as two are compared in {@link #LITTLE_MEMORY}. */
  private static final Map<String, Long> FEW_READS = with(GIANT_TABLES, "chassis_resyncs", 2);

  private static Map<String, Long> with(Map<String, Long> tuning, String name, long value) {
    var more = new HashMap<>(tuning);
    more.put(name, value);
    return more;
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 800, 1500})
  void aQuarterOfTheSwitchesAnswerLate(int millis) {
    var bed = new Bed(1, SWITCHES, Map.of());
    for (int key = 1; key <= SWITCHES; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    bed.commit();
    bed.converge();
    bed.world.run(Duration.ofSeconds(2));
    for (int i = 0; i < SWITCHES / 4; i++) {
      bed.machines.get(i).host().delay(Duration.ofMillis(millis + i));
    }
    for (int step = 1; step <= 150; step++) {
      bed.cloud.policies.put(1, 1 + step % 3);
      long group = bed.commit();
      bed.world.run(GAP);
      long slowest =
          bed.machines.stream().mapToLong(it -> it.version().group()).min().orElseThrow();
      assertThat(GAP.multipliedBy(group - slowest))
          .as("at step %d", step)
          .isLessThan(Duration.ofSeconds(10));
    }
  }

  @Test
  void switchesThatRunATenthOfTheTimeHoldUpNoOthersChanges() {
    var bed = new Bed(1, 200, Map.of("chassis_drivers", 1L, "chassis_bundles", 8L));
    bed.world.maxDelay(Duration.ofNanos(100_000));
    for (int key = 1; key <= 60; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), key <= 50 ? 1 : 2);
    }
    bed.commit();
    bed.converge();
    bed.world.run(Duration.ofSeconds(2));
    Duration calm = slowestBesideTenantOne(bed);
    for (int i = 0; i < 50; i++) {
      ModelSwitch machine = bed.machines.get(i);
      bed.world.after(Duration.ofMillis(2L * i), () -> starve(bed, machine));
    }
    var _ = slowestBesideTenantOne(bed); // They are found to be slow.
    assertThat(slowestBesideTenantOne(bed)).isLessThan(calm.multipliedBy(2));
  }

  private static void starve(Bed bed, ModelSwitch machine) {
    machine.host().pause();
    bed.world.after(Duration.ofMillis(90), machine.host()::resume);
    bed.world.after(Duration.ofMillis(100), () -> starve(bed, machine));
  }

  private static Duration slowestBesideTenantOne(Bed bed) {
    List<Duration> times = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      bed.cloud.policies.put(1, 1 + step % 3);
      bed.commit();
      bed.world.run(Duration.ofMillis(3));
      bed.cloud.policies.put(2, 1 + step % 3);
      times.add(bed.install(bed.commit(), 2));
      bed.world.run(Duration.ofMillis(step % 2 == 0 ? 17 : 130));
    }
    return times.stream().max(Duration::compareTo).orElseThrow();
  }

  /** Tenant 1 is on every switch. Gives the switches whose tables have not been read since. */
  private static Predicate<Integer> restartBothReplicas(Bed bed) {
    for (int key = 1; key <= bed.machines.size(); key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    bed.cloud.policies.put(1, 1000);
    bed.commit();
    bed.converge();
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.machines.forEach(each -> each.host().delay(Duration.ofMillis(100)));
    List<Integer> dumps = bed.machines.stream().map(ModelSwitch::fullDumps).toList();
    Predicate<Integer> unread = key -> bed.machine(key).fullDumps() == dumps.get(key - 1);
    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.until(() -> bed.ready("chassis-0") && bed.ready("chassis-1"));
    return unread;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterARestartOfBothReplicasATenantOnEverySwitchGetsItsRulesBeforeTheTablesAreRead(
      boolean fewReads) {
    var bed = new Bed(1, 20, fewReads ? FEW_READS : LITTLE_MEMORY);
    Predicate<Integer> unread = restartBothReplicas(bed);
    long began = bed.world.nanoTime();
    long group = bed.plug(1, 1, 2);
    bed.until(() -> bed.cloud.liveSwitches().stream().allMatch(key -> bed.versionOf(key) == group));
    assertThat(Duration.ofNanos(bed.world.nanoTime() - began)).isLessThan(Duration.ofMillis(1500));
    assertThat(bed.cloud.liveSwitches()).anyMatch(unread);
    bed.install(group, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterARestartOfBothReplicasRulesAreWrittenFirstAndAwaitedTablesReadFirst(boolean fewReads) {
    var bed = new Bed(1, 20, fewReads ? FEW_READS : LITTLE_MEMORY);
    Predicate<Integer> unread = restartBothReplicas(bed);
    long began = bed.world.nanoTime();
    long group = bed.plug(2, 20, 2);
    bed.until(() -> bed.versionOf(20) == group);
    assertThat(unread).accepts(20);
    bed.install(group, 2);
    assertThat(Duration.ofNanos(bed.world.nanoTime() - began)).isLessThan(Duration.ofMillis(1500));
    if (fewReads) { // Otherwise all are summed by now.
      assertThat(bed.cloud.liveSwitches()).anyMatch(unread);
    }
    for (int step = 0; step < 100; step++) {
      var listed = bed.status().laggingByKey();
      assertThat(bed.cloud.liveSwitches())
          .filteredOn(unread)
          .allMatch(key -> listed.containsKey((int) key));
      bed.world.run(Duration.ofMillis(50));
    }
    bed.converge();
    assertThat(bed.cloud.liveSwitches()).noneMatch(unread);
  }

  @Test
  void tablesThatWereOnlyOutOfSightStayBehindOneThatAChangeWaitsFor() {
    var bed = new Bed(1, 150, with(FEW_READS, "chassis_resyncs", 1));
    var _ = restartBothReplicas(bed);
    Predicate<Integer> unread = key -> bed.status().laggingByKey().containsKey((int) key);
    bed.hosts.get("chassis-1").kill();
    bed.world.run(Duration.ofSeconds(1));
    bed.machines.forEach(each -> each.host().pause());
    bed.world.run(Duration.ofSeconds(10));
    bed.machines.forEach(each -> each.host().resume());
    bed.world.run(Duration.ofSeconds(1));
    List<Integer> left = bed.cloud.liveSwitches().stream().filter(unread).toList();
    assertThat(left).hasSizeGreaterThan(100);
    for (int i = 0; i < 6; i++) {
      bed.cloud.ports.put(new Cloud.Slot(left.get(i * left.size() / 6), 2), 2);
    }
    assertThat(bed.install(bed.commit(), 2)).isLessThan(Duration.ofSeconds(3));
    assertThat(left).filteredOn(unread).hasSizeGreaterThan(left.size() / 2);
  }

  /** When a tenant changes, about a restart of both replicas. */
  enum When {
    NEVER,
    IN_THE_OUTAGE,
    AFTER_IT
  }

  @ParameterizedTest
  @CsvSource({
    "NEVER, AFTER_IT",
    "IN_THE_OUTAGE, AFTER_IT",
    "IN_THE_OUTAGE, IN_THE_OUTAGE",
    "AFTER_IT, AFTER_IT"
  })
  void aLargeTenantsChangeAroundAnOutageHoldsUpNoSmallOne(When large, When small) {
    assertThat(timeToInstall(2, large, small, 25, FEW_READS, true))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(timeToInstall(2, large, small, 25, LITTLE_MEMORY, false))
        .isLessThan(Duration.ofSeconds(5));
    if (large != When.IN_THE_OUTAGE) { // These are summed, which memory does not hold back.
      assertThat(timeToInstall(2, large, small, 25, FEW_READS, false))
          .isLessThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void norOneThatIsOnEnoughSwitchesToBeACrowdToo() {
    assertThat(timeToInstall(2, When.IN_THE_OUTAGE, When.AFTER_IT, 5, LITTLE_MEMORY, false))
        .isLessThan(Duration.ofSeconds(6));
    assertThat(timeToInstall(2, When.IN_THE_OUTAGE, When.AFTER_IT, 5, FEW_READS, true))
        .isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void norIsItLateItself() {
    assertThat(timeToInstall(1, When.IN_THE_OUTAGE, When.AFTER_IT, 25, GIANT_TABLES, true))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  @KnownBug("giant-tables-take-long-to-read")
  void notEvenIfItsTablesMustBeCompared() {
    Duration took = timeToInstall(1, When.IN_THE_OUTAGE, When.AFTER_IT, 25, LITTLE_MEMORY, false);
    KnownBugs.demand(() -> assertThat(took).isLessThan(Duration.ofSeconds(10)));
  }

  @Test
  void smallTablesShareTheirPlacesSoThatLateAnswersDoNotAddUp() {
    var bed = new Bed(1, 150, Map.of("chassis_drivers", 1L, "chassis_resyncs", 4L));
    var _ = restartBothReplicas(bed);
    assertThat(bed.install(bed.plug(1, 1, 2), 1)).isLessThan(Duration.ofSeconds(2));
  }

  /**
   * Tenant 1 is the large one. Late answers and the tuning stand in for giant tables.
   *
   * @param fromThePast false if the replicas cannot load the group at which the switches stand
   */
  private static Duration timeToInstall(
      int tenant,
      When large,
      When small,
      int apart,
      Map<String, Long> tuning,
      boolean fromThePast) {
    var bed = new Bed(1, 150, tuning);
    for (int key = 1; key <= 150; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    bed.cloud.policies.put(1, 1000);
    bed.commit();
    bed.converge();
    if (fromThePast) {
      bed.pinSnapshots();
    }
    List<String> nodes = List.of("chassis-0", "chassis-1");
    nodes.forEach(name -> bed.hosts.get(name).kill());
    bed.cloud.policies.put(1, large == When.IN_THE_OUTAGE ? 1001 : 1000);
    long group = small == When.IN_THE_OUTAGE ? addSmallTenant(bed, apart) : bed.commit();
    bed.world.run(GAP);
    bed.machines.forEach(each -> each.host().delay(Duration.ofMillis(100)));
    nodes.forEach(bed::start);
    bed.until(() -> nodes.stream().allMatch(bed::ready));
    if (large == When.AFTER_IT) {
      bed.cloud.policies.put(1, 1001);
      bed.commit();
    }
    bed.world.run(Duration.ofSeconds(1));
    group = small == When.AFTER_IT ? addSmallTenant(bed, apart) : group;
    var nobodyLeft = new HashMap<Integer, Set<Integer>>();
    bed.cloud.liveSwitches().forEach(key -> nobodyLeft.put(key, Set.of()));
    bed.installs.departed(new Departures(bed.group(), nobodyLeft));
    long began = bed.world.nanoTime();
    assertThat(bed.waitFor(group, tenant, Duration.ofSeconds(29)).installed()).isTrue();
    return Duration.ofNanos(bed.world.nanoTime() - began);
  }

  private static long addSmallTenant(Bed bed, int apart) {
    for (int key = apart; key <= 150; key += apart) {
      bed.cloud.ports.put(new Cloud.Slot(key, 2), 2);
    }
    return bed.commit();
  }

  @Test
  void aTableThatTakesLongToListIsReadAllTheSame() {
    var bed = new Bed(1, 1, Map.of("chassis_audit_rules_per_second", 0L));
    bed.cloud.policies.put(1, 1000);
    bed.plug(1, 1, 1);
    bed.converge();
    bed.machine(1).dumpsTake(Duration.ofSeconds(8));
    bed.hosts.get("chassis-1").kill();
    bed.start("chassis-0");
    assertThat(bed.waitFor(bed.plug(1, 1, 2), 1, Duration.ofSeconds(25)).installed()).isTrue();
  }

  @Test
  void switchesThatFillSlowlyButSteadilyKeepNoOtherEmpty() {
    var bed = new Bed(1, 10, Map.of("chassis_drivers", 1L, "chassis_resyncs", 4L));
    for (int key = 2; key <= 8; key += 2) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    bed.cloud.policies.put(1, 30_000);
    bed.plug(2, 10, 1);
    bed.converge();
    for (int key = 2; key <= 8; key += 2) {
      bed.machine(key).restart();
      bed.machine(key).host().cost(Duration.ofNanos(300_000));
    }
    bed.world.run(Duration.ofSeconds(1));
    bed.machine(10).restart();
    assertThat(bed.install(bed.plug(2, 10, 2), 2)).isLessThan(Duration.ofSeconds(1));
    assertThat(bed.machine(2).rules()).isEmpty();
  }

  /** Twenty switches have tenant 1 and take long to list it. One more has tenant 2. */
  private static Bed withSlowTables() {
    var bed = new Bed(1, 21, LITTLE_MEMORY);
    for (int key = 1; key <= 21; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), key <= 20 ? 1 : 2);
    }
    bed.cloud.policies.putAll(Map.of(1, 1000, 2, 1000));
    bed.commit();
    bed.converge();
    bed.machines.subList(0, 20).forEach(each -> each.dumpsTake(Duration.ofSeconds(2)));
    return bed;
  }

  @Test
  void slowTablesThatAreOnlySummedKeepNoSoundSwitchEmpty() {
    Bed bed = withSlowTables();
    bed.hosts.get("chassis-1").kill();
    bed.start("chassis-0");
    bed.world.run(Duration.ofSeconds(1));
    bed.machine(21).restart();
    assertThat(bed.install(bed.plug(2, 21, 2), 2)).isLessThan(Duration.ofSeconds(1));
    bed.converge();
  }

  /** Memory holds two of the twenty tables for prompt switches, and two for slow ones. */
  @Test
  void slowTablesAreReadAFewAtATimeAndKeepNoSoundSwitchEmpty() {
    Bed bed = withSlowTables();
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.cloud.policies.put(1, 1001); // So a sum will not do.
    bed.commit();
    bed.world.run(GAP);
    bed.start("chassis-0");
    bed.world.run(Duration.ofSeconds(1));
    bed.machine(21).restart();
    assertThat(bed.install(bed.plug(2, 21, 2), 2)).isLessThan(Duration.ofSeconds(1));

    bed.world.run(Duration.ofSeconds(2));
    assertThat(bed.status().lagging()).as("still to be read").hasSizeGreaterThanOrEqualTo(16);
    bed.converge();
  }

  @Test
  void tablesThatAreFarLargerThanExpectedAreReadInTurn() {
    var bed = new Bed(1, 8, LITTLE_MEMORY);
    for (int key = 1; key <= 8; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    bed.cloud.policies.put(1, 3000);
    bed.commit();
    bed.converge();
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.cloud.policies.put(1, 1);
    bed.commit();
    bed.machines.forEach(each -> each.host().delay(Duration.ofMillis(50)));
    bed.machines.forEach(each -> each.host().cost(Duration.ofNanos(30_000)));
    int dumps = bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum();
    bed.start("chassis-0");
    bed.converge();
    assertThat(bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum() - dumps)
        .as("each is read and read back, and some were broken off once")
        .isBetween(2 * 8 + 1, 3 * 8);
  }
}
