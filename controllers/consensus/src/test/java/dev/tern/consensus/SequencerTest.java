package dev.tern.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import dev.tern.node.Loop;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SequencerTest {
  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.host("a").newLoop("raft");
  private final Tuning tuning = new Tuning(Map.of());
  private final List<Batch> log = new ArrayList<>();
  private final List<Long> announced = new ArrayList<>();
  private long commitNanos;
  private RaftError answer = RaftError.SUCCESS;
  private final Sequencer sequencer =
      new Sequencer(
          loop,
          this::apply,
          announced::add,
          Settings.of(tuning),
          new GroupPace(tuning, () -> 2, 0),
          1);

  private void apply(Task task) {
    if (answer == RaftError.SUCCESS) {
      log.add(Batch.decode(task.getData()));
      long index = log.size();
      loop.schedule(commitNanos, () -> sequencer.committed(index));
    } else {
      task.getDone().run(new Status(answer, "refused"));
    }
  }

  private void run(RaftError given, Runnable task) {
    answer = given;
    loop.execute(task);
    world.run(ofSeconds(1));
  }

  private void accept(long number) {
    sequencer.accept(List.of(new ProposedCommand(7, number, new byte[1])), false);
  }

  private List<Integer> sizes() {
    return log.stream().map(batch -> batch.commands().size()).toList();
  }

  /** Runs for a number of quarter milliseconds, with a command in each. */
  private void stream(long firstNumber, int count) {
    for (int i = 0; i < count; i++) {
      long number = firstNumber + i;
      loop.execute(() -> accept(number));
      world.run(ofNanos(250_000));
    }
  }

  @Test
  void underLoadCommandsGatherUntilAnUrgentOneComes() {
    stream(1, 2000);
    log.clear();
    stream(3000, 80);
    assertThat(sizes()).hasSizeBetween(26, 40);

    log.clear();
    for (long number = 4000; number < 4004; number++) {
      var urgent = List.of(new ProposedCommand(7, number, new byte[1]));
      loop.execute(() -> sequencer.accept(urgent, true));
      world.run(ofNanos(200_000));
    }
    assertThat(sizes()).hasSize(4);
  }

  @Test
  void whileCommitsTakeLongAFewMoreEntriesFollowAtIntervals() {
    commitNanos = 15_000_000;
    stream(1, 400);
    assertThat(log).hasSize(14);
    stream(1000, 2000);
    log.clear();
    stream(3000, 400);
    assertThat(sizes()).hasSizeBetween(24, 28).allMatch(commands -> commands <= 17);
    world.run(ofSeconds(1));
    log.clear();
    commitNanos = 1_000_000_000;
    stream(4000, 400);
    assertThat(log).hasSize(5);
  }

  @Test
  void underLoadFewCommitsAreAnnouncedButAlwaysTheLast() {
    run(RaftError.SUCCESS, () -> accept(1));
    assertThat(announced).containsExactly(1L);
    stream(2, 2000);
    announced.clear();
    stream(3000, 400);
    assertThat(announced).hasSizeBetween(1, 3);
    world.run(ofMillis(5));
    assertThat(announced.getLast()).isEqualTo(log.size());
  }

  @Test
  void anUrgentCommandWaitsForNoCommitAndItsOwnIsAnnouncedAtOnce() {
    commitNanos = 7_000_000;
    stream(1, 4000);
    announced.clear();
    for (long number = 5000; number < 5003; number++) {
      int before = log.size();
      var urgent = List.of(new ProposedCommand(7, number, new byte[1]));
      loop.execute(() -> sequencer.accept(urgent, true));
      world.run(ofMillis(1));
      assertThat(log).hasSize(before + 1);
    }
    long last = log.size();
    stream(6000, 29);
    assertThat(announced).contains(last);
  }

  @Test
  void whatFindsJRaftBusyIsAppendedLaterOnceAndInOrder() {
    run(RaftError.EBUSY, sequencer::appendEmpty);
    run(RaftError.EBUSY, () -> accept(1));
    assertThat(sequencer.blocked()).isTrue();
    run(RaftError.SUCCESS, () -> {});
    run(RaftError.EBUSY, () -> accept(2));
    run(RaftError.SUCCESS, () -> accept(3));
    assertThat(sequencer.blocked()).isFalse();
    assertThat(log)
        .map(batch -> batch.commands().stream().map(ProposedCommand::number).toList())
        .containsExactly(List.of(), List.of(1L), List.of(2L), List.of(3L));
  }

  @Test
  void anEntryThatMayBeInTheLogIsNotAppendedAgain() {
    run(RaftError.EPERM, () -> accept(1));
    run(RaftError.SUCCESS, () -> {});
    assertThat(log).isEmpty();
  }

  @Test
  void nothingIsAppendedAfterTheTerm() {
    run(
        RaftError.EBUSY,
        () -> {
          accept(1);
          sequencer.stop();
        });
    run(RaftError.SUCCESS, () -> {});
    assertThat(log).isEmpty();
  }
}
