package dev.tern.confirm;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Endpoint;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An input controller's knowledge of what the switches have confirmed. Its methods may be called
 * from any thread; all state lives on its loop, and answers come there.
 *
 * <p>A change counts as installed once every switch that carries one of its tenants, before or
 * after it, has confirmed all that tenant's updates through the change's group.
 */
public final class Installs {
  /** Past this many open waits, a wait is answered at once with what is known. */
  private static final int MAX_WAITS = 100_000;

  private static final int MAX_RULE_QUESTIONS = 256;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** A wait older than this is held up by a lagging switch, and is checked only now and then. */
  private static final long YOUNG_NANOS = MILLISECONDS.toNanos(200);

  /** Old waits take turns, so that many of them answer a little late and stall nobody else. */
  private static final int OLD_WAITS_PER_TICK = 1000;

  private static final long RULES_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RULES_RETRY_NANOS = SECONDS.toNanos(1);
  private static final long STALE_RULES_RETRY_NANOS = MILLISECONDS.toNanos(100);

  private record Wait(
      AwaitedChange change,
      Tiers.Probe probe,
      long since,
      long timeoutNanos,
      BooleanSupplier abandoned,
      Consumer<Pending> answer) {}

  private final Loop loop;
  private final Supplier<AppliedLog> log;
  private final Tiers tiers = new Tiers();
  private final SeatReports seats;
  private final AdoptionQuestions adoptions;
  private final List<Wait> young = new ArrayList<>();
  private final Queue<Wait> old = new ArrayDeque<>();
  private final List<RulesQuestion> questions = new ArrayList<>();
  private boolean sweepDue;

  private long installedOnLive;
  private volatile long installedThrough;
  private volatile boolean anySpoiled;
  private volatile List<Endpoint> voters = List.of();

  /**
   * Starts listening for chassis controllers.
   *
   * @param log read often, on the loop
   */
  public Installs(
      Loop loop, Endpoint local, Supplier<AppliedLog> log, CommitPoint.Source commitPoints) {
    this.loop = loop;
    this.log = log;
    this.seats = new SeatReports(loop);
    this.adoptions = new AdoptionQuestions(loop::nanoTime);
    loop.execute(
        () -> {
          Links.serve(
              loop,
              local,
              () ->
                  new ChassisLink(
                      loop, tiers, seats, adoptions, commitPoints, () -> voters, this::heard));
          loop.every(TICK_NANOS, this::tick);
        });
  }

  /** Has chassis controllers report to these input controllers, whatever their own files list. */
  public void announce(List<Endpoint> inputs) {
    voters = inputs;
  }

  /** From now on, keeps the log's record of the ports that are up. */
  public void recordSeatsIn(UpLog upLog) {
    loop.execute(() -> loop.every(TICK_NANOS, seats.recordIn(upLog)));
  }

  /**
   * Every switch has confirmed every group through this one. It trails a tick, and is 0 while some
   * table is known to be wrong.
   */
  public long installedThrough() {
    return anySpoiled ? 0 : installedThrough;
  }

  /**
   * Answers once: when the change is installed, or when the time runs out. 0 asks how it stands.
   */
  public void await(AwaitedChange change, long timeoutNanos, Consumer<Pending> answer) {
    await(change, timeoutNanos, () -> false, answer);
  }

  /** The same, and the time also runs out once the wait is abandoned. */
  public void await(
      AwaitedChange change,
      long timeoutNanos,
      BooleanSupplier abandoned,
      Consumer<Pending> answer) {
    long since = loop.nanoTime();
    loop.execute(
        () -> {
          tiers.follow(log.get());
          var wait =
              new Wait(change, tiers.new Probe(change), since, timeoutNanos, abandoned, answer);
          if (settle(wait, since)) {
            return;
          }
          if (young.size() + old.size() < MAX_WAITS) {
            young.add(wait);
          } else {
            answer.accept(tiers.pending(change));
          }
        });
  }

  /** Says whether the change is installed just now, which is cheaper than who holds it up. */
  public void ask(AwaitedChange change, Consumer<Boolean> answer) {
    loop.execute(
        () -> {
          tiers.follow(log.get());
          answer.accept(stillInstalled(change) || tiers.nonePending(change));
        });
  }

  /** Spares old changes the wait for a switch of which a restarted replica knows nothing. */
  public void departed(Departures departures) {
    loop.execute(() -> tiers.follow(departures));
  }

  /** How far the switches have moved on, however long a few of them stay away. */
  public void settled(Consumer<Settled> answer) {
    loop.execute(() -> answer.accept(tiers.settled()));
  }

  public void status(Consumer<InstallStatus> answer) {
    loop.execute(
        () -> {
          raiseFrontier();
          answer.accept(
              new InstallStatus(
                  installedOnLive, tiers.reporters(), tiers.lagging(), tiers.covered()));
        });
  }

  /**
   * Asks a chassis controller what a switch should hold, at the group or a later one. The answer is
   * empty if no replica of its shard has such a table within 5 s.
   */
  public void rules(int switchKey, long group, Consumer<Optional<SwitchRules>> answer) {
    loop.execute(
        () -> {
          if (questions.size() >= MAX_RULE_QUESTIONS) {
            answer.accept(Optional.empty());
          } else {
            questions.add(new RulesQuestion(switchKey, group, answer));
            questions.removeIf(RulesQuestion::pursue);
          }
        });
  }

  /** Asks what adoptions would do. The answer is by switch, and lacks those that are away. */
  public void preview(List<Adoption> asked, Consumer<Map<Integer, Adoption.Effect>> answer) {
    loop.execute(() -> adoptions.ask(asked, answer));
  }

  /** Reports that arrive together share one sweep. */
  private void heard() {
    tiers.follow(log.get());
    if (!sweepDue && !young.isEmpty()) {
      sweepDue = true;
      loop.execute(
          () -> {
            sweepDue = false;
            long now = loop.nanoTime();
            young.removeIf(wait -> settle(wait, now));
          });
    }
  }

  private void tick() {
    tiers.tick();
    raiseFrontier();
    long now = loop.nanoTime();
    for (int open = Math.min(old.size(), OLD_WAITS_PER_TICK); open > 0 && !old.isEmpty(); ) {
      Wait wait = old.remove();
      if (!settle(wait, now)) {
        old.add(wait);
        open--;
      }
    }
    young.removeIf(wait -> settle(wait, now) || (now - wait.since > YOUNG_NANOS && old.add(wait)));
    questions.removeIf(RulesQuestion::pursue);
    adoptions.tick();
  }

  private void raiseFrontier() {
    tiers.follow(log.get());
    anySpoiled = tiers.anySpoiled();
    installedThrough = Math.max(installedThrough, tiers.installedThrough());
    installedOnLive = Math.max(installedOnLive, tiers.installedOnLive());
  }

  /** Whether every switch confirmed the change long ago, and none is known to have lost it. */
  private boolean stillInstalled(AwaitedChange change) {
    return change.group() <= installedThrough && tiers.spoiling(change).isEmpty();
  }

  /** Answers the wait and returns true, if it is over. */
  private boolean settle(Wait wait, long now) {
    if (stillInstalled(wait.change) || wait.probe.installed()) {
      wait.answer.accept(Pending.NONE);
      return true;
    }
    if (now - wait.since >= wait.timeoutNanos || wait.abandoned.getAsBoolean()) {
      wait.answer.accept(tiers.pending(wait.change));
      return true;
    }
    return false;
  }

  private final class RulesQuestion {
    private final int switchKey;
    private final long group;
    private final Consumer<Optional<SwitchRules>> answer;
    private final long since = loop.nanoTime();
    private long askAt = since;
    private boolean answered;

    RulesQuestion(int switchKey, long group, Consumer<Optional<SwitchRules>> answer) {
      this.switchKey = switchKey;
      this.group = group;
      this.answer = answer;
    }

    /** Asks a replica if none was asked lately. Returns true once the question is answered. */
    boolean pursue() {
      long now = loop.nanoTime();
      if (now - since >= RULES_TIMEOUT_NANOS) {
        finish(Optional.empty());
      }
      if (!answered && now - askAt >= 0) {
        ChassisLink link = tiers.toAsk(switchKey, group);
        if (link != null) {
          askAt = now + RULES_RETRY_NANOS;
          link.askRules(switchKey, this::heard);
        }
      }
      return answered;
    }

    /** A switch that waits for a large change stands before its replica's head. */
    private void heard(Optional<SwitchRules> rules) {
      if (rules.isPresent() && rules.get().group() >= group) {
        finish(rules);
      } else {
        askAt = loop.nanoTime() + STALE_RULES_RETRY_NANOS;
      }
    }

    private void finish(Optional<SwitchRules> rules) {
      if (!answered) {
        answered = true;
        answer.accept(rules);
      }
    }
  }
}
