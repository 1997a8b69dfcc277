package dev.tern.input.event;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.confirm.log.InstalledSpan;
import dev.tern.input.Groups;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.InstallDates;
import dev.tern.input.history.RecentGroups;
import dev.tern.input.http.ApiException;
import dev.tern.node.FeatureLevel;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each change creates a tenant, and the one named n gets the key n. */
class EventFeedTest {
  /** More than a URL could name. */
  private static final int MANY_TENANTS = 15_000;

  private final Groups groups = new Groups(8 << 20);
  private final Set<Integer> held = new HashSet<>();
  private final Map<Integer, Long> groupOf = new HashMap<>();
  private @Nullable RecentGroups recent;
  private EventFeed.Source source = sourceAt(groups.history);
  private long clock;

  /** The changes that are held up had been recorded as installed, before a switch lost them. */
  private boolean lost;

  private boolean confirmed(ChangeScope reach) {
    return !held.contains(reach.tenants().getFirst()) || reach.group() > heldThrough;
  }

  private void record(InstallDates in, ChangeScope reach) {
    if (in.of(reach) == InstallDates.NONE) {
      in.add(in.now() + 1, 0, InstalledSpan.of(reach.awaited()), reach.group());
      in.reached(in.now() + 1);
    }
  }

  private EventFeed.Source sourceAt(GroupHistory history) {
    Function<ChangeScope, CompletableFuture<Boolean>> installed =
        reach -> {
          if (lost || confirmed(reach)) {
            record(history.dates(), reach);
          }
          return completedFuture(confirmed(reach));
        };
    return new EventFeed.Source(
        history,
        group -> group,
        _ -> true,
        0,
        installed,
        () ->
            held.stream()
                    .mapToLong(n -> groupOf.getOrDefault(n, Long.MAX_VALUE))
                    .min()
                    .orElse(Long.MAX_VALUE)
                - 1,
        new HeldChanges(history, installed, () -> clock += 1_000_000_000, Runnable::run),
        _ -> level,
        Runnable::run);
  }

  /** The member takes a snapshot, and starts again from that with nothing in memory. */
  private void restart(Path dir) {
    (recent == null
            ? new RecentGroups(dir, groups.history, groups.machine::upPorts, () -> 1L << 40)
            : recent)
        .capture(1)
        .run();
    var history = new GroupHistory(8 << 20, System::nanoTime);
    recent = new RecentGroups(dir, history, groups.machine::upPorts, () -> 1L << 40);
    recent.restart(groups.machine.position(), source.history().dates().now());
    source = sourceAt(history);
  }

  private final long start = System.nanoTime();
  private String cursor = new EventCursor(7, new ChangePlace(1, 0), List.of()).toString();
  private int created;
  private long heldThrough = Long.MAX_VALUE;
  private int level = FeatureLevel.TOP;

  /** As after so long a fault that a cursor's list is full, and its runs must hold the rest. */
  private boolean listIsShort;

  /** Late changes are listed, in runs or in a stretch. */
  private void keepAs(EventCursor.Debt debt) {
    listIsShort = debt == EventCursor.Debt.FROM;
    lost = debt != EventCursor.Debt.DATED;
  }

  private void addGroup(int changes) {
    groups.add(IntStream.range(0, changes).mapToObj(_ -> "" + ++created).toArray(String[]::new));
    IntStream.range(0, changes).forEach(i -> groupOf.put(created - i, groups.history.newest()));
  }

  private List<EventFeed.Event> events(int limit, long nowNanos) {
    EventFeed feed = listIsShort ? new EventFeed(source, 0) : new EventFeed(source);
    EventFeed.Page page = feed.look(EventCursor.parse(cursor), limit, nowNanos).join();
    cursor = page.cursor().toString();
    assertThat(cursor.length()).isLessThan(15_000);
    return page.events();
  }

  private List<String> look(int limit, long nowNanos) {
    return events(limit, nowNanos).stream()
        .map(
            event ->
                event.change() == null
                    ? "group " + event.group()
                    : Groups.tenantOf(event.change()) + (event.installed() ? "" : " late"))
        .toList();
  }

  @Test
  void laterChangesPassAHeldOneWhichIsToldOnceItIsInstalledOrOverdue() {
    held.addAll(List.of(2, 3));
    addGroup(3);
    addGroup(1);
    assertThat(look(10, start)).containsExactly("1", "4");
    assertThat(look(10, start)).isEmpty();
    held.remove(3);
    assertThat(look(10, start)).containsExactly("3");
    assertThat(look(10, System.nanoTime() + EventFeed.PATIENCE_NANOS)).containsExactly("2 late");
    assertThat(look(10, start)).isEmpty();
    held.clear();
    assertThat(look(10, start)).containsExactly("2");
    assertThat(look(10, start)).isEmpty();
  }

  @Test
  void changesThatWereHeldCountTowardsAPagesLimit() {
    held.addAll(List.of(1, 2, 3));
    addGroup(3);
    assertThat(look(10, start)).isEmpty();
    held.clear();
    addGroup(2);
    assertThat(look(2, start)).containsExactly("1", "2");
    assertThat(look(2, start)).containsExactly("3", "4");
    assertThat(look(2, start)).containsExactly("5");
  }

  @Test
  void aFullCursorWaitsUntilItsChangesAreOverdue() {
    IntStream.rangeClosed(1, EventCursor.MOST_AWAITED + 1).forEach(held::add);
    addGroup(EventCursor.MOST_AWAITED + 2);
    assertThat(look(1000, start)).isEmpty();
    assertThat(look(1000, later())).hasSize(created).startsWith("1 late").endsWith("" + created);
  }

  @Test
  void aToldChangeThatLeavesTheHistoryStillGetsItsSecondEvent() {
    held.add(1);
    addGroup(1);
    assertThat(look(10, later())).containsExactly("1 late");
    groups.history.restart(1);
    assertThat(look(10, later())).isEmpty();
    held.clear();
    assertThat(look(10, later())).containsExactly("group 1");
    assertThat(look(10, later())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,TOLD", "2,TOLD", "3,TOLD", "1,FROM", "2,FROM", "3,FROM", "1,DATED", "2,DATED"})
  void everyLateChangeIsToldAgainHoweverManyThereAre(int seed, EventCursor.Debt keptAs) {
    keepAs(keptAs);
    var random = new Random(seed);
    List<String> told = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int first = created + 1;
      addGroup(1 + random.nextInt(12));
      IntStream.rangeClosed(first, created).filter(_ -> random.nextBoolean()).forEach(held::add);
      held.removeIf(_ -> random.nextInt(300) == 0);
      List<String> events = look(1 + random.nextInt(30), later());
      assertThat(events)
          .doesNotContainAnyElementsOf(
              Stream.concat(Stream.of("none"), held.stream().map(String::valueOf)).toList());
      told.addAll(events);
    }
    assertThat(EventCursor.parse(cursor).owed(keptAs))
        .hasSizeGreaterThan(keptAs == EventCursor.Debt.TOLD ? EventCursor.MOST_AWAITED : 0);
    held.clear();
    IntStream.range(0, 100).forEach(_ -> told.addAll(look(50, later())));
    assertThat(told)
        .containsAll(IntStream.rangeClosed(1, created).mapToObj(String::valueOf).toList());
    assertThat(told).filteredOn(event -> event.endsWith("late")).doesNotHaveDuplicates();
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  /** Gives what is told when so many changes are late, and every so often one is not. */
  private List<String> toldAfterAFault(int changes, int everyNth) {
    IntStream.rangeClosed(1, changes).filter(n -> n % everyNth != 0).forEach(held::add);
    List<String> told = new ArrayList<>();
    while (created < changes) {
      addGroup(10);
      told.addAll(look(1000, later()));
    }
    held.clear();
    while (!EventCursor.parse(cursor).awaited().isEmpty()) {
      told.addAll(look(1000, later()));
    }
    assertThat(told)
        .containsAll(IntStream.rangeClosed(1, created).mapToObj(String::valueOf).toList());
    return told;
  }

  @Test
  void aFaultThatHoldsUpThousandsOfChangesGetsNoneToldTwice() {
    assertThat(toldAfterAFault(3000, 20)).doesNotHaveDuplicates();
  }

  @Test
  void norDoesOneWhoseChangesAreInRuns() {
    lost = true;
    listIsShort = true;
    assertThat(toldAfterAFault(3000, 40)).doesNotHaveDuplicates();
  }

  @Test
  void norDoesOneThatHoldsUpEveryOtherChange() {
    assertThat(toldAfterAFault(6000, 2)).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norDoesOneThatHoldsUpChangesAtRandom(int seed) {
    assertThat(toldAfterAScatteredFault(seed)).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void withNoRoomLeftEachChangeStillGetsItsOwnEventAndNoneMoreThanTwo(int seed) {
    level = FeatureLevel.MENDED;
    listIsShort = true;
    List<String> told = toldAfterAScatteredFault(seed);
    assertThat(told.stream().collect(groupingBy(event -> event, counting())).values())
        .containsOnly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theLogsDatesSpareThoseRepeats(int seed) {
    listIsShort = true;
    assertThat(toldAfterAScatteredFault(seed)).doesNotHaveDuplicates();
  }

  private List<String> toldAfterAScatteredFault(int seed) {
    var random = new Random(seed);
    List<String> told = new ArrayList<>();
    Set<Integer> owed = new HashSet<>();
    for (int step = 0; created < 3000 || !EventCursor.parse(cursor).awaited().isEmpty(); step++) {
      assertThat(step).as("the feed comes to an end").isLessThan(2000);
      if (created < 3000) {
        addGroup(10);
        IntStream.rangeClosed(created - 9, created)
            .filter(_ -> random.nextBoolean())
            .forEach(held::add);
      } else {
        int mended = 30 * (step - 300);
        held.removeIf(n -> n < mended || random.nextInt(50) == 0);
      }
      for (String event : look(10 + random.nextInt(100), later())) {
        told.add(event);
        assertThat(event).as("all are still in the history").doesNotStartWith("group ");
        if (event.endsWith(" late")) {
          owed.add(Integer.parseInt(event.replace(" late", "")));
        } else {
          assertThat(held).doesNotContain(Integer.parseInt(event));
          owed.remove(Integer.parseInt(event));
        }
      }
    }
    assertThat(owed).isEmpty();
    assertThat(told)
        .containsAll(IntStream.rangeClosed(1, created).mapToObj(String::valueOf).toList());
    return told;
  }

  @Test
  void thousandsOfTenantsThatAreHeldUpDelayNoOthersSecondEvents() {
    IntStream.rangeClosed(1, 6000).forEach(held::add);
    while (created < 6000) {
      addGroup(10);
    }
    assertThat(drain()).hasSize(6000);
    for (int part : List.of(2, 1, 0)) {
      held.removeIf(n -> n % 3 == part);
      assertThat(drain())
          .hasSize(2000)
          .doesNotHaveDuplicates()
          .allMatch(event -> Integer.parseInt(event) % 3 == part);
    }
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  @Test
  void norDoTheyOnceTheListIsFull() {
    listIsShort = true;
    IntStream.rangeClosed(1, 900).forEach(held::add);
    while (created < 900) {
      addGroup(10);
    }
    assertThat(drain()).hasSize(900);
    held.removeIf(n -> n % 2 == 0);
    List<String> told = drain();
    assertThat(told).doesNotHaveDuplicates().allMatch(event -> Integer.parseInt(event) % 2 == 0);
    assertThat(told).hasSize(450);
    held.clear();
    assertThat(drain()).hasSize(450).doesNotHaveDuplicates();
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  @Test
  void norDoAnyNumberOfTenants() {
    listIsShort = true;
    int count = MANY_TENANTS + 500;
    IntStream.rangeClosed(1, count).forEach(held::add);
    while (created < count) {
      addGroup(100);
    }
    assertThat(drain()).hasSize(count);
    int late = count - 300;
    held.remove(late);
    assertThat(drain(100)).containsExactly("" + late);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noEventIsMissedAmongMembersThatRestart(int seed, @TempDir Path dir) {
    listIsShort = true;
    int count = MANY_TENANTS + 1500;
    IntStream.rangeClosed(1, count).forEach(held::add);
    while (created < count) {
      addGroup(100);
    }
    drain();
    var random = new Random(seed);
    Set<String> freed = new HashSet<>();
    List<String> told = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      for (int n : random.ints(3, count - 1100, count).toArray()) {
        held.remove(n);
        freed.add("" + n);
      }
      if (random.nextInt(30) == 0) {
        restart(dir);
      }
      told.addAll(look(1 + random.nextInt(60), later()));
      assertThat(told).isSubsetOf(freed);
    }
    told.addAll(drain(30));
    assertThat(told).containsExactlyInAnyOrderElementsOf(freed);
  }

  @Test
  void whatWasToldOfSomeTenantsIsNotRepeatedOnceAllAreBack() {
    listIsShort = true;
    int count = MANY_TENANTS + 3000;
    IntStream.rangeClosed(1, count).forEach(held::add);
    while (created < count) {
      addGroup(100);
    }
    drain();
    held.removeIf(n -> n > count - 2500 && n % 2 == 0);
    var told = new ArrayList<>(drain(100));
    assertThat(told).hasSize(1250);
    held.clear();
    told.addAll(drain(100));
    assertThat(told).hasSize(count).doesNotHaveDuplicates();
  }

  @Test
  void noSecondEventComesAgainFromAMemberThatRestarted(@TempDir Path dir) {
    listIsShort = true;
    int count = MANY_TENANTS + 500;
    IntStream.rangeClosed(1, count).forEach(held::add);
    while (created < count) {
      addGroup(100);
    }
    drain();
    held.remove(count - 300);
    assertThat(drain(100)).containsExactly("" + (count - 300));
    held.remove(count - 200);
    restart(dir);
    assertThat(drain(100)).containsExactly("" + (count - 200));
  }

  @Test
  void withAnyNumberOfTenantsEachChangeGetsOneEventThatItIsInstalled() {
    listIsShort = true;
    int count = MANY_TENANTS + 3000;
    IntStream.rangeClosed(1, count).filter(n -> n % 20 != 0).forEach(held::add);
    while (created < count) {
      addGroup(100);
    }
    List<String> told = drain();
    for (int part : List.of(2, 1, 0)) {
      held.removeIf(n -> n % 3 == part);
      told.addAll(drain(100));
    }
    var times = told.stream().collect(groupingBy(event -> event, counting()));
    assertThat(IntStream.rangeClosed(1, count).mapToObj(n -> times.get("" + n))).containsOnly(1L);
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  @Test
  void aGroupThatIsLargerThanARunsShareOfALookStopsNoRun() {
    lost = true;
    listIsShort = true;
    String[] tenants =
        IntStream.rangeClosed(1, 90).mapToObj(String::valueOf).toArray(String[]::new);
    addGroup(tenants.length);
    drain();
    IntStream.rangeClosed(1, tenants.length).forEach(held::add);
    for (int round = 0; round < 6; round++) {
      groups.describe("round " + round, tenants);
      addGroup(round == 1 ? 2000 : 1);
    }
    assertThat(drain()).filteredOn(event -> event.endsWith(" late")).hasSize(540);
    held.clear();
    assertThat(drain()).hasSize(540);
  }

  @Test
  void changesThatHaveLeftTheHistoryAreToldThoughSomeSwitchIsAlwaysAway() {
    listIsShort = true;
    List<String> told = new ArrayList<>();
    for (int outage = 0; outage < 4; outage++) {
      IntStream.rangeClosed(created + 1, created + 300).forEach(held::add);
      addGroup(300);
      drain();
      groups.history.restart(groups.history.newest());
      drain();
      held.removeIf(n -> n <= created - 300);
      told.addAll(drain());
    }
    assertThat(told).containsExactly("group 1", "group 2", "group 3");
  }

  /** A third of the tenants wait throughout, others for a while. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whileAZoneIsAwayOtherTenantsGetTheirSecondEvents(int seed) {
    listIsShort = true;
    var random = new Random(seed);
    addGroup(600);
    drain();
    IntStream.rangeClosed(1, 200).forEach(n -> held.add(3 * n));
    Set<String> owed = new HashSet<>();
    Runnable follow =
        () -> {
          for (EventFeed.Event event : events(1 + random.nextInt(300), later())) {
            String tenant = Groups.tenantOf(requireNonNull(event.change()));
            assertThat(event.installed()).isNotEqualTo(held.contains(Integer.parseInt(tenant)));
            var _ =
                event.installed()
                    ? owed.remove(tenant + "@" + event.group())
                    : owed.add(tenant + "@" + event.group());
          }
        };
    for (int step = 0; step < 400; step++) {
      groups.describe(
          "step " + step,
          random
              .ints(1, 601)
              .distinct()
              .limit(20)
              .mapToObj(String::valueOf)
              .toArray(String[]::new));
      random.ints(5, 1, 601).forEach(held::add);
      held.removeIf(n -> n % 3 != 0 && random.nextInt(30) == 0);
      follow.run();
    }
    assertThat(cursor).as("a few numbers").hasSizeLessThan(100);
    held.removeIf(n -> n % 3 != 0);
    IntStream.range(0, 300).forEach(_ -> follow.run());
    assertThat(owed)
        .isNotEmpty()
        .allMatch(change -> Integer.parseInt(change.split("@", -1)[0]) % 3 == 0);
    held.clear();
    IntStream.range(0, 300).forEach(_ -> follow.run());
    assertThat(owed).isEmpty();
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  @Test
  void aFullListIsReadBackAndOneThatIsDamagedIsRefused() {
    var random = new Random(1);
    var places = new TreeSet<ChangePlace>();
    long next = 1L << 51;
    while (places.size() < 20_000) {
      places.add(
          new ChangePlace(
              (random.nextInt(99) == 0 ? 9999 : next) - random.nextInt(5000), random.nextInt(8)));
    }
    for (long lead : List.of(0L, 1L << 52)) {
      var told =
          places.stream()
              .skip(places.size() - PackedPlaces.fitting(places, PackedPlaces.MOST_BITS))
              .map(place -> new EventCursor.Awaited(place, EventCursor.Debt.TOLD));
      var full = new EventCursor(7, new ChangePlace(next + lead, 8), told.toList());
      assertThat(full.awaited()).hasSizeBetween(5000, 19_000);
      assertThat(EventCursor.parse(full.toString())).isEqualTo(full);
    }
    for (String packed : List.of("", "A", "AAAAAAAAAAAAAAAB", "__8", "_".repeat(7000), "a!")) {
      assertThatThrownBy(() -> EventCursor.parse("1.0000000000000007.9-0.p" + packed))
          .isInstanceOf(ApiException.class);
    }
  }

  /** Gives what is told until the feed has been quiet for a while. */
  private List<String> drain() {
    return drain(50);
  }

  private List<String> drain(int looks) {
    List<String> told = new ArrayList<>();
    for (int quiet = 0; quiet < looks; ) {
      quiet = told.addAll(look(1000, later())) ? 0 : quiet + 1;
    }
    return told;
  }

  /** Each round changes tenants 1 and 2, and makes another. */
  @ParameterizedTest
  @CsvSource({"false,DATED", "true,DATED", "false,TOLD", "true,TOLD", "false,FROM", "true,FROM"})
  void aDeadSwitchHoldsUpNoOtherTenantsSecondEvents(
      boolean afterAWideFault, EventCursor.Debt keptAs) {
    keepAs(keptAs);
    addGroup(2);
    assertThat(drain()).hasSize(2);
    IntStream.rangeClosed(1, afterAWideFault ? 5000 : 2).forEach(held::add);
    addGroup(afterAWideFault ? 400 : 1);
    for (int round = 0; round < 1500; round++) {
      groups.describe("round " + round, "1", "2");
      addGroup(1);
    }
    assertThat(drain()).filteredOn(event -> event.equals("2 late")).hasSize(1500);

    held.removeIf(n -> n != 1);
    List<String> told = drain();
    assertThat(told).filteredOn("2"::equals).hasSize(1500);
    assertThat(told)
        .filteredOn(event -> !event.equals("2"))
        .hasSize(afterAWideFault ? 1900 : 0)
        .doesNotHaveDuplicates();
    held.clear();
    assertThat(drain()).hasSize(1500).containsOnly("1");
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DATED", "TOLD", "FROM"})
  void norDoChangesThatWaitForASwitchWhichTheirTenantHasLeft(EventCursor.Debt keptAs) {
    keepAs(keptAs);
    addGroup(1);
    held.add(1);
    IntStream.range(0, 600).forEach(round -> groups.describe("round " + round, "1"));
    assertThat(drain()).hasSize(601).containsOnly("1 late");
    heldThrough = 301;
    assertThat(drain()).hasSize(300).containsOnly("1");
    held.clear();
    assertThat(drain()).hasSize(301).containsOnly("1");
  }

  @ParameterizedTest
  @EnumSource(names = {"DATED", "TOLD", "FROM"})
  void norDoChangesThatHaveLeftTheHistory(EventCursor.Debt keptAs) {
    keepAs(keptAs);
    held.add(1);
    addGroup(1);
    IntStream.range(0, 300).forEach(round -> groups.describe("old " + round, "1"));
    drain();
    groups.history.restart(groups.history.newest());
    IntStream.range(0, 300).forEach(round -> groups.describe("new " + round, "1"));
    drain();
    heldThrough = 301;
    assertThat(drain()).hasSize(300).containsOnly("1");
    held.clear();
    assertThat(drain()).containsExactly("group 301");
  }

  @Test
  void changesThatAreLostOnceTheyAreRecordedWaitWithoutHoldingUpTheOthers() {
    IntStream.rangeClosed(1, 3000).forEach(held::add);
    while (created < 3000) {
      addGroup(10);
    }
    assertThat(drain()).hasSize(3000);
    lost = true;
    held.removeIf(n -> n % 2 == 0);
    assertThat(drain()).hasSize(1500).allMatch(event -> Integer.parseInt(event) % 2 == 0);
    held.clear();
    assertThat(drain()).hasSize(1500).allMatch(event -> Integer.parseInt(event) % 2 == 1);
    assertThat(EventCursor.parse(cursor).awaited()).isEmpty();
  }

  @Test
  void besideTheLastReleaseLateChangesAreListedUntilTheListIsFull() {
    level = FeatureLevel.SOUND;
    IntStream.rangeClosed(1, 60_000).filter(n -> n % 2 == 0).forEach(held::add);
    while (created < 4000) {
      addGroup(100);
    }
    List<String> told = drain();
    assertThat(cursor).startsWith("1.0000000000000007.").doesNotContain("w0_");
    while (created < 60_000) {
      addGroup(100);
      told.addAll(look(1000, later()));
    }
    assertThat(cursor).as("which that release answers with 410").startsWith("1.fffffffffffffff8.");
    held.clear();
    told.addAll(drain());
    assertThat(told).hasSize(90_000).doesNotHaveDuplicates();
  }

  @Test
  void aCursorInWhichTheLastReleaseNamedTenantsIsToldToListAgain() {
    assertThatThrownBy(() -> EventCursor.parse("1.0000000000000007.9-0.3o0.3o0.1o0.qAB"))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.response().status()).isEqualTo(410));
    assertThat(EventCursor.parse("1.0000000000000007.9-0.3f0.1u0.3w0_0.2w0_5.3w0_0").cluster())
        .isNotEqualTo(7);
  }

  @Test
  void aMemberThatHasLostSomeDatesSendsTheFollowerToAnother(@TempDir Path dir) throws IOException {
    held.addAll(List.of(1, 2));
    addGroup(3);
    drain();
    restart(dir);
    held.remove(1);
    assertThat(drain()).containsExactly("1");
    Set<File> earlier = Set.of(requireNonNull(dir.toFile().listFiles()));
    requireNonNull(recent).capture(1).run();
    for (File file : requireNonNull(dir.toFile().listFiles())) {
      if (!earlier.contains(file)) {
        Files.delete(file.toPath());
      }
    }
    restart(dir);
    assertThatThrownBy(this::drain)
        .cause()
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.response().status()).isEqualTo(410));
  }

  private static long later() {
    return System.nanoTime() + EventFeed.PATIENCE_NANOS;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyChangeIsToldExactlyOnceAndNeverEarly(int seed) {
    var random = new Random(seed);
    List<String> told = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      int first = created + 1;
      addGroup(1 + random.nextInt(12));
      IntStream.rangeClosed(first, created).filter(_ -> random.nextBoolean()).forEach(held::add);
      held.removeIf(_ -> random.nextInt(100) == 0);
      List<String> events = look(1 + random.nextInt(15), start);
      assertThat(events).noneMatch(name -> held.contains(Integer.parseInt(name)));
      told.addAll(events);
    }
    held.clear();
    told.addAll(look(10_000, start));
    assertThat(told).hasSize(created).doesNotHaveDuplicates();
  }
}
