package dev.tern.confirm.uplink;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.Frames;
import dev.tern.confirm.report.HistoryStamp;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.NamedTunnels;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.ReportDemand;
import dev.tern.confirm.report.ReportWriter;
import dev.tern.confirm.report.SeatReport;
import dev.tern.confirm.report.StampQuestion;
import dev.tern.confirm.report.StampQuestion.Verdict;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.seats.SeatReports;
import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A chassis node's links to the input controllers of its cluster file, and to any other that one of
 * them names. One report speaks for any number of the node's replicas. Everything here runs on the
 * one loop.
 */
public final class InputLinks {
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(250);

  /** How old the word of a replica's progress gets while nobody waits for it. */
  private static final long UNAWAITED_NANOS = MILLISECONDS.toNanos(20);

  private static final int RULES_PER_FRAME = 16;

  /** What the links need from a replica. */
  public interface Reporter {

    Progress progress();

    /** False only if the progress would not show the change as done. It is asked often. */
    default boolean finished(AwaitedChange change) {
      return true;
    }

    /** Whether its reports would only repeat its twin's. */
    default boolean standby() {
      return false;
    }

    /** The live map; {@link #changed} is called for each change to it. */
    Int2ObjectMap<LaggingSwitch> lagging();

    /** Answers once, on the loop. */
    void rules(int switchKey, Consumer<Optional<SwitchRules>> answer);

    /** The answer goes to {@link #answer}, unless this replica cannot give one. */
    void consider(Adoption question);

    /**
     * Answers once, on the loop, when its word on the switch's {@linkplain #seats seats} rests on
     * nothing older than the call. A reporter that reads no switch can at once.
     */
    default void lookAgain(int switchKey, Runnable answer) {
      answer.run();
    }
  }

  public final RolloutOrders rollouts;
  private final Loop loop;
  private final String node;
  private final int shardCount;
  private final int rulesVersion;
  private final SequencedMap<Integer, Reporter> reporters = new LinkedHashMap<>();
  private final List<ToInput> open = new ArrayList<>();

  /** By address, the highest group of the {@link NamedTunnels} so far. */
  private final Map<Integer, Long> tunnels = new HashMap<>();

  private final Map<Endpoint, Loop.Handle> dialed = new LinkedHashMap<>();
  private final Map<Integer, SeatReport> seats = new LinkedHashMap<>();
  private final Map<HistoryStamp, StampQuestion> uncleared = new LinkedHashMap<>();
  private List<Endpoint> listed = List.of();
  private int tier;
  private CommitPoint othersHead = new CommitPoint(0, 0);
  private volatile boolean everHeard;

  // Questions about the commit point are numbered, and one is open at a time.
  private long asked;
  private long askedAt;
  private long answered;
  private long wanted;
  private @Nullable CommitPoint lastAnswer;

  public InputLinks(Loop loop, String node, int shardCount, int rulesVersion) {
    this.rulesVersion = rulesVersion;
    this.loop = loop;
    this.node = node;
    this.shardCount = shardCount;
    rollouts = new RolloutOrders(loop);
  }

  /** Names all chassis controllers of the node's map. */
  public void tierIs(List<String> names) {
    int before = tier;
    tier = String.join(" ", names).hashCode();
    if (tier != before) {
      open.forEach(ToInput::nameShards);
    }
  }

  /** Adds the node's replica of a shard. It confirms nothing before its first report. */
  public void add(int shard, Reporter reporter) {
    reporters.put(shard, reporter);
    for (ToInput input : open) {
      input.writers.put(shard, new ReportWriter(reporter.lagging()));
      input.nameShards();
    }
  }

  /**
   * To the input controllers, it is as if the replica's link had closed. It must have no word on
   * seats left.
   */
  public void remove(int shard) {
    reporters.remove(shard);
    for (ToInput input : open) {
      input.writers.remove(shard);
      input.seatsOwed.removeIf(switchKey -> Shard.of(switchKey, shardCount) == shard);
      input.nameShards();
    }
  }

  public void start(List<Endpoint> inputs) {
    relist(inputs);
    loop.every(ASK_AGAIN_NANOS, () -> open.forEach(ToInput::ask));
    loop.every(ASK_AGAIN_NANOS, () -> open.forEach(ToInput::showStamps));
  }

  /** Links to those that stay are kept. */
  public void relist(List<Endpoint> inputs) {
    listed = inputs;
    dialAll();
  }

  private void dialAll() {
    Set<Endpoint> wanted = new LinkedHashSet<>(listed);
    open.forEach(input -> wanted.addAll(input.voters));
    wanted.forEach(
        input -> dialed.computeIfAbsent(input, _ -> Links.dial(loop, input, ToInput::new)));
    dialed.forEach(
        (input, dialing) -> {
          if (!wanted.contains(input)) {
            dialing.cancel();
          }
        });
    dialed.keySet().retainAll(wanted);
  }

  /** Whether some input controller has ever answered on these links. Any thread may call this. */
  public boolean everHeard() {
    return everHeard;
  }

  /** Whether an input controller has said that another node of the tier is beyond the group. */
  public boolean othersPassed(long cluster, long group) {
    return othersHead.cluster() == cluster && othersHead.group() > group;
  }

  public void changed(int switchKey) {
    for (ToInput input : open) {
      input.writer(Shard.of(switchKey, shardCount)).changed(switchKey);
    }
  }

  /** Replaces the word on a switch's seats from the next report on. Returns whether it differs. */
  public boolean seats(int switchKey, @Nullable SeatReport report) {
    SeatReport before = report == null ? seats.remove(switchKey) : seats.put(switchKey, report);
    if (Objects.equals(before, report)) {
      return false;
    }
    open.forEach(input -> input.seatsOwed.add(switchKey));
    return true;
  }

  /** Tells every input controller what is news of it, and all again on each later link. */
  public void tell(NamedTunnels named) {
    List<Integer> news =
        named.addresses().stream()
            .filter(ip -> tunnels.getOrDefault(ip, -1L) < named.group())
            .toList();
    news.forEach(ip -> tunnels.put(ip, named.group()));
    if (!news.isEmpty()) {
      open.forEach(input -> input.tell(new NamedTunnels(named.group(), news)));
    }
  }

  /** Tells every input controller that has asked such a question. One that misses it asks again. */
  public void answer(Adoption question, Adoption.Effect effect) {
    for (ToInput input : open) {
      if (input.asksAboutAdoptions && input.link.writable()) {
        Wire.send(
            input.link,
            Frames.ADOPTION,
            out -> {
              question.write(out);
              effect.write(out);
            });
      }
    }
  }

  /**
   * Sends a report on each link that can take one; the others get theirs when they drain. Returns
   * false if nobody was spoken for, or no input controller needs a report yet.
   */
  public boolean report(boolean withStandbys) {
    Map<Integer, Progress> progress = null;
    for (ToInput input : open) {
      if (withStandbys || input.due()) {
        progress = progress == null ? progress(withStandbys) : progress;
        if (!progress.isEmpty()) {
          input.report(progress);
        }
      }
    }
    return progress != null && !progress.isEmpty();
  }

  /** Reports only to the input controllers for which that ends a wait that they have named. */
  public void reportNamed() {
    for (ToInput input : open) {
      if (input.endsNamedWait()) {
        input.report(progress(false));
      }
    }
  }

  private Map<Integer, Progress> progress(boolean withStandbys) {
    Map<Integer, Progress> progress = new LinkedHashMap<>();
    reporters.forEach(
        (shard, reporter) -> {
          if (withStandbys || !reporter.standby()) {
            progress.put(shard, reporter.progress());
          }
        });
    return progress;
  }

  /** A question may have crossed the word that the shard has left. */
  private Optional<Reporter> reporterOf(int switchKey) {
    return Optional.ofNullable(reporters.get(Shard.of(switchKey, shardCount)));
  }

  /**
   * Asks for a commit point, and returns the number of a question that is first sent during or
   * after this call. Callers share questions, which stay open for as long as there is no majority.
   */
  public long askCommitPoint() {
    wanted = asked + 1;
    askNext();
    return wanted;
  }

  /** The answer to that question or to a later one, once there is one. */
  public @Nullable CommitPoint commitPoint(long question) {
    return answered >= question ? lastAnswer : null;
  }

  /** Whether the open question has waited this long, as when no input controller can be reached. */
  public boolean unansweredFor(long nanos) {
    return answered < asked && loop.nanoTime() - askedAt >= nanos;
  }

  private void askNext() {
    if (answered == asked && wanted > asked) {
      asked++;
      askedAt = loop.nanoTime();
      open.forEach(ToInput::ask);
    }
  }

  private void answered(long question, CommitPoint point) {
    if (question == asked && answered < asked) {
      answered = question;
      lastAnswer = point;
      askNext();
    }
  }

  /**
   * Runs the task once the input controllers' answers {@linkplain StampQuestion clear} the stamp.
   */
  public void askToClear(HistoryStamp stamp, Runnable then) {
    List<Runnable> waiting = uncleared.computeIfAbsent(stamp, _ -> new StampQuestion()).waiting;
    waiting.add(then);
    if (waiting.size() == 1) {
      open.forEach(input -> input.show(stamp));
    }
  }

  /** Takes back every such question. */
  public void forgetStamps() {
    uncleared.clear();
  }

  private void judged(ToInput input, Verdict verdict, HistoryStamp stamp) {
    StampQuestion question = uncleared.get(stamp);
    if (question != null) {
      question.answered(input, verdict, loop.nanoTime());
      if (question.cleared(dialed.size(), loop.nanoTime())) {
        uncleared.remove(stamp);
        question.waiting.forEach(Runnable::run);
      }
    }
  }

  private final class ToInput implements LinkHandler {
    @SuppressWarnings("NullAway.Init") // Set by opened, before any use.
    private Link link;

    private final Map<Integer, ReportWriter> writers = new HashMap<>();
    private final SequencedSet<Integer> seatsOwed = new LinkedHashSet<>();

    /** Everything, until the input controller has said what it waits for. */
    private long awaited = Long.MAX_VALUE;

    private long reportedAt;
    private boolean putOff;
    private boolean answeringRules;
    private boolean asksAboutAdoptions;
    private boolean judgesStamps;
    private List<Endpoint> voters = List.of();

    @Override
    public void opened(Link link) {
      this.link = link;
      reporters.forEach((shard, each) -> writers.put(shard, new ReportWriter(each.lagging())));
      // A hello must name a shard. A node that has none takes it back before any report.
      List<Integer> shards = reporters.isEmpty() ? List.of(0) : List.copyOf(reporters.keySet());
      Wire.send(
          link,
          Frames.HELLO,
          out -> {
            Wire.writeVarLong(out, Frames.FORMAT);
            Wire.writeVarLong(out, shards.getFirst());
            Wire.writeVarLong(out, shardCount);
            Wire.writeString(out, node);
            Wire.writeVarLong(out, Frames.LOOK_AGAIN);
            Wire.writeVarLong(out, rulesVersion);
            Wire.writeList(
                out, shards.subList(1, shards.size()), (to, shard) -> Wire.writeVarLong(to, shard));
            out.writeInt(tier);
          });
      if (reporters.isEmpty()) {
        nameShards();
      }
      tunnels.forEach((ip, group) -> tell(new NamedTunnels(group, List.of(ip))));
      seatsOwed.addAll(seats.keySet());
      open.add(this);
      writable();
      ask();
    }

    void tell(NamedTunnels named) {
      Wire.send(link, Frames.ADOPTION, named::write);
    }

    void nameShards() {
      Wire.send(
          link,
          Frames.SHARDS,
          out ->
              Wire.<Integer>writeList(out.writeInt(tier), reporters.keySet(), Wire::writeVarLong));
    }

    ReportWriter writer(int shard) {
      return requireNonNull(writers.get(shard));
    }

    /** Whether a report should go now. If not, one follows later. */
    boolean due() {
      long waitNanos = reportedAt + UNAWAITED_NANOS - loop.nanoTime();
      if (waitNanos <= 0 || !seatsOwed.isEmpty() || matters()) {
        return true;
      }
      if (!putOff) {
        putOff = true;
        loop.schedule(
            waitNanos,
            () -> {
              putOff = false;
              reportIfDue();
            });
      }
      return false;
    }

    private boolean matters() {
      for (var each : reporters.entrySet()) {
        if (!each.getValue().standby()
            && writer(each.getKey()).matters(awaited, each.getValue()::finished)) {
          return true;
        }
      }
      return false;
    }

    boolean endsNamedWait() {
      boolean any = false;
      for (var each : reporters.entrySet()) {
        any |= !each.getValue().standby() && writer(each.getKey()).ends(each.getValue()::finished);
      }
      return any;
    }

    private void reportIfDue() {
      if (open.contains(this) && due()) {
        report(progress(false));
      }
    }

    void report(Map<Integer, Progress> byShard) {
      if (link.writable()) {
        reportedAt = loop.nanoTime();
        ByteBuf out = owedSeats();
        byShard.forEach(
            (shard, progress) -> {
              Wire.frame(out, Frames.SHARD, body -> Wire.writeVarLong(body, shard));
              writer(shard).write(out, progress);
            });
        link.send(out);
      }
    }

    private ByteBuf owedSeats() {
      ByteBuf out = link.buffer(1024);
      while (!seatsOwed.isEmpty()) {
        int switchKey = seatsOwed.removeFirst();
        SeatReports.write(out, switchKey, seats.get(switchKey));
      }
      return out;
    }

    void ask() {
      if (answered < asked && link.writable()) {
        Wire.send(link, Frames.ASK_COMMIT_POINT, out -> out.writeLong(asked));
      }
    }

    void showStamps() {
      List.copyOf(uncleared.keySet()).forEach(this::show);
    }

    void show(HistoryStamp stamp) {
      if (judgesStamps && link.writable()) {
        Wire.send(link, Frames.STAMP, stamp::write);
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      everHeard = true;
      int type = frame.readByte();
      switch (type) {
        case Frames.JUDGES_STAMPS -> {
          judgesStamps = true;
          showStamps();
        }
        case Frames.STAMP ->
            judged(this, Verdict.valueOf(Wire.readString(frame)), HistoryStamp.read(frame));
        case Frames.COMMIT_POINT ->
            answered(frame.readLong(), new CommitPoint(frame.readLong(), frame.readLong()));
        case Frames.OTHERS_HEAD -> othersHead = new CommitPoint(frame.readLong(), frame.readLong());
        case Frames.ROLLOUT -> rollouts.read(link, frame);
        case Frames.ECHO -> link.send(Wire.frame(owedSeats(), Frames.ECHO, _ -> {}));
        case Frames.LOOK_AGAIN -> {
          int switchKey = Wire.readVarInt(frame);
          reporterOf(switchKey)
              .ifPresent(
                  reporter -> reporter.lookAgain(switchKey, () -> looked(switchKey, reporter)));
        }
        case Frames.AWAITED -> {
          ReportDemand demand = ReportDemand.read(frame);
          awaited = demand.through();
          AwaitedChange change = demand.change();
          if (change != null) {
            writers.values().forEach(writer -> writer.want(change));
          }
          if (putOff) {
            reportIfDue();
          }
        }
        case Frames.VOTERS -> {
          voters = Wire.readList(frame, Endpoint::read);
          if (!voters.isEmpty()) {
            dialAll();
          }
        }
        case Frames.ASK_ADOPTION -> {
          asksAboutAdoptions = true;
          Adoption question = Adoption.read(frame);
          reporterOf(question.switchKey()).ifPresent(reporter -> reporter.consider(question));
        }
        case Frames.ASK_RULES -> {
          if (answeringRules) {
            throw new ProtocolException("two questions about rules at once");
          }
          answeringRules = true;
          int switchKey = Wire.readVarInt(frame);
          reporterOf(switchKey)
              .ifPresentOrElse(
                  reporter -> reporter.rules(switchKey, this::sendRules),
                  () -> sendRules(Optional.empty()));
        }
        default -> throw new ProtocolException("unknown frame type " + type);
      }
    }

    /** The question has ended with its link, or with its replica. */
    private void looked(int switchKey, Reporter by) {
      if (open.contains(this) && reporterOf(switchKey).equals(Optional.of(by))) {
        link.send(
            Wire.frame(owedSeats(), Frames.LOOK_AGAIN, out -> Wire.writeVarLong(out, switchKey)));
      }
    }

    private void sendRules(Optional<SwitchRules> found) {
      answeringRules = false;
      List<String> rules = found.map(SwitchRules::rules).orElse(List.of());
      ByteBuf out = link.buffer(rules.size() * 128);
      for (int from = 0; from < rules.size(); from += RULES_PER_FRAME) {
        List<String> some = rules.subList(from, Math.min(rules.size(), from + RULES_PER_FRAME));
        Wire.frame(out, Frames.SOME_RULES, body -> Wire.writeList(body, some, Wire::writeString));
      }
      long group = found.map(SwitchRules::group).orElse(0L);
      link.send(
          Wire.frame(
              out,
              Frames.END_OF_RULES,
              body -> body.writeBoolean(found.isPresent()).writeLong(group)));
    }

    @Override
    public void writable() {
      report(progress(true));
    }

    @Override
    public void closed(String reason) {
      open.remove(this);
      rollouts.closed(link);
      uncleared.values().forEach(question -> question.closed(this));
    }
  }
}
