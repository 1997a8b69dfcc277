package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.stream.Assembler.WholeGroup;
import dev.tern.stream.Message.Activity;
import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import dev.tern.stream.Message.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One lane of a stream, heard from all its senders at once. It takes a snapshot from one of them,
 * so that the others stay free, and then takes each record from whichever has it first. A bulk lane
 * takes no snapshot, and is told where to start. The timers only decide when to ask again.
 */
final class Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

  /** Ticks without progress before asking again, or asking another sender for the snapshot. */
  private static final int PATIENCE_TICKS = 20;

  /**
   * The wait for a snapshot doubles up to this, since asking again only adds to a sender's work.
   */
  private static final int LONGEST_SNAPSHOT_TICKS = 64 * PATIENCE_TICKS;

  /** Ticks without progress before reloading, when no sender can continue the stream. */
  private static final int REFUSED_TICKS = 4;

  /** A stream that is further behind sends its own markers as it catches up. */
  private static final int MOST_BORROWED_MARKERS = 64;

  private static final long MAX_PARTIAL_BYTES = 1L << 30;

  private final Loop loop;
  private final Feed feed;
  private final Lane lane;
  private final Runnable onProgress;
  private final Consumer<Activity> onActivity;
  private final long maxQueuedBytes;
  private List<Endpoint> listed;
  private final GroupConsumer consumer;
  private final List<SenderLink> senders = new ArrayList<>();
  private @Nullable IncomingSnapshot fetch;
  private @Nullable WholeGroup snapshot;
  private @Nullable Assembler assembler;
  private int nextSnapshotSender;
  private boolean everFetched;

  /** The sender to ask for the next snapshot, out of turn. */
  private @Nullable SenderLink furthest;

  private int sendersEver;
  private int quietTicks;
  private int lateTicks;
  private long gains;
  private int snapshotTicks = PATIENCE_TICKS;
  private boolean full;
  private @Nullable StandbyPolicy standby;
  private boolean sparesStandby;
  private boolean relaxed;

  /** Which shard of their layer the senders say that they are. */
  private int shard = -1;

  Subscription(
      Loop loop,
      Feed feed,
      Lane lane,
      List<Endpoint> endpoints,
      GroupConsumer consumer,
      Tuning tuning,
      Runnable onProgress,
      Consumer<Activity> onActivity) {
    this.loop = loop;
    this.onActivity = onActivity;
    this.feed = feed;
    this.lane = lane;
    this.onProgress = onProgress;
    this.maxQueuedBytes = tuning.get(Tunable.STREAM_QUEUE_KB) << 10;
    this.nextSnapshotSender = feed.tenants().index() + feed.switches().indexes().length();
    this.listed = endpoints;
    this.consumer = consumer;
    endpoints.forEach(this::addSender);
  }

  private SenderLink addSender(Endpoint endpoint) {
    senders.add(new SenderLink(this, sendersEver++, endpoint));
    return senders.getLast();
  }

  /**
   * Listens to the senders of the cluster file, at the file's addresses, and to any other that one
   * of them names.
   */
  private void followSenders() {
    Set<Endpoint> wanted = new LinkedHashSet<>(listed);
    senders.stream()
        .flatMap(sender -> sender.named().stream())
        .filter(named -> !reachedByFile(named))
        .forEach(named -> wanted.add(named.endpoint()));
    for (SenderLink sender : List.copyOf(senders)) {
      if (!wanted.remove(sender.endpoint)) {
        senders.remove(sender);
        sender.drop();
        if (sender.equals(furthest)) {
          furthest = null;
        }
      }
    }
    wanted.forEach(endpoint -> addSender(endpoint).dial(loop));
  }

  /** The file's address may be a proxy's. But a sender that has moved never answered there. */
  private boolean reachedByFile(Message.Sender named) {
    Endpoint filed = consumer.listedAddress(named.name());
    return senders.stream().anyMatch(it -> it.endpoint.equals(filed) && it.lastHeldBy(named));
  }

  /** The stream's senders have changed. Links to those that stay are kept. */
  void relist(List<Endpoint> endpoints) {
    if (!endpoints.equals(listed)) {
      listed = endpoints;
      followSenders();
      senders.sort(Comparator.comparingInt(sender -> listed.indexOf(sender.endpoint)));
      if (sparesStandby) {
        spareStandby();
      }
    }
  }

  /** From now on a second sender is relaxed while the first keeps up. */
  void spareStandby() {
    sparesStandby = true;
    if (senders.size() < 2) {
      standby = null;
    } else if (standby == null || !standby.judges(senders.get(0), senders.get(1))) {
      senders.forEach(sender -> sender.relax(false));
      boolean newcomer = standby != null && !standby.judges(senders.get(0));
      standby = new StandbyPolicy(senders.get(0), senders.get(1), loop.nanoTime());
      if (newcomer) {
        standby.awaitWarmUp(loop.nanoTime());
      }
    }
  }

  /** Relaxes every sender, or none. */
  void relax(boolean wanted) {
    relaxed = wanted;
    pace();
  }

  void pace() {
    if (standby != null) {
      standby.review(loop.nanoTime());
    } else {
      for (SenderLink sender : senders) {
        sender.relax(relaxed);
      }
    }
  }

  /**
   * Takes another stream's word for an empty marker of this one, which is that shard's. It counts
   * only if the senders agree on which shard they are.
   */
  void idleIn(Activity activity, int asShard) {
    Position position = activity.position();
    long last = activity.lastGroups()[asShard];
    if (shard != asShard
        || assembler == null
        || Math.max(last, assembler.complete().group()) >= position.group()
        || assembler.partialGroups() > MOST_BORROWED_MARKERS) {
      return;
    }
    try {
      assembler.add(new Marker(false, position, last, 0, 0));
      onProgress.run();
    } catch (Mismatch e) {
      mismatched(e, "another stream");
    }
  }

  void start() {
    senders.forEach(sender -> sender.dial(loop));
  }

  /** Null until the snapshot is whole. */
  @Nullable Assembler assembler() {
    return assembler;
  }

  /** The last group that is whole, or -1 before the snapshot. */
  long completeThrough() {
    return assembler == null ? -1 : assembler.complete().group();
  }

  /** How many frames have added records to the group that was needed next. */
  long gains() {
    return gains;
  }

  /** Returns the snapshot once, when it is whole. */
  @Nullable WholeGroup takeSnapshot() {
    WholeGroup taken = snapshot;
    snapshot = null;
    return taken;
  }

  /**
   * Has the next snapshot come from the sender that has come furthest. One that is cut off from its
   * own source stays loaded, and nobody can continue from where it stands. Taking turns would not
   * do: all streams load again together, so it might be that sender's turn in one of them each
   * time.
   */
  void preferFurthest() {
    if (senders.stream().noneMatch(SenderLink::estranged)) {
      furthest =
          senders.stream()
              .filter(SenderLink::connected)
              .max(Comparator.comparingLong(SenderLink::head))
              .orElse(null);
    }
  }

  void reset() {
    quietTicks = 0;
    fetch = null;
    snapshot = null;
    assembler = null;
    full = false;
    for (SenderLink sender : senders) {
      sender.hangUp("reloading");
      sender.forgetOldest();
    }
  }

  void connected(SenderLink sender) {
    if (assembler != null) {
      subscribe(sender);
    } else if (fetch != null && fetch.sender().equals(sender)) {
      fetchSnapshot();
    }
  }

  private void subscribe(SenderLink sender) {
    if (assembler != null && !full) {
      sender.send(new Message.Subscribe(feed, lane, assembler.complete()));
    }
  }

  private void fetchSnapshot() {
    fetch = null;
    if (furthest != null) {
      if (!furthest.connected() && quietTicks < PATIENCE_TICKS) {
        return;
      }
      nextSnapshotSender = senders.indexOf(furthest) - 1;
      furthest = null;
    } else if (!everFetched && !consumer.urgent()) {
      nextSnapshotSender = 0;
    }
    quietTicks = 0;
    if (senders.stream().noneMatch(Subscription::mayBeAsked)) {
      senders.forEach(sender -> sender.hadItsTurn(false));
    }
    long notAfter = oldestAwaited();
    if (!everFetched && notAfter != Message.ANY_GROUP && !(consumer instanceof Relay)) {
      nextSnapshotSender = -1; // Those that start together then share what one sender builds.
    }
    for (int tried = 0; tried < senders.size() && fetch == null; tried++) {
      nextSnapshotSender = Math.floorMod(nextSnapshotSender + 1, senders.size());
      SenderLink sender = senders.get(nextSnapshotSender);
      if (notAfter == Message.ANY_GROUP
          ? sender.connected()
          : mayBeAsked(sender) && sender.oldest() <= notAfter) {
        fetch = new IncomingSnapshot(sender);
        everFetched = true;
        sender.send(new Message.SnapshotRequest(feed, notAfter));
        sender.hadItsTurn(notAfter != Message.ANY_GROUP);
      }
    }
  }

  /** One that is cold or silent may have the group later, but keeps no other from being used. */
  private static boolean mayBeAsked(SenderLink sender) {
    return sender.connected() && !sender.hadItsTurn();
  }

  /** The oldest group at which the layer below waits, and which some sender may still have. */
  private long oldestAwaited() {
    long reach =
        senders.stream()
            .filter(Subscription::mayBeAsked)
            .mapToLong(SenderLink::oldest)
            .min()
            .orElse(0);
    return consumer.oldestAwaited(reach);
  }

  void received(SenderLink sender, Message message) {
    try {
      switch (message) {
        case Message.Answer answer -> answered(sender, answer.verdict());
        case Message.Oldest _ -> {
          if (fetch != null && fetch.sender().equals(sender)) {
            fetchSnapshot();
          }
        }
        case Records records when records.snapshot() -> snapshotPart(sender, records);
        case Marker marker when marker.snapshot() -> snapshotPart(sender, marker);
        case Records _ -> groupPart(sender, message);
        case Marker _ -> {
          groupPart(sender, message);
          pace();
        }
        case Activity activity -> {
          shard = activity.shard();
          onActivity.accept(activity);
        }
        case Message.Senders(var named) -> {
          if (!named.isEmpty()) {
            followSenders();
          }
        }
        default -> throw new ProtocolException("a sender sent a receiver's frame");
      }
    } catch (Mismatch e) {
      mismatched(e, sender.endpoint.toString());
    }
  }

  private void mismatched(Mismatch mismatch, String where) {
    StreamMetrics.MISMATCHES.inc();
    LOG.error("{} (noticed on {}); fetching it again", mismatch.getMessage(), where);
    refetch("mismatch");
  }

  private void answered(SenderLink sender, Verdict verdict) {
    if (verdict == Verdict.FORKED) {
      StreamMetrics.MISMATCHES.inc();
      LOG.error("{} holds another history than the one followed so far", sender.endpoint);
    } else if (verdict == Verdict.COLD && fetch != null && fetch.sender().equals(sender)) {
      fetch = null;
    }
  }

  private void snapshotPart(SenderLink sender, Message part) throws Mismatch {
    if (fetch == null || !fetch.sender().equals(sender)) {
      return;
    }
    quietTicks = 0;
    if (part instanceof Records some) {
      consumer.glimpse(some.records());
    }
    Position position = fetch.add(part);
    if (position != null) {
      snapshot = new WholeGroup(position, fetch.records(), 0);
      fetch = null;
      snapshotTicks = PATIENCE_TICKS;
      follow(position);
      onProgress.run();
    }
  }

  /** Asks every sender for the groups after the position. */
  void follow(Position position) {
    quietTicks = 0;
    assembler = new Assembler(position);
    senders.forEach(this::subscribe);
  }

  private void groupPart(SenderLink sender, Message part) throws Mismatch {
    if (assembler == null) {
      return;
    }
    long before = assembler.complete().group();
    try {
      if (part instanceof Marker marker) {
        assembler.add(marker);
      } else if (part instanceof Records records && assembler.add(sender.index, records)) {
        quietTicks = 0;
        gains++;
      }
    } finally {
      if (assembler.complete().group() > before) {
        quietTicks = 0;
        onProgress.run();
      }
    }
    if (assembler.partialBytes() > MAX_PARTIAL_BYTES) {
      refetch("too many groups are incomplete");
    }
  }

  private void refetch(String reason) {
    fetch = null;
    if (assembler != null) {
      assembler.dropPartial();
    }
    senders.forEach(sender -> sender.hangUp(reason));
  }

  /**
   * Asks again where needed. Returns false if the stream can only go on from a new snapshot.
   *
   * @param loaded whether the receiver has anything to lose by that
   */
  boolean tick(boolean loaded) {
    pace();
    quietTicks++;
    if (assembler == null) {
      if (fetch != null && quietTicks >= snapshotTicks) {
        snapshotTicks = Math.min(2 * snapshotTicks, LONGEST_SNAPSHOT_TICKS);
        fetch.sender().hangUp("no snapshot came");
      }
      if (lane == Lane.PROMPT && (fetch == null || !fetch.sender().connected())) {
        fetchSnapshot();
      }
      return true;
    }
    if (holdBack(assembler)) {
      return true;
    }
    boolean tooOld = count(Verdict.TOO_OLD) > 0 || (!loaded && count(Verdict.LATE) > 0);
    if ((tooOld || senders.stream().anyMatch(SenderLink::estranged)) && isStuck(tooOld)) {
      return false;
    }
    boolean rewind = loaded && needsRewind();
    for (SenderLink sender : senders) {
      boolean late = sender.said(Verdict.LATE);
      if (late || sender.said(Verdict.TOO_OLD) || quietTicks % PATIENCE_TICKS == 0) {
        subscribe(sender);
      }
      if (late && rewind) {
        sender.send(new Message.Rewind());
      }
    }
    return true;
  }

  /**
   * As a rule a late sender's twin serves, and soon takes this receiver to where that one began.
   */
  private boolean needsRewind() {
    lateTicks = count(Verdict.LATE) > 0 ? lateTicks + 1 : 0;
    return count(Verdict.ACCEPTED) == 0 || Math.min(lateTicks, quietTicks) >= REFUSED_TICKS;
  }

  /**
   * A sender that accepted may be only late, or may itself be stuck behind the one that refused. If
   * more senders follow another cluster, it was started from a data folder that is not theirs.
   */
  private boolean isStuck(boolean tooOld) {
    long accepted = count(Verdict.ACCEPTED);
    if (accepted == 0 || count(Verdict.OTHER_CLUSTER) > accepted) {
      return quietTicks >= REFUSED_TICKS;
    }
    return quietTicks >= 2 * PATIENCE_TICKS && tooOld;
  }

  private long count(Verdict verdict) {
    return senders.stream().filter(sender -> sender.said(verdict)).count();
  }

  /** While another stream is stalled, leaves this one's groups in the senders' history. */
  private boolean holdBack(Assembler queue) {
    boolean wasFull = full;
    full = queue.wholeBytes() > maxQueuedBytes;
    if (full && !wasFull) {
      refetch("waiting for another stream");
    } else if (wasFull && !full) {
      quietTicks = 0;
      senders.forEach(this::subscribe);
    }
    return full;
  }

  Stream<Endpoint> unheardSenders() {
    return senders.stream().filter(sender -> !sender.heard()).map(sender -> sender.endpoint);
  }

  int connectedSenders() {
    return (int) senders.stream().filter(SenderLink::heard).count();
  }
}
