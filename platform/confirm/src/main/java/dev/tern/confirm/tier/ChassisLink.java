package dev.tern.confirm.tier;

import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.Frames;
import dev.tern.confirm.report.HistoryStamp;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.ReportDemand;
import dev.tern.confirm.report.StampQuestion.Verdict;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.seats.SeatReports;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Endpoint;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import dev.tern.node.map.Rollout;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An input controller's end of the link from one chassis node. */
public final class ChassisLink implements LinkHandler {
  private static final int MAX_SHARDS = 1 << 15;
  private static final int MAX_RULES = 4 << 20;

  public interface StampJudge {
    @Nullable Verdict verdictOn(String node, HistoryStamp stamp);
  }

  private record Heard(Voice voice, SeatReports.Replica seats) {}

  private final Loop loop;
  private final Tiers tiers;
  private final AwaitedGroups demand;
  private final SeatReports seatReports;
  private final AdoptionQuestions adoptions;
  private final CommitPoint.Source commitPoints;
  private final StampJudge judge;
  private final Supplier<List<Endpoint>> voters;
  private final Runnable afterReport;
  private final Int2ObjectMap<Heard> replicas = new Int2ObjectLinkedOpenHashMap<>();
  private final Queue<Heard> awaitEcho = new ArrayDeque<>();
  private List<String> rules = new ArrayList<>();
  private @Nullable Consumer<Optional<SwitchRules>> rulesWanted;
  private @Nullable Link link;
  private @Nullable RolloutTeller rollouts;
  private int shardCount;
  private int reportingShard;
  private String node = "";
  private int rulesVersion;
  private int peers;
  private int lastTypeRead;
  private long othersHeadSent;
  private List<Endpoint> votersSent = List.of();

  public ChassisLink(
      Loop loop,
      Tiers tiers,
      AwaitedGroups demand,
      SeatReports seatReports,
      AdoptionQuestions adoptions,
      CommitPoint.Source commitPoints,
      StampJudge judge,
      Supplier<List<Endpoint>> voters,
      Runnable afterReport) {
    this.judge = judge;
    this.voters = voters;
    this.loop = loop;
    this.tiers = tiers;
    this.demand = demand;
    this.seatReports = seatReports;
    this.adoptions = adoptions;
    this.commitPoints = commitPoints;
    this.afterReport = afterReport;
  }

  String node() {
    return node;
  }

  int rulesVersion() {
    return rulesVersion;
  }

  /** The same for nodes whose maps name the same chassis controllers. */
  int peers() {
    return peers;
  }

  boolean idle() {
    return rulesWanted == null;
  }

  /** Asks for a switch's rules. If the link closes first there is no answer. */
  public void askRules(int switchKey, Consumer<Optional<SwitchRules>> answer) {
    rulesWanted = answer;
    send(Frames.ASK_RULES, out -> Wire.writeVarLong(out, switchKey));
  }

  /** Passes on the questions that are about this node's switches. */
  void askAbout(Collection<Adoption> questions) {
    if (link != null && link.writable()) {
      for (Adoption question : questions) {
        if (replicas.containsKey(Shard.of(question.switchKey(), shardCount))) {
          send(Frames.ASK_ADOPTION, question::write);
        }
      }
    }
  }

  @Override
  public void opened(Link link) {
    this.link = link;
  }

  @Override
  public void frame(ByteBuf frame) {
    int type = frame.readByte();
    if ((type == Frames.HELLO) != (shardCount == 0)) {
      throw new ProtocolException("a link starts with one hello");
    }
    switch (type) {
      case Frames.HELLO -> hello(frame);
      case Frames.ASK_COMMIT_POINT -> askLeader(frame.readLong());
      case Frames.STAMP -> {
        HistoryStamp stamp = HistoryStamp.read(frame);
        Verdict verdict = judge.verdictOn(node, stamp);
        if (verdict != null) {
          send(
              Frames.STAMP,
              out -> {
                Wire.writeString(out, verdict.name());
                stamp.write(out);
              });
        }
      }
      case Frames.SHARDS -> shardsAre(frame.readInt(), Wire.readList(frame, Wire::readVarInt));
      case Frames.SHARD -> reportingShard = Wire.readVarInt(frame);
      case Frames.SEATS ->
          replica(Shard.of(Wire.readVarInt(frame.duplicate()), shardCount)).seats.read(frame);
      case Frames.ECHO -> echoed();
      case Frames.ROLLOUT -> tiers.releases.taken(Rollout.read(frame));
      case Frames.LOOK_AGAIN -> {
        int switchKey = Wire.readVarInt(frame);
        replica(Shard.of(switchKey, shardCount)).seats.looked(switchKey);
      }
      case Frames.ADOPTION -> adoptions.read(frame);
      case Frames.SOME_RULES -> {
        if (rulesWanted == null || rules.size() > MAX_RULES) {
          throw new ProtocolException("more rules than were asked for");
        }
        rules.addAll(Wire.readList(frame, Wire::readString));
      }
      case Frames.END_OF_RULES -> endOfRules(frame.readBoolean(), frame.readLong());
      default -> {
        Heard replica = replica(reportingShard);
        tiers.read(replica.voice, type, frame);
        afterReport.run();
        tellVoters();
        if (rollouts != null) {
          rollouts.review(loop.nanoTime());
        }
        tellIfLeftBehind(replica.voice.view());
      }
    }
  }

  private Heard replica(int shard) {
    Heard replica = replicas.get(shard);
    if (replica == null) {
      throw new ProtocolException("it has not named shard " + shard);
    }
    return replica;
  }

  private void hello(ByteBuf frame) {
    int format = Wire.readVarInt(frame);
    if (format != Frames.FORMAT) {
      throw new ProtocolException("reports in format " + format + ", not " + Frames.FORMAT);
    }
    var reported = new Shard(Wire.readVarInt(frame), Wire.readVarInt(frame));
    if (reported.count() > MAX_SHARDS) {
      throw new ProtocolException("more than " + MAX_SHARDS + " chassis shards");
    }
    node = Wire.readString(frame);
    lastTypeRead = Wire.readVarInt(frame);
    if (lastTypeRead < Frames.OTHERS_HEAD) {
      throw FeatureLevel.tooOld(node);
    }
    rulesVersion = Wire.readVarInt(frame);
    shardCount = reported.count();
    reportingShard = reported.index();
    List<Shard> further = Wire.readList(frame, in -> new Shard(Wire.readVarInt(in), shardCount));
    peers = frame.readInt();
    send(Frames.JUDGES_STAMPS, _ -> {});
    if (link != null && rulesVersion >= Rollout.FIRST_RULES) {
      rollouts = new RolloutTeller(tiers.releases, link, loop.nanoTime());
    }
    add(reported);
    further.forEach(this::add);
    adoptions.links.add(this);
    demand.add(this);
  }

  private void shardsAre(int tier, List<Integer> indexes) {
    peers = tier;
    for (int index : replicas.keySet().toIntArray()) {
      if (!indexes.contains(index)) {
        forget(replica(index));
        replicas.remove(index);
      }
    }
    indexes.forEach(index -> add(new Shard(index, shardCount)));
  }

  private void forget(Heard replica) {
    tiers.remove(replica.voice);
    replica.seats.closed();
  }

  void tellAwaited(ReportDemand wanted) {
    send(Frames.AWAITED, wanted::write);
  }

  private void add(Shard shard) {
    if (!replicas.containsKey(shard.index())) {
      Voice voice = tiers.add(this, shard, key -> replica(shard.index()).seats.sightChanged(key));
      var seats =
          seatReports
          .new Replica(
              shard,
              key -> tiers.releases.rank(voice, key),
              voice.view()::cluster,
              voice.view()::sight,
              standingOf(voice),
              () -> askForEcho(shard),
              lastTypeRead < Frames.LOOK_AGAIN
                  ? null
                  : key -> send(Frames.LOOK_AGAIN, out -> Wire.writeVarLong(out, key)));
      replicas.put(shard.index(), new Heard(voice, seats));
    }
  }

  private SeatReports.Standing standingOf(Voice voice) {
    return new SeatReports.Standing() {
      @Override
      public boolean current() {
        return tiers.current(voice.view());
      }

      @Override
      public boolean outranked(int switchKey) {
        return tiers.outranked(voice, switchKey);
      }
    };
  }

  private void askForEcho(Shard shard) {
    awaitEcho.add(replica(shard.index()));
    send(Frames.ECHO, _ -> {});
  }

  /** Echoes come back in the order of the questions. */
  private void echoed() {
    if (!awaitEcho.isEmpty()) {
      awaitEcho.remove().seats.echoed();
    }
  }

  /**
   * A node's twins may all be cut off as it is, and then cannot show it that groups are flowing.
   */
  private void tellIfLeftBehind(ReplicaView view) {
    if (othersHeadSent <= view.head() && view.head() < tiers.due()) {
      long head = tiers.furthestHead(peers);
      if (head > view.head()) {
        othersHeadSent = head;
        send(Frames.OTHERS_HEAD, out -> out.writeLong(tiers.log().cluster()).writeLong(head));
      }
    }
  }

  private void tellVoters() {
    List<Endpoint> now = voters.get();
    if (!now.equals(votersSent)) {
      votersSent = now;
      send(Frames.VOTERS, out -> Wire.writeList(out, now, (to, voter) -> voter.write(to)));
    }
  }

  private void askLeader(long question) {
    commitPoints.fetch(
        point ->
            loop.execute(
                () ->
                    send(
                        Frames.COMMIT_POINT,
                        out ->
                            out.writeLong(question)
                                .writeLong(point.cluster())
                                .writeLong(point.group()))));
  }

  private void endOfRules(boolean exists, long group) {
    var answer = rulesWanted;
    if (answer == null) {
      throw new ProtocolException("rules that nobody asked for");
    }
    var found = new SwitchRules(group, rules);
    rulesWanted = null;
    rules = new ArrayList<>();
    answer.accept(exists ? Optional.of(found) : Optional.empty());
  }

  private void send(int type, Consumer<ByteBuf> body) {
    if (link != null) {
      Wire.send(link, type, body);
    }
  }

  @Override
  public void closed(String reason) {
    replicas.values().forEach(this::forget);
    adoptions.links.remove(this);
    demand.remove(this);
  }
}
