package dev.tern.input.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.Groups;
import dev.tern.input.trail.AuditFile;
import dev.tern.input.trail.AuditSearch;
import dev.tern.input.trail.AuditSearch.Gap;
import dev.tern.input.trail.AuditTrail;
import dev.tern.model.Kind;
import dev.tern.node.Tuning;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each change creates a tenant, named after the time of its group. */
class AuditTrailTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  @TempDir Path dir;
  private long elapsedMillis;
  private final Groups groups = new Groups(1 << 20, () -> elapsedMillis * 1_000_000);

  private AuditTrail start() {
    return new AuditTrail(
        dir,
        groups.history,
        groups.machine::groupTimes,
        new Tuning(Map.of("audit_bytes", 1L << 16)),
        () -> groups.timeMillis,
        () -> 1L << 40);
  }

  private void change(long timeMillis) {
    change(timeMillis, Math.max(0, timeMillis - groups.timeMillis));
  }

  private void change(long timeMillis, long reallyAfterMillis) {
    elapsedMillis += reallyAfterMillis;
    groups.timeMillis = timeMillis;
    groups.add("t" + timeMillis);
  }

  private static AuditSearch search(
      AuditTrail trail, String name, long since, ChangePlace after, int limit) throws IOException {
    return trail.search(
        new AuditSearch.Query(
            "", Kind.TENANT, name, "operator", since, Long.MAX_VALUE, after, limit));
  }

  private static AuditSearch all(AuditTrail trail) throws IOException {
    return search(trail, "", 0, new ChangePlace(0, 0), 100_000);
  }

  private static List<String> names(AuditSearch page) {
    return page.found.stream().map(Groups::tenantOf).toList();
  }

  @Test
  void aCrashAtAnyByteLosesAndRepeatsNothingThatTheLogStillHas() throws IOException {
    AuditTrail first = start();
    for (int time = 1; time <= 2; time++) {
      change(time);
      first.sync();
    }
    Path file = first.files().getFirst().path();
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length <= whole.length; length++) {
      Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, length), length % 2 * 300 + length));
      AuditSearch found = all(start());
      assertThat(names(found)).containsExactly("t1", "t2");
      assertThat(found.gaps).isEmpty();
    }
  }

  @Test
  void groupsThatWereSkippedOrDamagedAreAGap() throws IOException {
    AuditTrail trail = start();
    change(10);
    trail.sync();
    change(20);
    groups.history.restart(2);
    change(30);
    assertThat(names(all(trail))).containsExactly("t10", "t30");
    assertThat(all(trail).gaps).containsExactly(new Gap(10, 30));
    change(2 * DAY);
    Path file = trail.files().getFirst().path();
    byte[] whole = Files.readAllBytes(file);
    for (int place = 0; place < whole.length; place++) {
      byte[] damaged = whole.clone();
      damaged[place] ^= 0x10;
      Files.write(file, damaged);
      AuditSearch found = search(trail, "t10", 0, new ChangePlace(0, 0), 10);
      assertThat(
              !found.found.isEmpty()
                  || found.gaps.stream().anyMatch(gap -> gap.from() <= 10 && gap.until() >= 10))
          .as("byte " + place)
          .isTrue();
    }
  }

  @Test
  void theOldestGoesWhenItIsTooOldOrTooMuchAndPagesJoinUp() throws IOException {
    AuditTrail trail = start();
    for (int day = 1; day <= 100; day++) {
      change(day * (DAY + 1));
      trail.files();
    }
    assertThat(names(all(trail))).hasSizeBetween(90, 92);
    assertThat(all(trail).gaps).map(Gap::from).containsExactly(0L);
    for (int i = 0; i < 2000; i++) {
      change(groups.timeMillis + 1);
      trail.files();
    }
    assertThat(trail.files().stream().mapToLong(file -> file.path().toFile().length()).sum())
        .isBetween(1L << 15, 1L << 17);
    List<String> paged = new ArrayList<>();
    for (ChangePlace after = new ChangePlace(0, 0); after != null; ) {
      AuditSearch page = search(trail, "", 0, after, 37);
      paged.addAll(names(page));
      after = page.next;
    }
    assertThat(paged).isEqualTo(names(all(trail))).endsWith("t" + groups.timeMillis);
    assertThat(names(search(trail, "", groups.timeMillis - 2, new ChangePlace(0, 0), 10)))
        .hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"600000, false", "31536000000, false", "600000, true", "31536000000, true"})
  void aLeadersClockThatIsBehindHidesAndExpiresNothingEarlier(long behind, boolean restarts)
      throws IOException {
    long now = 1000 * DAY;
    var tuning = new Tuning(Map.of("audit_bytes", 1L << 16));
    var trail =
        new AuditTrail(
            dir, groups.history, groups.machine::groupTimes, tuning, () -> now, () -> 1L << 40);
    change(now);
    for (int i = 0; i < 300; i++) {
      trail.files();
      elapsedMillis += DAY;
      trail =
          restarts
              ? new AuditTrail(
                  dir,
                  groups.history,
                  groups.machine::groupTimes,
                  tuning,
                  () -> now,
                  () -> 1L << 40)
              : trail;
      change(now - behind + i);
    }
    assertThat(trail.files()).hasSizeGreaterThan(2);
    assertThat(names(search(trail, "", now - 5, new ChangePlace(0, 0), 10)))
        .containsExactly("t" + now);
  }

  private void changeDaily(AuditTrail trail, int firstDay, int lastDay) throws IOException {
    for (int day = firstDay; day <= lastDay; day++) {
      change(day * (DAY + 1), DAY + 1);
      trail.files();
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aClockThatIsFarAheadForHoursErasesNothing(boolean restarts) throws IOException {
    AuditTrail trail = start();
    changeDaily(trail, 1, 10);
    trail = restarts ? start() : trail;
    for (int hour = 0; hour < 20; hour++) {
      change((200 + 2 * hour) * DAY, DAY / 24);
      trail.files();
    }
    changeDaily(trail, 11, 15);
    assertThat(names(all(trail))).hasSize(35);
  }

  @Test
  void norDoesItStopLaterExpiry() throws IOException {
    AuditTrail trail = start();
    changeDaily(trail, 1, 10);
    change(1000 * DAY, 1);
    trail.files();
    changeDaily(trail, 11, 120);
    assertThat(names(all(trail))).hasSizeBetween(90, 92);
  }

  @Test
  void aLeapThatLastsIsBelieved() throws IOException {
    AuditTrail trail = start();
    changeDaily(trail, 1, 10);
    changeDaily(trail, 201, 205);
    assertThat(names(all(trail))).hasSizeBetween(5, 6);
  }

  @Test
  void aGapAcrossWhichTheClockWentBackIsListed() throws IOException {
    AuditTrail trail = start();
    change(30);
    trail.sync();
    change(20);
    groups.history.restart(2);
    change(10);
    assertThat(search(trail, "", 15, new ChangePlace(0, 0), 10).gaps)
        .containsExactly(new Gap(10, 30));
  }

  @Test
  void theFirstFormatStillOpens() throws IOException {
    Files.write(
        dir.resolve("000000000000000001-5"),
        HexFormat.of()
            .parseHex(
                "010000000000000001000000000000000100000000000000050000000000000005ffffffffffffff"
                    + "ff0000000d0000001fc550e88246c3e0c6922ea80042a47f3e40309b12577801636090626060e066"
                    + "646064602a310532810c0656100d6400000f5f00da"));
    assertThat(names(search(start(), "t5", 0, new ChangePlace(0, 0), 10))).containsExactly("t5");
  }

  @Test
  void aGapStartsAtTheLastTimeOfTheLogThoughThatChangeAlteredNothing() throws IOException {
    AuditTrail trail = start();
    change(10);
    trail.sync();
    groups.timeMillis = 15;
    groups.add("t10");
    groups.timeMillis = 25;
    trail.sync();
    change(20);
    groups.history.restart(3);
    groups.timeMillis = 28;
    trail.sync();
    change(26);
    groups.history.restart(4);
    change(30);
    assertThat(names(all(trail))).containsExactly("t10", "t30");
    assertThat(all(trail).gaps).containsExactly(new Gap(15, 28), new Gap(15, 30));
  }

  private static void assertAccountsFor(AuditSearch page, long... times) {
    for (long time : times) {
      assertThat(
              names(page).contains("t" + time)
                  || page.gaps.stream().anyMatch(gap -> gap.from() <= time && gap.until() >= time))
          .as("time %d", time)
          .isTrue();
    }
    assertThat(page.found).hasSizeGreaterThanOrEqualTo(times.length - 1);
  }

  @Test
  void aFlippedBitInTheNewestFileCostsOneBlockWhichIsAGap() throws IOException {
    AuditTrail trail = start();
    for (int time = 10; time <= 30; time += 10) {
      change(time);
      trail.sync();
    }
    groups.history.restart(3);
    change(40);
    Path file = trail.files().getFirst().path();
    byte[] whole = Files.readAllBytes(file);
    for (int place = 0; place < whole.length; place++) {
      byte[] damaged = whole.clone();
      damaged[place] ^= 0x10;
      Files.write(file, damaged);
      assertAccountsFor(all(trail), 10, 20, 30, 40);
      assertAccountsFor(all(start()), 10, 20, 30, 40);
    }
  }

  @Test
  void aHoleThatTheLogCanFillIsFilledAtTheNextStart() throws IOException {
    AuditTrail trail = start();
    change(10);
    Path file = trail.files().getFirst().path();
    change(20);
    trail.sync();
    Files.write(file, new byte[30], StandardOpenOption.WRITE);
    assertThat(names(all(start()))).containsExactly("t10", "t20");
  }

  @Test
  void aFileThatIsEmptiedOrDeletedIsAGap() throws IOException {
    AuditTrail trail = start();
    long[] times = {2 * DAY, 4 * DAY, 6 * DAY};
    for (long time : times) {
      change(time);
      trail.sync();
    }
    for (AuditFile file : trail.files()) {
      byte[] whole = Files.readAllBytes(file.path());
      Files.write(file.path(), new byte[0]);
      assertAccountsFor(all(trail), times);
      Files.delete(file.path());
      assertAccountsFor(all(trail), times);
      Files.write(file.path(), whole);
    }
  }

  @Test
  void aGapCoversTheChangesOfALeaderWhoseClockWasBehind() throws IOException {
    AuditTrail trail = start();
    for (long time : new long[] {2 * DAY, 4 * DAY, DAY, 6 * DAY}) {
      change(time);
      trail.sync();
    }
    assertThat(trail.files()).hasSize(3);
    Files.delete(trail.files().get(1).path());
    AuditSearch page = all(trail);
    assertThat(names(page)).containsExactly("t" + 2 * DAY, "t" + 6 * DAY);
    assertThat(page.gaps).anyMatch(gap -> gap.from() <= DAY);
  }

  @Test
  void aSearchForAnyChangesTimeFindsItOrAGapHoweverClocksJump() throws IOException {
    var random = new Random(1);
    var tuning = new Tuning(Map.of("audit_bytes", 1L << 17));
    var trail =
        new AuditTrail(
            dir, groups.history, groups.machine::groupTimes, tuning, () -> 0, () -> 1L << 40);
    List<Long> times = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      times.add((i + 10 + random.nextInt(-1, 2) * random.nextInt(4)) * DAY + i);
      change(times.getLast());
      if (random.nextInt(3) == 0) {
        var snapshot = new ByteArrayOutputStream();
        groups.machine.capture().writeTo(snapshot);
        groups.machine.load(new ByteArrayInputStream(snapshot.toByteArray()));
        groups.history.restart(groups.history.newest());
      }
      trail.files();
    }
    change(300 * DAY);
    for (long time : times) {
      var query = new AuditSearch.Query("", null, "", "", time, time, new ChangePlace(0, 0), 10);
      assertAccountsFor(trail.search(query), time);
    }
    change(301 * DAY);
    assertThat(search(trail, "", 301 * DAY, new ChangePlace(0, 0), 10).gaps).isEmpty();
  }
}
