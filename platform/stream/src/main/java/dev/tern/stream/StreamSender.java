package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.Loop;
import dev.tern.node.LoopScope;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.stream.Message.Activity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one replica's output to every receiver that dials it. A slow receiver costs no queue: it
 * is only a place in the history. The constructor may run on any thread, the rest on the loop.
 */
public final class StreamSender {
  /** No change waits for word that the bulk lane was empty, so it is sent only this often. */
  private static final long BULK_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a group can wait that its receiver does not need at once. */
  private static final long RELAXED_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final RefusalLog refusals;

  private final StreamPort port;
  private final LoopScope loop;
  private final Tuning tuning;
  private final SnapshotSource snapshots;
  private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
  private final RewindPolicy rewinds = new RewindPolicy();
  private ActiveShards active = new ActiveShards();
  private @Nullable Activity relayed;
  private long allFlushedNanos;
  private boolean allFlushDue;
  private @Nullable History prompt;
  private @Nullable History bulk;
  private @Nullable PastSnapshots past;
  private volatile @Nullable String uselessBecause;

  public StreamSender(Loop loop, Endpoint local, SnapshotSource snapshots, Tuning tuning) {
    this(new StreamPort(loop, local), new LoopScope(loop), snapshots, tuning);
    open();
  }

  /**
   * Makes one of several senders at a port, which serves from {@link #open} until its share of that
   * loop ends.
   */
  public StreamSender(StreamPort port, LoopScope loop, SnapshotSource snapshots, Tuning tuning) {
    this.port = port;
    this.loop = loop;
    this.tuning = tuning;
    this.snapshots = snapshots;
    allFlushedNanos = loop.nanoTime() - RELAXED_NANOS;
    this.refusals = new RefusalLog(loop);
  }

  /** Any thread may call this. */
  public void open() {
    loop.execute(
        () -> {
          port.add(this);
          loop.atEnd(() -> port.remove(this));
          loop.every(BULK_MARKER_NANOS, this::tick);
        });
  }

  private void tick() {
    flushBulk();
    subscribers.forEach(Subscriber::nameSenders);
    uselessBecause = subscribers.stream().anyMatch(Subscriber::welcome) ? null : refusals.recent();
  }

  /** Why it refuses a receiver, if it serves none and has just refused one. For any thread. */
  public @Nullable String uselessBecause() {
    return uselessBecause;
  }

  /** This replica is loaded, and stands at the position. Earlier history is dropped. */
  public void start(Position position) {
    prompt = new History(position, tuning);
    bulk = new History(position, tuning);
    SnapshotSource.Undoing undoing = snapshots.undoing();
    past =
        undoing == null
            ? new CheckpointSnapshots(loop, prompt, snapshots)
            : new UndoneSnapshots(prompt, bulk, undoing);
    rewinds.started(position.group(), loop.nanoTime());
    active = new ActiveShards();
    relayed = null;
    subscribers.forEach(Subscriber::historyReplaced);
  }

  /** This replica is cold again, and serves nothing. */
  public void stop() {
    prompt = null;
    bulk = null;
    past = null;
    subscribers.forEach(Subscriber::historyReplaced);
  }

  @Nullable PastSnapshots past() {
    return past;
  }

  /**
   * The oldest group, from the given one on, at which a receiver waits for this sender to load; or
   * {@link Message#ANY_GROUP}. From there it can continue that receiver's stream.
   *
   * @param from the oldest group that this replica could load, as far as it knows
   */
  public long oldestAwaited(long from) {
    rewinds.sourcesReach(from);
    return awaited().filter(group -> group >= from).min().orElse(Message.ANY_GROUP);
  }

  private LongStream awaited() {
    return subscribers.stream()
        .flatMap(each -> Stream.ofNullable(each.awaited()))
        .mapToLong(Position::group);
  }

  boolean wouldRewindTo(Position receiver) {
    return prompt != null
        && snapshots.rewinder() != null
        && rewinds.offeredTo(receiver.group(), loop.nanoTime());
  }

  void rewind() {
    rewinds.rewinding(awaited());
    Objects.requireNonNull(snapshots.rewinder()).run();
  }

  /** Adds the next group that has output. Groups that were skipped are empty. */
  public void publish(Position position, GroupOutput output) {
    publish(position, output, null);
  }

  /** The same, with what the group has for the bulk lane. */
  public void publish(Position position, GroupOutput output, @Nullable GroupOutput bulkOutput) {
    long now = loop.nanoTime();
    started(Lane.PROMPT).add(position, output, now);
    Objects.requireNonNull(past).keepUp();
    active.add(position.group(), output.keys());
    if (bulkOutput == null) {
      started(Lane.BULK).advance(position);
    } else {
      started(Lane.BULK).add(position, bulkOutput, now);
      loop.execute(this::flushBulk);
    }
  }

  /** Counts memory that the lane's outputs may have shared with the source, which has let it go. */
  public void charge(Lane lane, long bytes) {
    started(lane).charge(bytes, loop.nanoTime());
  }

  /** Every group up to the position that was not published is empty. */
  public void advance(Position position) {
    if (!position.equals(started(Lane.PROMPT).head())) {
      started(Lane.PROMPT).advance(position);
      started(Lane.BULK).advance(position);
    }
  }

  /** Has the word go to the receivers with the next groups. */
  public void relay(Activity activity) {
    if (relayed == null || activity.position().group() > relayed.position().group()) {
      relayed = activity;
    }
  }

  /**
   * Sends what was published in the prompt lane, with one write for each receiver that needs it.
   * The others get it too after a quiet spell, and else a little later.
   */
  public void flush() {
    boolean left = false;
    for (Subscriber subscriber : subscribers) {
      if (subscriber.lane() == Lane.PROMPT && subscriber.pressing()) {
        subscriber.pump();
      } else {
        left |= subscriber.lane() == Lane.PROMPT;
      }
    }
    if (left && !allFlushDue) {
      long waitNanos = allFlushedNanos + RELAXED_NANOS - loop.nanoTime();
      if (waitNanos <= 0) {
        flushAll();
      } else {
        allFlushDue = true;
        loop.schedule(
            waitNanos,
            () -> {
              allFlushDue = false;
              flushAll();
            });
      }
    }
  }

  /** Sends what was published in the prompt lane to every receiver. */
  public void flushAll() {
    allFlushedNanos = loop.nanoTime();
    flush(Lane.PROMPT);
  }

  /** What a receiver is told of its layer, if this is its source, or else of this one. */
  @Nullable Activity activityFor(Shard destination, boolean sparse) {
    if (!sparse || prompt == null) {
      return relayed;
    }
    Position head = prompt.head();
    return new Activity(
        destination.index(), head, active.lastGroups(destination.count(), head.group()));
  }

  /** Whether there is a record for the shard after the group. */
  boolean activeAfter(Shard shard, long group) {
    return prompt != null
        && active.lastGroups(shard.count(), prompt.head().group())[shard.index()] > group;
  }

  /** A receiver has come or gone, or has changed its mind. */
  void demandChanged() {
    snapshots.relaxed(subscribers.stream().allMatch(Subscriber::relaxed));
  }

  /** Sends what is ready in the bulk lane. */
  public void flushBulk() {
    flush(Lane.BULK);
  }

  /** Sends what has become ready of {@link SnapshotSource.GradualRecords}. */
  public void flushSnapshots() {
    subscribers.stream().filter(Subscriber::takesSnapshot).forEach(Subscriber::queueTurn);
  }

  private void flush(Lane lane) {
    for (Subscriber subscriber : subscribers) {
      if (subscriber.lane() == lane) {
        subscriber.pump();
      }
    }
  }

  private History started(Lane lane) {
    History history = history(lane);
    if (history == null) {
      throw new IllegalStateException("a cold replica has no output");
    }
    return history;
  }

  @Nullable History history(Lane lane) {
    return lane == Lane.PROMPT ? prompt : bulk;
  }

  boolean serves(Feed feed) {
    return snapshots.serves(feed);
  }

  Subscriber join(Link link) {
    var subscriber = new Subscriber(this, loop, snapshots, link);
    subscribers.add(subscriber);
    return subscriber;
  }

  void left(Subscriber subscriber) {
    subscribers.remove(subscriber);
    demandChanged();
  }

  /** How many receivers are taking a snapshot. */
  public long loading() {
    return subscribers.stream().filter(Subscriber::loading).count();
  }

  public boolean hasReceivers() {
    return subscribers.stream().anyMatch(Subscriber::welcome);
  }

  /** How many shards have no receiver here, in the tier that lacks fewest; 1 if there is none. */
  public int unheardShards() {
    List<Shard> heard =
        subscribers.stream()
            .filter(Subscriber::welcome)
            .map(Subscriber::destination)
            .distinct()
            .toList();
    return heard.stream()
        .mapToInt(Shard::count)
        .distinct()
        .map(count -> count - (int) heard.stream().filter(shard -> shard.count() == count).count())
        .min()
        .orElse(1);
  }
}
