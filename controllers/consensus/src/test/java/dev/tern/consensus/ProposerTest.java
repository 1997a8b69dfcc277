package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proposal is sent again, or called refused, only when it surely is not in the log. */
class ProposerTest {
  private static final long PROCESS = 7;

  private final List<String> sent = new ArrayList<>();
  private final List<Outcome<String>> outcomes = new ArrayList<>();
  private boolean linked = true;
  private long nowNanos;
  private Consumer<Runnable> timers = Runnable::run;
  private final Proposer<String> proposer =
      new Proposer<>(new AtOnce(), () -> nowNanos, PROCESS, 10, this::send);

  private final class AtOnce implements Loop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public Handle schedule(long delayNanos, Runnable task) {
      timers.accept(task);
      return () -> {};
    }

    @Override
    public void connect(Endpoint remote, Framing framing, LinkHandler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> handlers) {
      throw new UnsupportedOperationException();
    }
  }

  private boolean send(Leader leader, List<ProposedCommand> commands, boolean urgent) {
    if (linked) {
      commands.forEach(command -> sent.add(command.number() + " in term " + leader.term()));
    }
    return linked;
  }

  @BeforeEach
  void proposeInTermOne() {
    proposer.follow(new Leader("a", 1));
    proposer.reached(1);
    proposer.propose(new byte[1], false, outcomes::add);
  }

  @Test
  void aProposalThatComesJustAfterTheMemberHasStoppedIsRefused() {
    proposer.follow(null);
    proposer.stop("it is stopping");
    proposer.propose(new byte[1], false, outcomes::add);
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Unknown.class, Outcome.Refused.class);
  }

  @Test
  void aLongCommandThatWasGivenUpStragglesUntilItIsAppliedOrMayBeLost() {
    var bytes = new byte[ReplicatedLog.LONG_COMMAND_BYTES];
    for (Runnable end :
        List.<Runnable>of(
            () -> proposer.applied(new ProposedCommand(PROCESS, 2, bytes), "saved"),
            () -> proposer.follow(new Leader("a", 1)),
            proposer::skippedEntries,
            () -> proposer.expire(nowNanos + 61_000_000_000L))) {
      proposer.propose(bytes, false, outcomes::add);
      assertThat(proposer.stragglersArrived()).isDone();
      nowNanos += Settings.DEADLINE_NANOS + 1;
      proposer.expire(nowNanos);
      var arrived = proposer.stragglersArrived();
      proposer.applied(new ProposedCommand(PROCESS, 1, new byte[1]), "saved");
      assertThat(arrived).isNotDone();
      end.run();
      assertThat(arrived).isDone();
    }
  }

  @Test
  void aLongQueueRefusesMoreOnceItsOldestHasWaitedTwoSeconds() {
    var slow = new Proposer<String>(new AtOnce(), () -> nowNanos, PROCESS, 4096, this::send);
    for (int i = 0; i < 300; i++) {
      slow.propose(new byte[1], false, outcomes::add);
    }
    assertThat(outcomes).isEmpty();
    nowNanos = 2_100_000_000;
    slow.propose(new byte[1], false, outcomes::add);
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Refused.class);
  }

  @Test
  void onlyABusyMemberGathersItsCommandsBeforeItSendsThem() {
    List<Runnable> due = new ArrayList<>();
    timers = due::add;
    var busy = new Proposer<String>(new AtOnce(), () -> nowNanos, PROCESS, 4096, this::send);
    busy.follow(new Leader("a", 1));
    busy.reached(1);
    sent.clear();
    for (int i = 0; i < 100; i++) {
      busy.propose(new byte[1], false, outcomes::add);
    }
    assertThat(sent).hasSize(64);
    assertThat(due).hasSize(1);

    due.getFirst().run();
    assertThat(sent).hasSize(100);
  }

  @Test
  void aBurstIsSentAWindowAtATimeAndWhatWaitsTooLongIsRefusedUnsent() {
    var slow = new Proposer<String>(new AtOnce(), () -> nowNanos, PROCESS, 4096, this::send);
    slow.follow(new Leader("a", 1));
    slow.reached(1);
    sent.clear();
    for (int i = 0; i < 4096; i++) {
      slow.propose(new byte[1], false, outcomes::add);
    }
    assertThat(outcomes).isEmpty();
    assertThat(sent).hasSize(1024);
    slow.applied(new ProposedCommand(PROCESS, 1, new byte[1]), "saved");
    assertThat(sent).hasSize(1025);

    // An election restarts the wait.
    nowNanos = 1_500_000_000;
    slow.follow(new Leader("b", 2));
    nowNanos = 3_000_000_000L;
    slow.expire(nowNanos);
    assertThat(outcomes).hasSize(1);
    nowNanos = 3_600_000_000L;
    slow.expire(nowNanos);
    assertThat(outcomes).filteredOn(Outcome.Refused.class::isInstance).hasSize(4096 - 1025);
    assertThat(sent).hasSize(1025);
  }

  @Test
  void aMemberThatAppliesLateStillSendsHalfASecondAhead() {
    var late = new Proposer<String>(new AtOnce(), () -> nowNanos, PROCESS, 4096, this::send);
    late.follow(new Leader("a", 1));
    late.reached(1);
    for (int number = 1; number <= 1000; number++) {
      late.propose(new byte[1], false, outcomes::add);
      late.applied(new ProposedCommand(PROCESS, number, new byte[1]), "saved");
    }
    late.trails(750_000_000);
    nowNanos = 500_000_000;
    late.expire(nowNanos);
    sent.clear();
    for (int i = 0; i < 4000; i++) {
      late.propose(new byte[1], false, outcomes::add);
    }
    assertThat(sent).hasSize(2500);
  }

  @Test
  void aNewLeaderGetsItOnlyOnceTheOldTermIsKnownToLackIt() {
    proposer.follow(new Leader("b", 2));
    assertThat(sent).containsExactly("1 in term 1");
    proposer.reached(2);
    assertThat(sent).containsExactly("1 in term 1", "1 in term 2");
  }

  @Test
  void oneThatTheOldTermHadIsNotSentAgain() {
    proposer.follow(new Leader("b", 2));
    proposer.applied(new ProposedCommand(PROCESS + 1, 1, new byte[1]), "another member's");
    proposer.applied(new ProposedCommand(PROCESS, 1, new byte[1]), "saved");
    proposer.reached(2);
    assertThat(sent).containsExactly("1 in term 1");
    assertThat(outcomes).containsExactly(new Outcome.Applied<>("saved"));
  }

  /** A machine that is rolled back with its memory counts again from where the image was taken. */
  @Test
  void anotherCommandUnderItsNumberIsNotTakenForIt() {
    proposer.applied(new ProposedCommand(PROCESS, 1, new byte[2]), "forgotten");
    proposer.applied(new ProposedCommand(PROCESS, 5, new byte[2]), "forgotten");
    assertThat(outcomes).isEmpty();
    proposer.propose(new byte[1], false, outcomes::add);
    assertThat(sent).containsExactly("1 in term 1", "6 in term 1");
  }

  @Test
  void aNewLinkGetsAllThatIsPendingInOrder() {
    linked = false;
    proposer.propose(new byte[1], false, outcomes::add);
    linked = true;
    proposer.follow(new Leader("a", 1));
    assertThat(sent).containsExactly("1 in term 1", "1 in term 1", "2 in term 1");
  }

  @Test
  void atTheDeadlineWhatWasSentIsUnknownAndTheRestRefused() {
    proposer.follow(null);
    proposer.propose(new byte[1], false, outcomes::add);
    proposer.expire(Settings.DEADLINE_NANOS);
    assertThat(outcomes).isEmpty();
    proposer.expire(Settings.DEADLINE_NANOS + 1);
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Unknown.class, Outcome.Refused.class);
  }

  @Test
  void aMemberThatWakesAfterTheDeadlineDoesNotSendItAgain() {
    var paused = new Proposer<String>(new AtOnce(), () -> nowNanos, PROCESS, 10, this::send);
    paused.reached(1);
    paused.propose(new byte[1], false, outcomes::add);
    sent.clear();
    nowNanos = Settings.DEADLINE_NANOS + 1;
    paused.follow(new Leader("a", 1));
    assertThat(sent).isEmpty();
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Refused.class);
  }

  @Test
  void aSnapshotMayHideItSoItIsNeverSentAgain() {
    proposer.follow(new Leader("b", 2));
    proposer.skippedEntries();
    proposer.reached(2);
    assertThat(sent).containsExactly("1 in term 1");
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Unknown.class);
  }
}
