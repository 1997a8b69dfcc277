package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.EventCursor.Place;
import dev.tern.node.FeatureLevel;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each change creates a tenant, and the one named n gets the key n. */
class EventFeedTest {
  private final Groups groups = new Groups(1 << 20);
  private final Set<Integer> held = new HashSet<>();
  private final EventFeed.Source source =
      new EventFeed.Source(
          groups.history,
          _ -> true,
          reach -> completedFuture(!held.contains(reach.tenants().getFirst())),
          () -> held.isEmpty() ? groups.history.newest() : 0);
  private final long start = System.nanoTime();
  private String cursor = new EventCursor(7, new Place(1, 0), List.of()).toString();
  private int created;
  private int level = FeatureLevel.TOP;

  private void addGroup(int changes) {
    groups.add(IntStream.range(0, changes).mapToObj(_ -> "" + ++created).toArray(String[]::new));
  }

  private List<String> look(int limit, long nowNanos) {
    EventFeed.Page page =
        new EventFeed(source, level).look(EventCursor.parse(cursor), limit, nowNanos).join();
    cursor = page.cursor().toString();
    return page.events().stream()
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
  @ValueSource(ints = {1, 2, 3})
  void everyLateChangeIsToldAgainHoweverManyThereAre(int seed) {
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
    assertThat(EventCursor.parse(cursor).owed(EventCursor.Debt.FROM)).isNotEmpty();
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
  @KnownBug("scattered-late-changes-told-twice")
  void norDoesOneThatHoldsUpEveryOtherChange() {
    List<String> told = toldAfterAFault(1000, 2);
    KnownBugs.demand(() -> assertThat(told).doesNotHaveDuplicates());
  }

  @Test
  void inAnUpgradeACursorHasOneRunWhichIsAllThatAnOlderMemberReads() {
    level = FeatureLevel.GUESTS;
    IntStream.rangeClosed(1, 500).forEach(n -> held.add(2 * n));
    addGroup(1000);
    look(1000, later());
    assertThat(EventCursor.parse(cursor).owed(EventCursor.Debt.FROM)).hasSize(1);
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
