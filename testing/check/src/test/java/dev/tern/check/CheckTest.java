package dev.tern.check;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.tern.check.IdealRun.Boot;
import dev.tern.check.IdealRun.Bundle;
import dev.tern.load.ChangeId;
import dev.tern.load.ChangeKind;
import dev.tern.load.Exchange;
import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import dev.tern.universal.TestRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test damages the evidence of a faultless run in one way, and names what must be found. */
class CheckTest {
  private static final String PORT = "{'op':'put','kind':'port','tenant':'t','subnet':'s',";
  private static final int LAST = 6;

  final IdealRun run = new IdealRun();
  private final List<Object> log = run.logs.getFirst();
  private String portBeforeMigration;
  @TempDir Path dir;

  @BeforeEach
  void play() {
    run.change(
        ChangeKind.POPULATE,
        """
        {'op':'put','kind':'tenant','name':'t'},
        {'op':'put','kind':'network','tenant':'t','name':'n'},
        {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24'},
        """
            + PORT
            + "'name':'a','switch':'hv-0'}");
    run.change(ChangeKind.PORT_CREATE, PORT + "'name':'b','switch':'hv-1'}");
    portBeforeMigration = run.view("b");
    run.change(ChangeKind.PORT_MIGRATE, PORT + "'name':'b','switch':'hv-2'}");
    run.change(
        ChangeKind.SUBNET_MOVE,
        "{'op':'patch','kind':'subnet','tenant':'t','name':'s','cidr':'10.1.0.0/24'}");
    run.change(ChangeKind.PORT_CREATE, PORT + "'name':'c','switch':'hv-0'}");
  }

  @Test
  void aFaultlessRunPassesAndIsTimedToItsLastSwitch() throws IOException {
    CheckReport report = check();
    assertThat(report.passed()).as(report.text()).isTrue();
    assertThat(report.install().count()).isEqualTo(4);
    assertThat(report.install().worstMs()).isCloseTo(4, within(0.01));
    assertThat(report.installByKind().get("port-create").p50Ms()).isCloseTo(3, within(0.01));
    assertThat(report.acknowledge().worstMs()).isCloseTo(1, within(0.01));
    assertThat(report.perSecond()).hasSize(4);
    assertThat(report.meanFanOut()).isEqualTo((2 + 3 + 2 + 2) / 4.0);
    assertThat(report.switches().rulesInstalled())
        .isEqualTo(run.tables.stream().mapToInt(each -> each.getLast().size()).sum());
    assertThat(report.sizeByKind().get("port-migrate").rules()).isEqualTo(rewrittenBy(4));
    assertThat(report.sizeByKind().get("subnet-move").rules()).isEqualTo(rewrittenBy(5));
  }

  @Test
  void mergedGroupsAndARefillAreRight() throws IOException {
    log.subList(2, log.size()).clear();
    log.addAll(List.of(run.bundle(0, 1, 4), new Boot(0, true), run.bundle(0, 0, LAST)));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aHalfGroupIsFoundThoughTheNextBundleMendsIt() throws IOException {
    bundleTo(4).add().add(bundleTo(3).add().removeFirst());
    assertThat(check().violations().get(Promise.PREFIX).examples().getFirst())
        .contains("hv-0", "group 3");
  }

  @Test
  void anOlderReleasesRulesAreExcusedOnlyUntilTheTakeover() throws IOException {
    String older = "table=9,priority=1 actions=drop";
    bundleTo(1).add().add(older);
    run.options.upgraded = true;
    assertThat(broken()).containsExactly(Promise.DELIVERED);
    bundleTo(3).del().add(IdealRun.match(older));
    assertThat(broken()).isEmpty();
    bundleTo(5).add().add(older);
    assertThat(broken()).containsExactly(Promise.PREFIX);

    long backUs = bundleTo(5).timeUs();
    run.options.turnsBack.add(new Period(backUs - 2, backUs - 1));
    assertThat(broken()).containsExactly(Promise.PREFIX);
    run.options.turnsBack.add(new Period(backUs - 1, backUs));
    assertThat(broken()).containsExactly(Promise.DELIVERED);
  }

  @Test
  void theRulesForTestsMayComeAndGoButMustBeThereInTheEnd() throws IOException {
    String rule = TestRules.HARMLESS.rules().getFirst().rule().toString();
    bundleTo(1).add().add(rule);
    assertThat(brokenOnTheFirstSwitch()).containsExactly(Promise.PREFIX);
    run.options.testRules = TestRules.HARMLESS;
    bundleTo(3).del().add(IdealRun.match(rule));
    assertThat(brokenOnTheFirstSwitch()).containsExactly(Promise.DELIVERED);
    bundleTo(5).add().add(rule);
    assertThat(brokenOnTheFirstSwitch()).isEmpty();
    bundleTo(LAST).add().add("table=9,priority=1 actions=drop");
    assertThat(brokenOnTheFirstSwitch()).containsExactly(Promise.PREFIX);
  }

  private Set<Promise> brokenOnTheFirstSwitch() throws IOException {
    return run.check(dir, Set.of(0), true).violations().keySet();
  }

  @Test
  void aWrongActionIsFound() throws IOException {
    List<String> added = bundleTo(LAST).add();
    added.set(0, IdealRun.match(added.getFirst()) + " actions=output:99");
    assertThat(broken()).containsExactly(Promise.PREFIX);
  }

  @Test
  void aDuplicateBundleIsFound() throws IOException {
    log.add(log.getLast());
    assertThat(broken()).containsExactly(Promise.ONCE);
  }

  @Test
  void aStepBackIsFound() throws IOException {
    log.addAll(List.of(run.bundle(0, LAST, 5), run.bundle(0, 5, LAST)));
    assertThat(broken()).containsExactly(Promise.FORWARD_ONLY);
  }

  @Test
  void aRefillFromAnOlderGroupIsFound() throws IOException {
    log.addAll(List.of(new Boot(0, true), run.bundle(0, 0, 5), run.bundle(0, 5, LAST)));
    assertThat(broken()).containsExactly(Promise.FORWARD_ONLY);
  }

  @Test
  void aFlushIsFound() throws IOException {
    List<String> rules = List.copyOf(run.tables.getFirst().getLast());
    log.add(new Bundle(0, LAST, LAST, rules.stream().map(IdealRun::match).toList(), List.of()));
    log.add(new Bundle(0, LAST, LAST, List.of(), rules));
    assertThat(broken()).containsExactly(Promise.PREFIX, Promise.NEVER_FLUSHED);
  }

  @Test
  void aChangeThatNeverArrivesIsFound() throws IOException {
    log.removeLast();
    assertThat(broken()).containsExactly(Promise.DELIVERED);
  }

  @Test
  void aSwitchLeftEmptyIsFound() throws IOException {
    log.add(new Boot(0, true));
    assertThat(broken()).containsExactly(Promise.DELIVERED);
  }

  @Test
  void aLostAcknowledgedChangeIsFound() throws IOException {
    run.groups.removeLast();
    run.logs.forEach(each -> each.removeIf(line -> line instanceof Bundle b && b.to() == LAST));
    assertThat(broken()).containsExactly(Promise.SAVED);
  }

  @Test
  void aBundleOfAnUncommittedGroupIsFound() throws IOException {
    run.groups.removeLast();
    run.exchanges.removeLast();
    assertThat(broken()).containsExactly(Promise.PREFIX);
  }

  @Test
  void aChangeCommittedTwiceIsFound() throws IOException {
    run.groups.add(Map.of("group", LAST + 1, "changes", run.groups.getLast().get("changes")));
    assertThat(broken()).containsExactly(Promise.ONCE);
  }

  @Test
  void aRefusedChangeThatTookEffectIsFound() throws IOException {
    answer(a -> new Attempt(0, a.sentUs(), a.answeredUs(), 503, "{}"));
    assertThat(broken()).containsExactly(Promise.ALL_OR_NOTHING);
  }

  @Test
  void aChangeWithNoAnswerMayTakeEffect() throws IOException {
    answer(a -> new Attempt(0, a.sentUs(), a.answeredUs(), Attempt.NO_ANSWER, "closed"));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aChangeCommittedInPartIsFound() throws IOException {
    Exchange sent = run.exchanges.removeLast();
    String more =
        sent.body().replace("}]", "},{\"op\":\"put\",\"kind\":\"tenant\",\"name\":\"u\"}]");
    run.exchanges.add(
        new Exchange(sent.path(), sent.key(), more, "t", sent.scheduledUs(), sent.attempts()));
    assertThat(broken()).containsExactly(Promise.ALL_OR_NOTHING);
  }

  @Test
  void aRetryWithAnotherAnswerIsFound() throws IOException {
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    attempts.addFirst(withAnswer(attempts.getFirst(), 2000, "10.1.0.", "10.9.0."));
    assertThat(broken()).containsExactly(Promise.ONCE);
  }

  @Test
  void aWrongAnswerIsFound() throws IOException {
    answer(a -> withAnswer(a, 1000, "10.1.0.", "10.9.0."));
    assertThat(broken()).containsExactly(Promise.RIGHT_ANSWERS);
  }

  @Test
  void installedIsTrueOnlyAfterTheLastSwitch() throws IOException {
    answer(a -> withAnswer(a, 4001, "\"installed\":false", "\"installed\":true"));
    assertThat(broken()).isEmpty();
    answer(a -> withAnswer(a, 3999, "", ""));
    assertThat(broken()).containsExactly(Promise.INSTALLED);
  }

  @Test
  void reachedIsTrueOnlyAfterTheLastSwitchThatItDoesNotName() throws IOException {
    String reached = "\"installed\":false,\"reached\":true,\"pending_switches\":[]";
    answer(a -> withAnswer(a, 4001, "\"installed\":false", reached));
    assertThat(broken()).isEmpty();
    answer(a -> withAnswer(a, 500, "", ""));
    assertThat(broken()).containsExactly(Promise.INSTALLED);
    answer(a -> withAnswer(a, 500, "switches\":[]", "switches\":[\"hv-0\",\"hv-1\",\"hv-2\"]"));
    Bundle last = (Bundle) log.removeLast();
    log.add(new Bundle(last.timeUs() + 60_000_000, last.from(), last.to(), last.del(), last.add()));
    assertThat(broken()).as("only the answer calls it away").containsExactly(Promise.BOUNDED_DELAY);
    away("hv-0", last.timeUs(), 50);
    assertThat(broken()).as("a switch that is away may take its time").isEmpty();
    away("hv-0", last.timeUs(), 49);
    assertThat(broken()).as("it was back for 11 s").containsExactly(Promise.BOUNDED_DELAY);
    away("hv-1", last.timeUs(), 60);
    assertThat(broken()).as("another was away").containsExactly(Promise.BOUNDED_DELAY);
  }

  @ParameterizedTest
  @CsvSource({"hv-0, 6, true", "hv-2, 6, true", "hv-1, 4, true", "hv-1, 6, false"})
  void anAbsenceExcusesOnlyTheWaitsThatNeedItsSwitches(String name, long second, boolean needed)
      throws IOException {
    Exchange sent = run.exchanges.removeLast();
    run.exchanges.add(
        new Exchange(
            sent.path() + "?wait=installed",
            sent.key(),
            sent.body(),
            "t",
            sent.scheduledUs(),
            sent.attempts()));
    answer(a -> withAnswer(a, 15_000_000, "\"installed\":false", "\"installed\":true"));
    away(name, second * 1_000_000, 15);
    assertThat(broken().contains(Promise.BOUNDED_DELAY)).isEqualTo(!needed);
  }

  private void away(String name, long fromUs, long seconds) {
    String option = name + "=" + fromUs / 1e6 + ":" + (fromUs / 1e6 + seconds + 0.001);
    run.options.absences = List.of(new Absence.Converter().convert(option));
  }

  @Test
  void anOverloadExcusesOnlyItsOwnRefusals() throws IOException {
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long earlierUs = attempts.getFirst().sentUs() - 11_000_000;
    attempts.addFirst(new Attempt(1, earlierUs, earlierUs + 1000, 429, "{}"));
    run.options.overloads.add(new Period(earlierUs - 1000, earlierUs));
    assertThat(broken()).containsExactly(Promise.BOUNDED_DELAY);
    run.options.overloads.add(new Period(earlierUs, earlierUs + 2000));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aReadMayBeOldOnlyIfSentBeforeTheAcknowledgement() throws IOException {
    readOldPortAt(4_000_999);
    assertThat(broken()).isEmpty();
    readOldPortAt(4_001_001);
    assertThat(broken()).containsExactly(Promise.RIGHT_ANSWERS);
  }

  @Test
  void aLateInstallIsFound() throws IOException {
    Bundle last = (Bundle) log.removeLast();
    log.add(new Bundle(last.timeUs() + 10_000_000, last.from(), last.to(), last.del(), last.add()));
    assertThat(broken()).containsExactly(Promise.BOUNDED_DELAY);
  }

  @Test
  void aClientsPauseAfterARefusalIsNoDelayUnlessANodeMayHaveHadTheChange() throws IOException {
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long earlierUs = attempts.getFirst().sentUs() - 11_000_000;
    attempts.addFirst(new Attempt(1, earlierUs, earlierUs + 1000, 429, "{}"));
    run.options.overloaded = true;
    assertThat(broken()).isEmpty();
    attempts.addFirst(new Attempt(2, earlierUs - 2000, earlierUs - 1000, 504, "{}"));
    assertThat(broken()).contains(Promise.BOUNDED_DELAY);
  }

  @ParameterizedTest
  @CsvSource({
    "429, false, true, true",
    "429, true, false, false",
    "503, true, false, true",
    "503, false, true, false"
  })
  void aRefusalExcusesADelayOnlyIfTheRunHadItsCause(
      int status, boolean overloaded, boolean majorityLost, boolean late) throws IOException {
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long earlierUs = attempts.getFirst().sentUs() - 11_000_000;
    attempts.addFirst(new Attempt(1, earlierUs, earlierUs + 1000, status, "{}"));
    run.options.overloaded = overloaded;
    run.options.majorityLost = majorityLost;
    assertThat(broken().contains(Promise.BOUNDED_DELAY)).isEqualTo(late);
  }

  @ParameterizedTest
  @CsvSource({"1, 55, false", "1, 45, true", "11, 55, true"})
  void theBoundRunsUntilAnOutageAndAgainFromItsEnd(long fromSecond, long toSecond, boolean late)
      throws IOException {
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long sentUs = attempts.getFirst().sentUs() - 60_000_000;
    attempts.addFirst(new Attempt(1, sentUs, sentUs + 1000, 503, "{}"));
    run.options.outages.add(new Period(sentUs + 30_000_000, sentUs + toSecond * 1_000_000));
    run.options.outages.add(new Period(sentUs + fromSecond * 1_000_000, sentUs + 21_000_000));
    assertThat(broken().contains(Promise.BOUNDED_DELAY)).isEqualTo(late);
  }

  @Test
  void a503ExcusesNothingWhileOtherChangesAreSaved() throws IOException {
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long savedUs = attempts.getFirst().sentUs();
    attempts.addFirst(new Attempt(1, savedUs - 11_000_000, savedUs - 500_000, 503, "{}"));
    run.options.majorityLost = true;
    assertThat(broken()).contains(Promise.BOUNDED_DELAY);
  }

  @Test
  void aChangeThatIsTurnedAwayForGoodIsLate() throws IOException {
    List<Attempt> refusals =
        List.of(
            new Attempt(0, 0, 1000, 429, "{}"), new Attempt(1, 10_000_000, 10_001_000, 429, "{}"));
    String key = new ChangeId("test", 99, ChangeKind.SURGE, true).key();
    run.exchanges.add(new Exchange("/v1/changes", key, "{\"ops\":[]}", "t", 0, refusals));
    assertThat(broken()).containsExactly(Promise.BOUNDED_DELAY);
    run.options.overloaded = true;
    assertThat(broken()).isEmpty();
  }

  @Test
  void aSlowAnswerAfterARefusalIsLate() throws IOException {
    run.options.overloaded = true;
    answer(saved -> withAnswer(saved, 10_001_000, "", ""));
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long earlierUs = attempts.getFirst().sentUs() - 2000;
    attempts.addFirst(new Attempt(1, earlierUs, earlierUs + 1000, 429, "{}"));
    assertThat(broken()).containsExactly(Promise.BOUNDED_DELAY);
  }

  @Test
  void twoNewHistoriesInARowAreFollowed() throws IOException {
    recoverTwice(true);
    assertThat(broken()).isEmpty();
  }

  @Test
  void aRecordThatLacksWhatCameBeforeANewHistoryGetsNoVerdict() {
    recoverTwice(false);
    assertThatIllegalArgumentException()
        .isThrownBy(this::broken)
        .withMessageStartingWith("cannot judge");
  }

  @Test
  void groupsThatANewHistoryLacksAreFound() throws IOException {
    run.recover(1_000_000, false);
    run.groups.add(Map.of("group", 1_000_000_000, "after", LAST, "restored", false));
    assertThat(broken()).containsExactly(Promise.SAVED);
  }

  private void recoverTwice(boolean firstRecorded) {
    run.recover(1_000_000, firstRecorded);
    run.recover(2_000_000, true);
    run.change(
        ChangeKind.POPULATE,
        """
        {'op':'put','kind':'tenant','name':'u'},
        {'op':'put','kind':'network','tenant':'u','name':'n'},
        {'op':'put','kind':'subnet','tenant':'u','name':'s','network':'n','cidr':'10.0.0.0/24'},
        {'op':'put','kind':'port','tenant':'u','name':'p','subnet':'s'}""");
  }

  @Test
  void aDamagedLogLineIsFound() throws IOException {
    log.add(Map.of("from", 1));
    assertThat(broken()).containsExactly(Promise.EVIDENCE);
  }

  @Test
  void reportsOfSeveralMachinesAddUpToTheWhole() throws IOException {
    bundleTo(LAST).add().removeFirst();
    answer(a -> withAnswer(a, 5000, "\"installed\":false", "\"installed\":true"));
    Exchange last = run.exchanges.removeLast();
    run.exchanges.add(
        new Exchange(
            last.path() + "?wait=installed",
            last.key(),
            last.body(),
            last.tenant(),
            last.scheduledUs(),
            last.attempts()));
    List<CheckReport> parts =
        List.of(
            run.check(dir.resolve("a"), Set.of(0), false),
            run.check(dir.resolve("b"), Set.of(1, 2), false),
            run.check(dir.resolve("generator"), Set.of(), true));
    CheckReport merged =
        CheckReport.merge(
            parts.stream()
                .map(
                    part ->
                        Json.MAPPER.readValue(
                            Json.MAPPER.writeValueAsString(part), CheckReport.class))
                .toList());
    CheckReport whole = check();
    assertThat(merged.passed()).isFalse();
    assertThat(merged.violations()).isEqualTo(whole.violations());
    assertThat(merged.switches()).isEqualTo(whole.switches());
    assertThat(merged.clients()).isEqualTo(whole.clients());
    assertThat(merged.meanFanOut()).isEqualTo(whole.meanFanOut());
    assertThat(merged.install().count()).isEqualTo(1);
    assertThat(merged.install().worstMs()).isCloseTo(5, within(0.01));
  }

  @Test
  void withoutLogsALateAnswerThatDidNotWaitIsNoInstallTime() throws IOException {
    answer(a -> withAnswer(a, 5000, "\"installed\":false", "\"installed\":true"));
    assertThat(run.check(dir, Set.of(), true).install().count()).isZero();
  }

  @Test
  void withoutLogsAWaitThatRanOutIsLateAndTimed() throws IOException {
    waitRunsOutAfter(9_900_000);
    CheckReport report = run.check(dir, Set.of(), true);
    assertThat(report.violations()).containsOnlyKeys(Promise.BOUNDED_DELAY);
    assertThat(report.install().worstMs()).isCloseTo(9900, within(10.0));

    run.options.maxDelay = Duration.ofMinutes(2);
    assertThat(run.check(dir, Set.of(), true).passed()).isTrue();
  }

  @Test
  void aWaitThatRanOutIsLateThoughACopyWasRefusedMeanwhile() throws IOException {
    run.options.overloaded = true;
    waitRunsOutAfter(10_001_000);
    List<Attempt> attempts = run.exchanges.getLast().attempts();
    long laterUs = attempts.getFirst().sentUs() + 1_000_000;
    attempts.addFirst(new Attempt(1, laterUs, laterUs + 1000, 429, "{}"));
    assertThat(broken()).containsExactly(Promise.BOUNDED_DELAY);
  }

  private void waitRunsOutAfter(long afterUs) {
    answer(a -> withAnswer(a, afterUs, "", ""));
    Exchange last = run.exchanges.removeLast();
    String path = last.path() + "?wait=installed";
    run.exchanges.add(
        new Exchange(
            path, last.key(), last.body(), last.tenant(), last.scheduledUs(), last.attempts()));
  }

  private CheckReport check() throws IOException {
    return run.check(dir, Set.of(0, 1, 2), true);
  }

  Set<Promise> broken() throws IOException {
    requireTheSameByForecast(Files.createTempDirectory(dir, "spread"));
    return check().violations().keySet();
  }

  private void requireTheSameByForecast(Path record) throws IOException {
    CheckReport whole = run.check(record, Set.of(0, 1, 2), false);
    Path joined = Files.createDirectory(record.resolve("joined"));
    var reports = new ArrayList<CheckReport>();
    var logs = new HashMap<String, Path>();
    for (int part = 0; part < 3; part++) {
      Path own = record.resolve("part-" + part);
      reports.add(Forecast.write(record, part, 3, own, _ -> {}));
      try (var files = Files.newDirectoryStream(own)) {
        for (Path file : files) {
          Files.write(joined.resolve(file.getFileName()), Files.readAllBytes(file), CREATE, APPEND);
        }
      }
      logs.put("hv-" + part, record.resolve("hv-" + part + ".jsonl"));
    }
    reports.add(Check.run(record, Map.of(), run.options, _ -> {}));
    reports.add(Forecast.judge(joined, logs, run.options));
    CheckReport spread = CheckReport.merge(reports);
    assertThat(spread.violations().keySet()).isEqualTo(whole.violations().keySet());
    assertThat(spread.switches()).isEqualTo(whole.switches());
  }

  private Bundle bundleTo(int group) {
    return (Bundle) log.get(group);
  }

  private long rewrittenBy(int group) {
    return run.logs.stream()
        .flatMap(List::stream)
        .mapToLong(
            line ->
                line instanceof Bundle b && b.to() == group
                    ? Math.max(b.add().size(), b.del().size())
                    : 0)
        .sum();
  }

  private void answer(UnaryOperator<Attempt> damage) {
    run.exchanges.getLast().attempts().replaceAll(damage);
  }

  private static Attempt withAnswer(
      Attempt attempt, long afterUs, String text, String replacement) {
    return new Attempt(
        0,
        attempt.sentUs(),
        attempt.sentUs() + afterUs,
        200,
        attempt.answer().replace(text, replacement));
  }

  private void readOldPortAt(long timeUs) {
    var attempt = new Attempt(1, timeUs, timeUs + 500, 200, portBeforeMigration);
    run.exchanges.add(
        new Exchange("/v1/tenants/t/ports/b", null, null, "t", timeUs, List.of(attempt)));
  }
}
