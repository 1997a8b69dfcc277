package dev.tern.stream;

import dev.tern.node.Link;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.stream.Message.Answer;
import dev.tern.stream.Message.Verdict;
import dev.tern.stream.SnapshotSource.Snapshot;
import io.netty.buffer.ByteBuf;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sender's side of one receiver's link: its latest request, and how far it has been served. */
final class Subscriber {
  /**
   * The most that one turn writes, so that a snapshot or a large part does not hold up live groups.
   */
  private static final int TURN_BYTES = 128 << 10;

  /** A live group may stand behind one turn of every receiver of a snapshot or a large part. */
  private static final long TURN_NANOS = 200_000;

  /** A receiver that has taken none of its snapshot for so long keeps no other waiting. */
  private static final long STUCK_NANOS = 250_000_000;

  private final StreamSender sender;
  private final Loop loop;
  private final SnapshotSource snapshots;
  private @Nullable Link link;
  private Feed feed = new Feed(0, new Shard(0, 1), Shards.NONE);
  private Lane lane = Lane.PROMPT;

  /** Where the receiver will stand once {@link #writer} is done; null when not subscribed. */
  private @Nullable Position cursor;

  /** Where it stood when it was told that this sender is {@link Verdict#LATE}. */
  private @Nullable Position leftAt;

  private @Nullable GroupWriter writer;

  /** Counts requests, so that a snapshot captured for an earlier one is dropped. */
  private int request;

  private long wroteAt;
  private boolean capturing;
  private boolean turnQueued;
  private volatile boolean welcome;
  private boolean sparse;
  private boolean relaxed;
  private long activitySent;
  private List<Message.Sender> sendersSent = List.of();

  Subscriber(StreamSender sender, Loop loop, SnapshotSource snapshots, Link link) {
    this.sender = sender;
    this.loop = loop;
    this.snapshots = snapshots;
    this.link = link;
  }

  void received(Message message) {
    switch (message) {
      case Message.Subscribe subscribe -> {
        forget();
        if (!admit(subscribe.feed())) {
          return;
        }

        lane = subscribe.lane();
        cursor = subscribe.after();
        sparse = snapshots.sparse();
        judge();
        queueTurn();
        sender.demandChanged();
      }
      case Message.Relax asked -> {
        relaxed = asked.relaxed();
        sender.demandChanged();
        queueTurn();
      }
      case Message.SnapshotRequest asked -> {
        forget();
        int wanted = request;
        if (admit(asked.feed())) {
          loop.execute(() -> capture(asked, wanted));
        }
      }
      case Message.Rewind _ -> {
        if (leftAt != null && sender.wouldRewindTo(leftAt)) {
          sender.rewind();
        }
      }
      default -> throw new ProtocolException("a receiver sent a sender's frame");
    }
  }

  private boolean admit(Feed asked) {
    feed = asked;
    welcome = true;
    if (!snapshots.readableAt(feed.version())) {
      refuse(anotherRelease());
    } else if (!sender.serves(feed)) {
      refuse("it was started from another cluster file");
    }
    return welcome;
  }

  /** Closes the link, since a receiver of any release then says that it hears no sender. */
  private void refuse(String reason) {
    forget();
    welcome = false;
    sender.refusals.add(reason);
    if (link != null) {
      link.close(reason);
    }
  }

  /** Whether the receiver has asked for something, and can use what this sender has. */
  boolean welcome() {
    return welcome;
  }

  void nameSenders() {
    List<Message.Sender> now = snapshots.senders();
    if (welcome && link != null && link.writable() && !now.equals(sendersSent)) {
      sendersSent = now;
      new Message.Senders(now).sendOn(link);
    }
  }

  private String anotherRelease() {
    return "it is of another release: it wants records of version %d, and these are of version %d"
        .formatted(feed.version(), snapshots.producedVersion());
  }

  private void capture(Message.SnapshotRequest asked, int wanted) {
    if (wanted != request) {
      return;
    }

    Consumer<Snapshot> done = snapshot -> loop.execute(() -> captured(snapshot, wanted));
    PastSnapshots past = sender.past();
    if (past == null || !snapshots.offersSnapshots()) {
      answer(Verdict.COLD);
      return;
    }
    long preferred = snapshots.preferredGroup();
    long notAfter =
        Math.min(asked.notAfter(), preferred < past.oldest() ? Message.ANY_GROUP : preferred);
    if (notAfter == Message.ANY_GROUP) {
      capturing = true;
      snapshots.capture(feed, done);
    } else if (notAfter >= past.oldest()) {
      capturing = true;
      past.capture(feed, notAfter, done);
    } else if (link != null) {
      new Message.Oldest(past.oldest()).sendOn(link);
    }
  }

  private void captured(Snapshot snapshot, int wanted) {
    if (wanted == request) {
      capturing = false;
      wroteAt = loop.nanoTime();
      writer = new GroupWriter(true, snapshot.position(), 0, snapshot.records());
      pump();
    }
  }

  /** Tells the receiver whether its subscription stands. A cold sender keeps it for later. */
  private void judge() {
    History history = sender.history(lane);
    Position at = awaited();
    if (at == null) {
      return;
    }
    Verdict verdict = history == null ? Verdict.COLD : history.judge(at);
    boolean late = verdict == Verdict.TOO_OLD && sender.wouldRewindTo(at);
    cursor = at;
    answer(late ? Verdict.LATE : verdict);
    leftAt = late ? at : null;
  }

  /** Where the receiver is to be served from, if it has subscribed and has not been turned away. */
  @Nullable Position awaited() {
    return cursor == null ? leftAt : cursor;
  }

  private void answer(Verdict verdict) {
    if (verdict != Verdict.ACCEPTED && verdict != Verdict.COLD) {
      forget();
    }
    History history = sender.history(lane);
    if (link != null) {
      new Answer(verdict, history == null ? 0 : history.head().group()).sendOn(link);
    }
  }

  private void forget() {
    request++;
    capturing = false;
    cursor = null;
    leftAt = null;
    writer = null;
  }

  /** Whether it is taking a snapshot, and gets on with it. */
  boolean loading() {
    return capturing || (takesSnapshot() && loop.nanoTime() - wroteAt < STUCK_NANOS);
  }

  boolean takesSnapshot() {
    return cursor == null && writer != null;
  }

  Lane lane() {
    return lane;
  }

  /** Whether it can do with several groups at a time. */
  boolean relaxed() {
    return relaxed || lane == Lane.BULK || cursor == null;
  }

  /** Whether it needs what has been published at once. */
  boolean pressing() {
    return !sparse
        || (!relaxed && cursor != null && sender.activeAfter(feed.tenants(), cursor.group()));
  }

  void historyReplaced() {
    activitySent = 0;
    judge();
    queueTurn();
  }

  /** Writes one turn's worth of what the receiver lacks. */
  void pump() {
    if (link == null || !link.writable() || (writer == null ? !nextGroup() : !writer.ready())) {
      return;
    }
    if (!snapshots.readableAt(feed.version())) {
      refuse(anotherRelease());
      return;
    }
    ByteBuf out = link.buffer(1024);
    writeActivity(out);
    wroteAt = loop.nanoTime();
    boolean more = true;
    while (more && writer != null && out.readableBytes() < TURN_BYTES) {
      if (writer.writeFrame(out)) {
        writer = null;
        more = nextGroup();
      } else if (!writer.ready()) {
        more = false;
      } else if (loop.nanoTime() - wroteAt > TURN_NANOS) {
        break;
      }
    }
    StreamMetrics.BYTES_SENT.inc(out.readableBytes());
    StreamMetrics.WRITES.inc();
    link.send(out);
    if (more) {
      queueTurn();
    }
  }

  /** It goes ahead of the groups, so that a relay has it when it passes them on. */
  private void writeActivity(ByteBuf out) {
    if (cursor != null && lane == Lane.PROMPT) {
      Message.Activity activity = sender.activityFor(feed.tenants(), sparse);
      if (activity != null && activity.position().group() > activitySent) {
        activitySent = activity.position().group();
        activity.writeTo(out);
      }
    }
  }

  /** Starts on the next group that has records for the receiver, or else on a cumulative marker. */
  private boolean nextGroup() {
    History history = sender.history(lane);
    Position from = cursor;
    if (history == null || from == null || from.group() >= history.head().group()) {
      return false;
    }
    Verdict verdict = history.judge(from);
    if (verdict != Verdict.ACCEPTED) {
      answer(verdict);
      return false;
    }
    for (History.Entry entry = history.after(from.group());
        entry != null;
        entry = history.after(entry.position().group())) {
      if (!entry.output().prepare(feed)) {
        return false;
      }
      List<byte[]> records = entry.output().recordsFor(feed);
      if (!records.isEmpty()) {
        cursor = entry.position();
        writer = new GroupWriter(false, entry.position(), from.group(), records.iterator());
        return true;
      }
    }
    cursor = history.head();
    writer = new GroupWriter(false, history.head(), from.group(), Collections.emptyIterator());
    return true;
  }

  void queueTurn() {
    if (!turnQueued) {
      turnQueued = true;
      // A timer and not a task, so that the loop reads its sockets between turns.
      loop.schedule(
          1,
          () -> {
            turnQueued = false;
            pump();
          });
    }
  }

  void closed() {
    forget();
    link = null;
    sender.left(this);
  }

  Shard destination() {
    return feed.tenants();
  }
}
