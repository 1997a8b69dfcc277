package dev.tern.input.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Group;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.WayBack;
import dev.tern.input.Groups;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group N gives one tenant the description N, at N seconds unless a test says otherwise. */
class PastTrailTest {
  private static final PastSearch.Pace FREELY = new PastSearch.Pace(() -> {}, _ -> {});

  @TempDir Path dir;
  private final ConfigMachine machine = new ConfigMachine();
  private final List<Group> groups = new ArrayList<>();
  private PastTrail trail;
  private long now;

  @BeforeEach
  void found() {
    machine.found(1);
    open(Map.of());
    trail.standsAt(machine.position(), 0);
  }

  private void open(Map<String, Long> tuning) {
    trail =
        new PastTrail(
            dir,
            new Tuning(tuning),
            () -> now,
            () -> now * 1_000_000,
            () -> 1L << 40,
            machine::catalog);
  }

  private Group apply(long millis, String more) {
    String fields = "'description': '" + (groups.size() + 1) + "'" + more;
    groups.add(machine.apply(millis, List.of(Groups.command("t", fields))).group());
    return groups.getLast();
  }

  private void add(int count) {
    for (int i = 0; i < count; i++) {
      now = 1000L * (groups.size() + 1);
      trail.add(apply(now, ""), now);
    }
  }

  private long read(Moment moment) throws IOException {
    PastSearch search = trail.search(FREELY);
    long group = search.groupOf(moment, machine.position(), machine.groupTimes());
    Catalog then = new WayBack(search, machine.catalog(), group, "", null).then();
    Resource tenant = then.find(ResourceName.ofTenant("t"));
    return tenant == null
        ? 0
        : Json.MAPPER
            .readTree(then.view(Access.OPERATOR, tenant).toJson())
            .get("description")
            .asLong();
  }

  private void assertHas(long first, long last) throws IOException {
    for (long group = first; group <= last; group++) {
      assertThat(read(new Moment.AfterGroup(group))).isEqualTo(group);
    }
  }

  private void assertLacks(Moment moment, String cause) {
    assertThatThrownBy(() -> read(moment)).hasMessageContaining(cause);
  }

  @Test
  void aReplayWritesGroupsAgainAndLosesNone() throws IOException {
    add(10);
    trail.sync();
    open(Map.of());
    trail.standsAt(groups.get(3).position(), 4000);
    groups.subList(4, 10).forEach(group -> trail.add(group, 1000 * group.position().group()));
    add(3);

    assertHas(0, 13);
    for (long group = 0; group <= 13; group++) {
      assertThat(read(new Moment.AtTime(1000 * group + 999))).isEqualTo(group);
    }
  }

  @Test
  void aLeapLosesOnlyWhatItSkips() throws IOException {
    add(5);
    Catalog before = machine.catalog();
    List.of(6000, 7000, 8000).forEach(millis -> apply(millis, ""));
    trail.leap(before, machine.catalog(), 5000, 8000);
    add(2);

    assertHas(0, 5);
    assertHas(8, 10);
    assertLacks(new Moment.AfterGroup(6), "was away");
    assertLacks(new Moment.AtTime(5500), "was away");
    assertThat(read(new Moment.AtTime(4500))).isEqualTo(4);
    assertThat(read(new Moment.AtTime(8500))).isEqualTo(8);
  }

  @Test
  void nothingIsReadAcrossAGroupThatIsMissing() throws IOException {
    add(5);
    apply(6000, "");
    add(2);

    assertHas(6, 8);
    assertLacks(new Moment.AfterGroup(5), "begins with group 6");
    assertLacks(new Moment.AtTime(3000), "begins with group 6");
  }

  @Test
  void norAcrossANewHistory() {
    add(5);
    assertThat(machine.startHistory(1_800_000_000_000L, false)).isTrue();
    now = 60_000;
    trail.standsAt(machine.position(), 5000);

    assertLacks(new Moment.AfterGroup(4), "is before");
    assertLacks(new Moment.AtTime(30_000), "is before");
  }

  @Test
  void aTimeOverWhichAClockWentBackIsRefused() throws IOException {
    for (long millis : new long[] {1000, 3000, 9000, 2000, 10_000}) {
      trail.add(apply(millis, ""), millis);
    }
    assertThat(read(new Moment.AtTime(1500))).isEqualTo(1);
    assertLacks(new Moment.AtTime(5000), "may mean group 4 or one before group 3");
    assertThat(read(new Moment.AtTime(9500))).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aTimeStandsOnlyForAGroupThatPartsTheEarlierFromTheLater(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    List<Long> times = new ArrayList<>();
    long wrongBy = 0;
    for (int group = 1; group <= 100; group++) {
      wrongBy = random.nextInt(10) > 0 ? wrongBy : random.nextInt(-5000, 5000);
      times.add(10_000 + 1000L * group + wrongBy);
      trail.add(apply(times.getLast(), ""), times.getLast());
      if (random.nextInt(5) == 0) {
        trail.sync();
      }
    }
    for (long millis = 0; millis < 120_000; millis += 700) {
      long asked = millis;
      int earlier = (int) times.stream().filter(time -> time <= asked).count();
      if (times.stream().limit(earlier).allMatch(time -> time <= asked)) {
        assertThat(read(new Moment.AtTime(asked))).isEqualTo(earlier);
      } else {
        assertLacks(new Moment.AtTime(asked), "clock went back");
      }
    }
  }

  @Test
  void aClockThatWasYearsAheadMattersOnlyWhileItsGroupIsKept() throws IOException {
    apply(Long.MAX_VALUE / 2, "");
    add(3);
    assertThat(read(new Moment.AtTime(3500))).isEqualTo(3);
  }

  @Test
  void aSearchCountsWhatItHoldsOfABlock() throws IOException {
    add(1000);
    long[] held = {0, 0};
    var pace = new PastSearch.Pace(() -> {}, more -> held[1] = Math.max(held[1], held[0] += more));

    var _ = new WayBack(trail.search(pace), machine.catalog(), 1, "", null);

    assertThat(held[1]).isGreaterThan(100_000);
    assertThat(held[0]).isBetween(1L, 10_000L);
  }

  @Test
  void damageAnywhereGivesTheRightStateOrNone() throws IOException {
    for (int i = 0; i < 3; i++) {
      add(2);
      trail.sync();
    }
    Path file = AuditFile.in(dir).getLast().path();
    byte[] whole = Files.readAllBytes(file);
    int refused = 0;
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(file, damaged);
      try {
        assertHas(1, 1);
      } catch (IOException | Refusal _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(whole.length / 2);
  }

  @Test
  void itKeepsWithinItsBytes() throws IOException {
    open(Map.of("past_bytes", 65_536L));
    for (int i = 0; i < 1500; i++) {
      trail.add(apply(0, ", 'labels': {'a': '" + UUID.randomUUID() + "'}"), 0);
      var _ = trail.search(FREELY);
      long bytes = AuditFile.in(dir).stream().mapToLong(it -> it.path().toFile().length()).sum();
      assertThat(bytes).isLessThanOrEqualTo(65_536);
    }
    assertHas(1400, 1402);
    assertLacks(new Moment.AfterGroup(100), "is before");
  }

  @Test
  void itKeepsTheLastDayAndLittleMore() throws IOException {
    for (int hour = 1; hour <= 72; hour++) {
      now = TimeUnit.HOURS.toMillis(hour);
      trail.add(apply(now, ""), now);
      var _ = trail.search(FREELY);
    }
    assertThat(read(new Moment.AtTime(now - TimeUnit.DAYS.toMillis(1)))).isEqualTo(48);
    assertLacks(new Moment.AfterGroup(42), "is before");
  }
}
