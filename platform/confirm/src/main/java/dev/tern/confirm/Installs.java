package dev.tern.confirm;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.MarkedTenants;
import dev.tern.confirm.log.Stay;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.log.UpLog;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.HistoryStamp;
import dev.tern.confirm.report.SeatReport;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.seats.HeardSwitches;
import dev.tern.confirm.seats.SeatReports;
import dev.tern.confirm.tier.AbsenceJudge;
import dev.tern.confirm.tier.AdoptionQuestions;
import dev.tern.confirm.tier.AwaitedGroups;
import dev.tern.confirm.tier.ChassisLink;
import dev.tern.confirm.tier.Divergence;
import dev.tern.confirm.tier.Divergences;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.MixedReleases;
import dev.tern.confirm.tier.Overview;
import dev.tern.confirm.tier.Pending;
import dev.tern.confirm.tier.Recollection;
import dev.tern.confirm.tier.Release;
import dev.tern.confirm.tier.Settled;
import dev.tern.confirm.tier.Tiers;
import dev.tern.confirm.tier.Waits;
import dev.tern.node.Endpoint;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An input controller's knowledge of what the switches have confirmed. Its methods may be called
 * from any thread; all state lives on its loop, and answers come there.
 *
 * <p>A change counts as installed once every switch that carries one of its tenants, before or
 * after it, has confirmed all that tenant's updates through the change's group.
 */
public final class Installs {

  public static final long NO_HISTORY = -1;

  private static final int ABSENT_TICKS = 300;
  private static final int DEPARTURES_TICKS = 400;

  /** What takes a look at every lagging switch is done this seldom. */
  private static final int TICKS_PER_SEARCH = 10;

  private static final int MAX_RULE_QUESTIONS = 256;
  private static final long RULES_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RULES_RETRY_NANOS = SECONDS.toNanos(1);
  private static final long STALE_RULES_RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final Supplier<AppliedLog> log;
  private final CommitPoint.Source commitPoints;
  private final Waits waits = new Waits();
  private final Tiers tiers = waits.tiers;
  private final Overview overview = new Overview(tiers);
  public final AbsenceJudge absences = waits.blockers.absences();
  public final MixedReleases releases = tiers.releases;
  private final AwaitedGroups demand = new AwaitedGroups();
  private final MarkedTenants repeats = new MarkedTenants();
  private final SeatReports seats;
  private final Divergences divergences;
  private final AdoptionQuestions adoptions;
  private final List<RulesQuestion> questions = new ArrayList<>();
  private final Queue<Runnable> watches = new ConcurrentLinkedQueue<>();
  private Runnable seatsTick = () -> {};
  private boolean reviewDue;

  private LongSupplier historyBegan = () -> 0;
  private long installedOnLive;
  private Recollection toRecall = Recollection.NOTHING;
  private boolean everTrusted;
  private volatile long trustedHistory = NO_HISTORY;
  private int ticksHeldByAbsent;
  private boolean anyReturned;
  private long ticks;
  private long departuresTick;
  private volatile long installedThrough;
  private volatile long installedOnAll;
  private volatile long switchesAt;
  private volatile boolean anySpoiled;
  private volatile long lastApplied;
  private volatile List<Endpoint> voters = List.of();

  /**
   * Nothing runs until {@link #start}.
   *
   * @param log read often, on the loop
   */
  public Installs(Loop loop, Supplier<AppliedLog> log, CommitPoint.Source commitPoints) {
    this.loop = loop;
    this.log = log;
    this.commitPoints = commitPoints;
    this.seats = new SeatReports(loop);
    this.divergences = new Divergences(loop, commitPoints, () -> historyBegan.getAsLong());
    this.adoptions = new AdoptionQuestions(loop::nanoTime);
  }

  /** Listens for chassis controllers. Call once, after all sources and listeners are set. */
  public void start(Endpoint local) {
    loop.execute(
        () -> {
          Links.serve(
              loop,
              local,
              () ->
                  new ChassisLink(
                      loop,
                      tiers,
                      demand,
                      seats,
                      adoptions,
                      commitPoints,
                      (node, stamp) -> divergences.verdictOn(node, stamp, log.get(), tiers.chains),
                      () -> voters,
                      this::heard));
          loop.everyInStep(Waits.TICK_NANOS, this::tick);
        });
  }

  /** Has chassis controllers report to these input controllers, whatever their own files list. */
  public void announce(List<Endpoint> inputs) {
    voters = inputs;
  }

  /** Takes what an earlier process knew, once the log has come as far. */
  public void recall(Recollection earlier) {
    loop.execute(() -> toRecall = earlier);
  }

  /** Gives all that is known beyond {@link #installedOnAll}, for a later process to recall. */
  public void recollect(Consumer<Recollection> answer) {
    loop.execute(
        () ->
            answer.accept(
                toRecall.isEmpty()
                    ? tiers.recollectionWith(_ -> true).after(installedOnAll)
                    : toRecall));
  }

  /** Whether a replica that is gone saw the switch confirm the change. Any thread may ask. */
  public IntPredicate recalledToHave(AwaitedChange change) {
    AwaitedChange marked = marked(change);
    Recollection known = tiers.recollection();
    return key -> known.vouchesFor(key, marked, Departures.UNKNOWN);
  }

  /**
   * The group with which the history began, which is 0 for the first; or {@link #NO_HISTORY} while
   * some switch may still hold rules of a lost one. Any thread may ask.
   */
  public long trustedHistory() {
    return trustedHistory;
  }

  /** Call for each group that the log applies, in order. */
  public void applied(long group, long chain) {
    tiers.chains.add(group, chain);
    lastApplied = group;
  }

  /** The last group that was given to {@link #applied}. Any thread may ask. */
  public long lastApplied() {
    return lastApplied;
  }

  /** The {@code mark} of one of the latest groups. Any thread may ask. */
  public int mark(long group) {
    return tiers.chains.mark(group);
  }

  /** Gives the log's own mark at a stamp's group, where {@link #mark} does not know it. */
  public void recallMarksFrom(ToIntFunction<HistoryStamp> source) {
    divergences.recallMarksFrom(source);
  }

  /** Call for each change of those groups that changed nothing, before anybody waits for it. */
  public void unchanged(long group, List<Integer> tenants) {
    repeats.add(group, tenants);
  }

  /** The same for each change that cuts traffic off, once there is a new history. */
  public void revoking(long group, List<Integer> tenants) {
    waits.lost.revocations.add(group, tenants);
  }

  /**
   * The log has reached a group without applying those before, as from a snapshot. Their changes
   * are taken to cut traffic off, and to change nothing.
   *
   * @param firstTold the group from which {@link #unchanged} will be called for them all the same
   */
  public void skippedTo(long group, long firstTold) {
    waits.lost.revocations.forgetThrough(group);
    repeats.forgetThrough(firstTold - 1);
  }

  /** Gives the group with which a new history began, or 0. It is read often, on the loop. */
  public void historyBeganAt(LongSupplier group) {
    loop.execute(() -> historyBegan = group);
  }

  /** Whether the change must wait for any switch that may still hold rules of a lost history. */
  public boolean meetsLostRules(AwaitedChange change) {
    return waits.lost.meetsLostRules(marked(change));
  }

  /** The keys of the switches that answer for what their datapaths may lack of the change. */
  public List<Integer> heirs(AwaitedChange change) {
    AwaitedChange marked = marked(change);
    return log.get().successions().stream()
        .filter(each -> each.covers(marked))
        .map(Succession::heir)
        .toList();
  }

  /** Has the listener told, on the loop, of each witness, again and again while it lasts. */
  public void onDivergence(Consumer<Divergence> listener) {
    loop.execute(() -> divergences.tellTo(listener));
  }

  /** While the log is in doubt, a switch whose history cannot be told keeps its rules. */
  public void doubtWhile(BooleanSupplier condition) {
    divergences.doubtWhile(condition);
  }

  /** The highest group of this cluster that a replica has reported, as its own or a switch's. */
  public long highestHeard() {
    return divergences.highestHeard();
  }

  /** Whether a report is ahead of the log, and none has been held against a commit point yet. */
  public boolean awaitsFirstVerdict() {
    return divergences.awaitsFirstVerdict();
  }

  /** From now on, keeps the log's record of the ports that are up. */
  public void recordSeatsIn(UpLog upLog) {
    loop.execute(() -> seatsTick = seats.recordIn(upLog));
  }

  /** Tells for which switches this member is able to keep that record. */
  public void hearing(Consumer<HeardSwitches> answer) {
    loop.execute(() -> answer.accept(seats.hearing()));
  }

  /** The results of health checks. See {@link SeatReports#reportsOn}. */
  public void checksOn(IntCollection switches, Consumer<Int2ObjectMap<IntSet>> answer) {
    loop.execute(() -> answer.accept(seats.reportsOn(switches, SeatReport::checks)));
  }

  /** The same for the whole reports, which tell of datapaths and uplinks. */
  public void datapathsOf(IntCollection switches, Consumer<Int2ObjectMap<SeatReport>> answer) {
    loop.execute(() -> answer.accept(seats.reportsOn(switches, report -> report)));
  }

  /**
   * Every switch has confirmed every group through this one. It trails a tick, and is 0 while some
   * table is known to be wrong.
   */
  public long installedThrough() {
    return installedThrough;
  }

  /**
   * The group through which all switches but the lagging ones have confirmed everything, or 0. It
   * stands still while a shard has no replica. Any thread may ask.
   */
  public long switchesAt() {
    return Math.max(switchesAt, log.get().installed().through());
  }

  /** Whether some table is known to be wrong. Any thread may ask. */
  public boolean anySpoiled() {
    return anySpoiled;
  }

  /**
   * The newest group through which every switch has confirmed all at some time, also a deleted one
   * that changes wait for. It never falls.
   */
  public long installedOnAll() {
    return installedOnAll;
  }

  /**
   * Answers once: when the change is installed, or when the time runs out. 0 asks how it stands.
   */
  public void await(AwaitedChange change, long timeoutNanos, Consumer<Pending> answer) {
    await(change, timeoutNanos, () -> false, answer, null);
  }

  /**
   * The same, and the time also runs out once the wait is abandoned.
   *
   * @param leftToAbsent is told if only shards that are away hold the change up, and again if
   *     others do. The caller may know that it concerns none of their switches
   */
  public void await(
      AwaitedChange change,
      long timeoutNanos,
      BooleanSupplier abandoned,
      Consumer<Pending> answer,
      @Nullable Consumer<Pending> leftToAbsent) {
    long since = loop.nanoTime();
    loop.execute(
        () -> {
          if (change.group() > installedThrough) {
            demand.await(change, since);
          }
          add(
              new Waits.Wait(marked(change), since, timeoutNanos, abandoned, answer, leftToAbsent),
              since);
        });
  }

  /**
   * As {@link #await}, but it neither wakes the loop nor asks for prompt reports, so the answer may
   * be 20 ms late.
   */
  public void watch(AwaitedChange change, long timeoutNanos, Consumer<Pending> answer) {
    long since = loop.nanoTime();
    watches.add(
        () ->
            add(
                new Waits.Wait(marked(change), since, timeoutNanos, () -> false, answer, null),
                since));
  }

  private void takeWatches() {
    for (Runnable next; (next = watches.poll()) != null; ) {
      next.run();
    }
  }

  /** The change as it is waited for, which is as a repeat if it changed nothing. */
  public AwaitedChange marked(AwaitedChange change) {
    return !change.effective()
            && change.tenants().length > 0
            && repeats.count(change) == change.tenants().length
        ? change.asRepeat()
        : change;
  }

  private void add(Waits.Wait wait, long since) {
    followLog();
    waits.add(wait, since);
  }

  /** Says whether the change is installed just now, which is cheaper than who holds it up. */
  public void ask(AwaitedChange change, Consumer<Boolean> answer) {
    loop.execute(
        () -> {
          followLog();
          answer.accept(waits.installed(marked(change)));
        });
  }

  /**
   * The same in three answers: nothing pending, only shards that are away, or null for any other
   * hindrance.
   */
  public void askButForAbsent(AwaitedChange change, Consumer<@Nullable Pending> answer) {
    ask(
        change,
        yes -> answer.accept(yes ? Pending.NONE : waits.blockers.leftToAbsent(marked(change))));
  }

  /**
   * Names the switches of which a restarted replica knows nothing, for {@link #departed}. What that
   * has told can only be too much, so they are seldom named again unless there is a new one.
   */
  public void lackingAnything(Consumer<List<Integer>> answer) {
    loop.execute(
        () -> {
          boolean due = ticks - departuresTick >= DEPARTURES_TICKS || !overview.knowsDepartures();
          departuresTick = due ? ticks : departuresTick;
          answer.accept(due ? overview.lackingAnything() : List.of());
        });
  }

  /** Spares old changes the wait for such a switch. */
  public void departed(Departures departures) {
    loop.execute(() -> tiers.follow(departures));
  }

  /** Gives the switches for which the log's record of lost rules is out of date, with the new. */
  public void lossesToLog(Consumer<Map<Integer, List<Stay>>> answer) {
    loop.execute(() -> answer.accept(tiers.lossesToLog()));
  }

  /** How far the switches have moved on, however long a few of them stay away. */
  public void settled(Consumer<Settled> answer) {
    loop.execute(() -> answer.accept(waits.frontiers.settled()));
  }

  /** The part of the {@link #status} whose cost does not grow with the lagging switches. */
  public void progress(BiConsumer<Long, List<InstallStatus.Reporter>> answer) {
    loop.execute(() -> answer.accept(installedOnLive, overview.reporters()));
  }

  /** The same for {@link InstallStatus#knowsAll}. */
  public void knowsAll(Consumer<Boolean> answer) {
    loop.execute(
        () -> answer.accept(overview.covered(tiers.due()).stream().anyMatch(Shards::isAll)));
  }

  /** How each release's chassis controllers stand, the oldest first. */
  public void releases(Consumer<List<Release>> answer) {
    loop.execute(() -> answer.accept(releases.each()));
  }

  public void status(Consumer<InstallStatus> answer) {
    status(0, answer);
  }

  /**
   * The same for a caller that knows of a group that may have been saved over a second ago, however
   * lately this member has learned of it.
   */
  public void status(long knownDue, Consumer<InstallStatus> answer) {
    loop.execute(
        () -> {
          raiseFrontier();
          long due = Math.max(knownDue, tiers.due());
          var spokenThrough = new Int2LongOpenHashMap();
          var lagging = overview.lagging(spokenThrough);
          answer.accept(
              new InstallStatus(
                  installedOnLive,
                  overview.reporters(),
                  lagging,
                  spokenThrough,
                  absences.disputed(),
                  overview.covered(due),
                  overview.arrears(due, lagging.keySet()),
                  waits.frontiers.shortfalls(installedOnLive)));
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

  /**
   * By address, the highest group of the {@link dev.tern.confirm.report.NamedTunnels} that were
   * heard. Any thread may read it, and take out what is logged.
   */
  public Map<Integer, Long> unloggedTunnels() {
    return adoptions.tunnels;
  }

  /** Reports that arrive together share one review. */
  private void heard() {
    if (!reviewDue && !(waits.isEmpty() && watches.isEmpty())) {
      reviewDue = true;
      loop.execute(
          () -> {
            reviewDue = false;
            followLog();
            waits.review();
            takeWatches();
          });
    }
  }

  private void tick() {
    tiers.tick();
    absences.tick(loop);
    boolean all = ++ticks % TICKS_PER_SEARCH == 0 || anyReturned;
    anyReturned = historyBegan.getAsLong() != 0 && waits.lost.anyReturned(all);
    tiers.forgetChanges();
    raiseFrontier();
    waits.review();
    waits.tick(loop.nanoTime());
    takeWatches();
    if (divergences.due()) {
      divergences.review(tiers.voices(), tiers.log());
    }
    useRecalled();
    questions.removeIf(RulesQuestion::pursue);
    adoptions.tick();
    seatsTick.run();
  }

  /**
   * What is recalled is true at once. But after a restart of everything, people wait for this
   * figure to show that the switches are back, so it only stands in for those that stay away.
   */
  private void useRecalled() {
    long recalled = tiers.log().installed().through();
    if (recalled <= installedOnAll) {
      ticksHeldByAbsent = 0;
    } else if (++ticksHeldByAbsent % TICKS_PER_SEARCH == 0
        && !waits.frontiers.onlyAbsentLack(recalled)) {
      ticksHeldByAbsent = 0;
    } else if (ticksHeldByAbsent == ABSENT_TICKS) {
      installedOnLive = Math.max(installedOnLive, recalled);
      installedOnAll = recalled;
    }
  }

  private void followLog() {
    AppliedLog applied = log.get();
    tiers.follow(applied);
    long began = historyBegan.getAsLong();
    long known = applied.installed().through();
    waits.recall(known);
    // The log's word ends the doubt with which this process started, but none that came later.
    anyReturned &= everTrusted || known < began;
    boolean doubt = began != 0 && (Math.max(installedOnLive, known) < began || anyReturned);
    waits.lost.distrustBefore(doubt ? began : 0);
    everTrusted |= began != 0 && !doubt;
    trustedHistory = doubt ? NO_HISTORY : began;
    if (!toRecall.isEmpty() && !toRecall.aheadOf(tiers.log())) {
      tiers.recall(toRecall);
      toRecall = Recollection.NOTHING;
    }
  }

  private void raiseFrontier() {
    followLog();
    long confirmed = waits.raiseFrontier();
    tiers.forgetThrough(Math.max(confirmed, historyBegan.getAsLong() - 1));
    anySpoiled = tiers.anySpoiled();
    installedThrough = anySpoiled ? 0 : confirmed;
    installedOnAll = Math.max(installedOnAll, confirmed);
    switchesAt = Math.max(switchesAt, waits.frontiers.promptThrough());
    installedOnLive = Math.max(installedOnLive, waits.frontiers.installedOnLive());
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
        ChassisLink link = overview.toAsk(switchKey, group);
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
