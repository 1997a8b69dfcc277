package dev.tern.input.event;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.Driver;
import dev.tern.config.command.Command;
import dev.tern.config.schema.Access;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.ApiException;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventIndexTest {
  private final Driver driver = Driver.withTenants();
  private long nanos;
  private final GroupHistory history = new GroupHistory(40_000, () -> nanos);
  private final EventIndex index = new EventIndex(history, driver.machine::upPorts);
  private final DecodedChanges decoded = new DecodedChanges();
  private final FollowerFilter second =
      new FollowerFilter(Access.OPERATOR, driver.key("switch hv-2"));
  private final FollowerFilter bolt =
      new FollowerFilter(
          new Access(driver.key("tenant bolt"), "bolt", Access.Role.TENANT, ""), Resource.NO_KEY);
  private int read;

  @BeforeEach
  void startHistory() {
    history.restart(driver.machine.position().group());
  }

  @Test
  void aFollowerReadsOnlyTheChangesThatConcernIt() {
    long start = history.newest() + 1;
    for (int i = 0; i < 100; i++) {
      save("put port acme/p%d {subnet: 'web', switch: 'hv-%d'}".formatted(i, i == 50 ? 2 : 1));
    }
    assertThat(look(second, start, group -> index.nextGroup(second, group)))
        .containsExactly(start + 50, history.newest() + 1);
    assertThat(read).isEqualTo(1);
  }

  @Test
  void itFindsWhatReadingEverythingFindsWhileTheHistoryMovesOn() {
    var random = new Random(1);
    for (int step = 0; step < 1500; step++) {
      nanos += TimeUnit.MILLISECONDS.toNanos(random.nextInt(2000));
      String port = (random.nextInt(8) == 0 ? "port bolt/p" : "port acme/p") + random.nextInt(5);
      save("put %s {subnet: 'web', switch: 'hv-%d'}".formatted(port, random.nextInt(8) / 7 + 1));
      Port.Binding at = ((Port) driver.saved(port)).binding();
      driver.apply(
          new Command.ReportUp(Map.of(at.switchKey(), IntSet.of(at.seat())), Long.MAX_VALUE));
      if (step == 700) {
        driver.reload();
        startHistory();
      }
      if (step / 300 != 3) {
        compare(random.nextBoolean() ? second : bolt, random);
      }
    }
    long gone = history.oldest() - 1;
    assertThatThrownBy(() -> look(second, gone, group -> index.nextGroup(second, group)))
        .isInstanceOfSatisfying(
            ApiException.class, it -> assertThat(it.response().status()).isEqualTo(410));
  }

  private void compare(FollowerFilter interest, Random random) {
    long from = random.nextLong(history.oldest(), history.newest() + 3);
    assertThat(look(interest, from, group -> index.nextGroup(interest, group)))
        .isEqualTo(look(interest, from, group -> group));
    var ports = driver.machine.upPorts();
    long first = random.nextLong(ports.oldest(), ports.next() + 1);
    assertThat(new PortFeed(List.of(), first).look(ports, index, interest, 5).events())
        .isEqualTo(ports.since(first).stream().filter(interest::wants).limit(5).toList());
  }

  @Test
  void aLargeChangeIsDecodedOnceAndEachSwitchGetsItsOwnPorts() {
    save(
        IntStream.range(0, 200)
            .mapToObj(
                i ->
                    "put port acme/p%d {subnet: 'web', switch: 'hv-%d'}"
                        .formatted(i, i % 90 == 7 ? 2 : 1))
            .toArray(String[]::new));
    SavedChange change = history.find(history.newest()).changes().getFirst();
    assertThat(decoded.of(change)).isSameAs(decoded.of(change));
    assertThat(second.steps(change, decoded.of(change).steps()))
        .extracting(step -> step.target().name())
        .containsExactly("p7", "p97", "p187");
  }

  private void save(String... ops) {
    driver.accept(ops);
    history.add(driver.lastGroup);
  }

  /** The groups of the events, and then that of the cursor. */
  private List<Long> look(FollowerFilter interest, long from, LongUnaryOperator nextGroup) {
    var source =
        new EventFeed.Source(
            history,
            nextGroup,
            change -> ++read > 0 && interest.wants(change, decoded),
            0,
            _ -> completedFuture(true),
            history::newest,
            new HeldChanges(history, _ -> completedFuture(true), () -> 0, Runnable::run),
            driver.machine.levels()::at,
            Runnable::run);
    EventFeed.Page page =
        new EventFeed(source)
            .look(new EventCursor(1, new ChangePlace(from, 0), List.of()), 1000, nanos)
            .join();
    return Stream.concat(
            page.events().stream().map(EventFeed.Event::group),
            Stream.of(page.cursor().next().group()))
        .toList();
  }
}
