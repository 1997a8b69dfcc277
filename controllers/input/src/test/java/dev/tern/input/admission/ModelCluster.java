package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.BudgetModel;
import dev.tern.config.BudgetModel.Tried;
import dev.tern.config.command.Budget;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Footprint;
import dev.tern.config.command.Result;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.confirm.tier.Pending;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.ApiException;
import dev.tern.node.Shards;
import dev.tern.node.Tuning;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Several {@link Admission}s on one clock. Their log commits in 2 ms and applies one change at a
 * time, and each switch writes 100,000 rules a second unless that is changed.
 */
public final class ModelCluster {

  /**
   * A payer that begins with a slash is an operator. The rules go to each of the switches. A large
   * job reaches many resources.
   */
  public record Job(
      String payer, boolean large, long rules, int[] switches, int applyMs, boolean valid) {
    /** A test counts switches from 0, and keys begin at 1. */
    int[] keys() {
      return IntStream.of(switches).map(index -> index + 1).toArray();
    }

    boolean byOperator() {
      return payer.startsWith("/");
    }

    String tenant() {
      return payer.substring(byOperator() ? 1 : 0);
    }

    public static Job small(String payer, int switchKey) {
      return new Job(payer, false, 6, new int[] {switchKey}, 0, true);
    }

    static Job large(String payer, long rules, int... switches) {
      return new Job(payer, true, rules, switches, 20, true);
    }
  }

  public static final class Sent {
    final CompletableFuture<Boolean> over = new CompletableFuture<>();
    final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    public long startMs;
    public long endMs = -1;
    boolean admitted;
    long retryAfterMs;

    public boolean installed() {
      return ended.getNow(false);
    }

    public boolean refused() {
      return !answered.getNow(true);
    }
  }

  private record Event(long ms, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return ms != other.ms ? Long.compare(ms, other.ms) : Long.compare(number, other.number);
    }
  }

  private record BulkPart(long group, long savedMs, long doneMs) {}

  /**
   * The payer whose small changes have large parts, and how many rules they are said to rebuild.
   */
  String rebuilder = "";

  long rebuilt;

  private final ArrayDeque<BulkPart> bulkParts = new ArrayDeque<>();
  private final List<Admission> nodes;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Integer, Double> switchFreeMs = new HashMap<>();
  private final Map<Long, Map<Integer, Double>> doneMs = new HashMap<>();
  private final ArrayDeque<Double> computedMs = new ArrayDeque<>();
  private final BudgetModel spending = new BudgetModel();
  private long eventCount;
  private double logFreeMs;
  private double layersFreeMs;
  final Map<String, Integer> shares = new HashMap<>();
  long group;

  long ms;
  int deferrals;
  int rulesPerMs = 100;

  int dead = -1;
  int deaf = -1;
  int cutOff = -1;
  int deadSwitch = -1;

  /** This controller's thread that gives the turns does not run. */
  int hung = -1;

  /** Changes have lain unread for so long when they are sent. */
  int unreadMs;

  boolean afterOutage;

  /** Where a refused client tries next. */
  IntUnaryOperator nextNode = node -> node + 1;

  /** The last controller applies each command so much later than the others. */
  int trailsMs;

  /** What each change of over 2,048 rules takes in a lane of its own, which progress omits. */
  int bulkMs;

  Condition liveCondition = Condition.SOUND;
  public double changesSavedASecond = 1e9;
  double changesWrittenASecond = 1e9;

  /** What the controllers are told is written, given what really is. */
  public LongUnaryOperator reported = written -> written;

  public ModelCluster(int controllers) {
    nodes = IntStream.range(0, controllers).mapToObj(this::controller).toList();
    nodes.forEach(node -> node.lowerLayers(0, 0, false));
  }

  private Admission controller(int index) {
    return new Admission(
        "input-" + index,
        Tuning.DEFAULTS,
        command -> {
          if (index != dead) {
            commit(() -> told(command));
          }
        },
        this::await,
        task -> at((double) ms, index == hung ? () -> {} : task),
        () -> MILLISECONDS.toNanos(ms));
  }

  /** A controller that applies the log, but does not count as caught up. */
  int unready = -1;

  /** How long after applying a deferral a controller tells its change. */
  int deferralsLateMs;

  private Done told(Command command) {
    if (command instanceof Command.Allow(Budget budget)) {
      spending.follow(budget);
      return new Done(0, () -> everywhere(node -> tell(node, budget)));
    }
    if (command instanceof Command.Withdraw withdrawn) {
      return new Done(0, () -> everywhere(node -> node.heard(withdrawn)));
    }
    return new Done(0, () -> everywhere(node -> node.heard((Command.TellRefused) command)));
  }

  private void tell(Admission node, Budget budget) {
    if (nodes.indexOf(node) == unready) {
      new ApplyTimer(node, () -> false).finish(List.of(new Command.Allow(budget).encode()));
    } else {
      node.heard(budget);
    }
  }

  Admission node(int index) {
    return nodes.get(index);
  }

  private void at(double whenMs, Runnable action) {
    events.add(new Event((long) Math.ceil(whenMs), eventCount++, action));
  }

  /** A command takes so long to apply, and then has this effect. */
  private record Done(int applyMs, Runnable effect) {}

  /** Commands are judged in the order of the log. */
  private void commit(Supplier<Done> judge) {
    Done done = judge.get();
    logFreeMs = Math.max(logFreeMs, ms + 2.0) + done.applyMs + 1000 / changesSavedASecond;
    at(Math.floor(logFreeMs), done.effect);
  }

  private void everywhere(Consumer<Admission> effect) {
    nodes.forEach(node -> onceAppliedBy(nodes.indexOf(node), () -> effect.accept(node)));
  }

  private void onceAppliedBy(int node, Runnable effect) {
    if (node == nodes.size() - 1 && trailsMs > 0) {
      at((double) ms + trailsMs, effect);
    } else {
      effect.run();
    }
  }

  /** The log saves nothing for so long. */
  public void stallLog(int millis) {
    logFreeMs = Math.max(logFreeMs, (double) ms) + millis;
  }

  public void run(int millis) {
    for (long end = ms + millis; ms < end; ms++) {
      while (!computedMs.isEmpty() && computedMs.element() <= ms) {
        computedMs.remove();
      }
      bulkParts.removeIf(part -> part.doneMs <= ms);
      nodes.getLast().trailsTheLeader(MILLISECONDS.toNanos(trailsMs));
      long written = reported.applyAsLong(group - computedMs.size());
      for (int i = 0; i < nodes.size(); i++) {
        if (i == hung) {
          continue;
        }
        if (ms % 50 == i || (ms % 10 == i && nodes.get(i).waitsForProgress())) {
          long held = bulkParts.isEmpty() ? 0 : ms - bulkParts.element().savedMs;
          long whole =
              bulkParts.isEmpty() ? written : Math.min(written, bulkParts.element().group - 1);
          nodes.get(i).largePartsTrail(MILLISECONDS.toNanos(held), whole);
          long through = i == cutOff ? ChassisProgress.NOBODY : i == deaf ? 0 : written;
          nodes.get(i).lowerLayers(through, 0, i == deaf);
        } else if (ms % 10 == i) {
          nodes.get(i).serve();
        }
      }
      while (!events.isEmpty() && events.element().ms <= ms) {
        events.remove().action.run();
      }
    }
  }

  /** Sends the job again each time that it is over. */
  List<Sent> keepSending(int node, Job job) {
    return keepSending(node, job, true);
  }

  List<Sent> keepSending(int node, Job job, boolean waitsForInstall) {
    List<Sent> all = new ArrayList<>();
    sendNext(node, job, waitsForInstall, all);
    return all;
  }

  private void sendNext(int node, Job job, boolean waits, List<Sent> all) {
    Sent sent = send(node, job);
    all.add(sent);
    (waits ? sent.ended : sent.answered)
        .thenRun(() -> at(ms + 5.0, () -> sendNext(node, job, waits, all)));
  }

  public Sent send(int node, Job job) {
    return send(node, job, false);
  }

  Sent send(int node, Job job, boolean revokes) {
    return send(node, job, revokes, null);
  }

  /** Tries one controller after another, as the load does. Gives the time until it is installed. */
  CompletableFuture<Long> insist(int node, Job job, String key) {
    long startMs = ms;
    return insist(node, job, key, 1).thenApply(_ -> ms - startMs);
  }

  private CompletableFuture<Boolean> insist(int node, Job job, String key, int tries) {
    Sent sent = send(node % nodes.size(), job, false, key);
    return sent.ended.thenCompose(
        installed -> {
          if (installed) {
            return sent.ended;
          }
          var rested = new CompletableFuture<Boolean>();
          at(ms + Math.min(1000.0, 100.0 * tries), () -> rested.complete(true));
          return rested.thenCompose(_ -> insist(nextNode.applyAsInt(node), job, key, tries + 1));
        });
  }

  void later(int millis, Runnable action) {
    at((double) ms + millis, action);
  }

  /** Hangs up after so long, and tries the next controller, until the job has been saved. */
  CompletableFuture<Boolean> hurry(int node, Job job, int patienceMs) {
    Sent sent = send(node % nodes.size(), job);
    var left = new CompletableFuture<Boolean>();
    later(patienceMs, () -> left.complete(sent.over.complete(true)));
    return left.thenCompose(_ -> sent.admitted ? left : hurry(node + 1, job, patienceMs));
  }

  private Sent send(int node, Job job, boolean revokes, @Nullable String key) {
    var sent = new Sent();
    sent.startMs = ms - unreadMs;
    sent.ended.thenRun(() -> sent.endMs = ms);
    var ask =
        new Ask(
            job.tenant(),
            job.byOperator(),
            key,
            1,
            revokes,
            afterOutage,
            MILLISECONDS.toNanos(ms - unreadMs),
            sent.over,
            (nanos, task) -> at(ms + nanos / 1e6, task));
    nodes
        .get(node)
        .admit(
            ask,
            ticket -> {
              var result = new CompletableFuture<Result>();
              if (node != dead) {
                commit(() -> judge(node, job, ticket, sent, result));
              }
              return result;
            })
        .whenComplete(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof ApiException refusal) {
                sent.retryAfterMs =
                    1000 * Long.parseLong(refusal.response().headers().get("Retry-After"));
              }
              sent.answered.complete(failure == null);
              if (failure != null || !job.valid) {
                sent.ended.complete(false);
              }
            });
    return sent;
  }

  private Done judge(
      int origin, Job job, long ticket, Sent sent, CompletableFuture<Result> answer) {
    Tried tried = spending.spend(job.large ? 5000 : 1, job.rules, job.keys(), ticket != 0);
    sent.admitted = !tried.deferred();
    deferrals += tried.deferred() ? 1 : 0;
    var hint = new Int2LongOpenHashMap(job.keys(), new long[job.switches.length]);
    Footprint footprint =
        tried.drafted() ? tried.footprint() : new Footprint(tried.footprint().number(), 5000, hint);
    int applyMs = !tried.drafted() ? 0 : tried.deferred() ? 2 * job.applyMs : job.applyMs;
    return new Done(
        applyMs,
        () -> {
          Result result =
              tried.deferred() ? new Result.Deferred(footprint.number()) : apply(job, sent);
          long rules = result instanceof Result.Accepted ? job.rules * job.switches.length : 0;
          var cost =
              new Cost(
                  job.tenant(),
                  job.byOperator(),
                  shares.getOrDefault(job.payer, 1),
                  ticket,
                  rules,
                  job.large || job.switches.length < Cost.WIDE ? 0 : rules,
                  job.payer.equals(rebuilder) ? rebuilt : 0,
                  job.switches.length,
                  footprint,
                  result);
          everywhere(
              node ->
                  node.applied(
                      List.of(new Admission.Applied(cost, MILLISECONDS.toNanos(applyMs)))));
          Runnable complete = () -> answer.complete(result);
          onceAppliedBy(
              origin,
              tried.deferred() && deferralsLateMs > 0
                  ? () -> at((double) ms + deferralsLateMs, complete)
                  : complete);
        });
  }

  private Result apply(Job job, Sent sent) {
    var answer = job.valid ? new Result.Accepted(++group, List.of(), List.of(), List.of()) : null;
    if (job.valid) {
      layersFreeMs = Math.max(layersFreeMs, (double) ms) + 1000 / changesWrittenASecond;
      computedMs.add(layersFreeMs);
      long laneFreeMs = bulkParts.isEmpty() ? ms : bulkParts.getLast().doneMs;
      if (bulkMs > 0 && (job.rules * job.switches.length > 2048 || job.payer.equals(rebuilder))) {
        laneFreeMs += bulkMs;
        bulkParts.add(new BulkPart(group, ms, laneFreeMs));
      }
      Map<Integer, Double> done = new HashMap<>();
      for (int key : job.keys()) {
        double free =
            Math.max(
                Math.max(layersFreeMs, (double) laneFreeMs), switchFreeMs.getOrDefault(key, 0.0));
        done.put(key, key == deadSwitch + 1 ? 1e12 : free + (double) job.rules / rulesPerMs);
      }
      switchFreeMs.putAll(done);
      doneMs.put(group, done);
      at(
          done.values().stream().max(Double::compare).orElseThrow(),
          () -> sent.ended.complete(true));
    }
    return answer == null ? new Result.Done() : answer;
  }

  private void await(ChangeScope change, long timeoutNanos, Consumer<Pending> answer) {
    Map<Integer, Double> done = doneMs.get(change.group());
    double last = done.values().stream().max(Double::compare).orElseThrow();
    at(
        Math.min(last, ms + timeoutNanos / 1e6),
        () ->
            answer.accept(
                new Pending(
                    done.keySet().stream()
                        .filter(key -> done.get(key) > ms)
                        .map(this::lagging)
                        .toList(),
                    Shards.NONE)));
  }

  private LaggingSwitch lagging(int key) {
    Condition condition = key == deadSwitch + 1 ? Condition.DOUBTFUL : liveCondition;
    return new LaggingSwitch(key, "", "", List.of(), 0, false, true, List.of(), condition);
  }
}
