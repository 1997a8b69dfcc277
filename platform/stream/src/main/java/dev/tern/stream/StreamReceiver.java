package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.LoopScope;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.node.Tuning;
import dev.tern.stream.Assembler.WholeGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a controller from all its streams. A group is released only when every stream is complete
 * through it, and nothing is released until the streams' snapshots stand at the same group.
 *
 * <p>A {@link BulkConsumer} also gets the streams' bulk lanes. Once it is loaded, a group does not
 * wait for its bulk records: they follow when they are whole.
 */
public final class StreamReceiver {
  /**
   * What the receiver had at its last tick.
   *
   * @param group the last group released
   * @param sendersConnected for each stream, how many of its senders have a link
   * @param unheard the senders that have none
   */
  public record Status(
      boolean loaded, long group, List<Integer> sendersConnected, List<Endpoint> unheard) {}

  private static final Logger LOG = LoggerFactory.getLogger(StreamReceiver.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LoopScope loop;
  private final String self;
  private final GroupConsumer consumer;
  private final List<Subscription> streams;

  /** One for each stream, or none if the consumer takes no bulk. */
  private final List<Subscription> bulkLanes;

  /** The newest snapshot so far, which all streams must reach. */
  private @Nullable Position level;

  /** Null until loaded. */
  private @Nullable Position released;

  private boolean drainQueued;
  private volatile Status status = new Status(false, 0, List.of(), List.of());

  /** For one logical shard. */
  public StreamReceiver(
      Loop loop,
      Shard tenants,
      List<List<Endpoint>> sendersByStream,
      GroupConsumer consumer,
      Tuning tuning) {
    this(loop, "shard " + tenants, _ -> tenants, Shards.NONE, sendersByStream, consumer, tuning);
  }

  /** For some chassis shards, with a stream from each logical shard. */
  public StreamReceiver(
      Loop loop,
      Shards switches,
      List<List<Endpoint>> sendersByStream,
      GroupConsumer consumer,
      Tuning tuning) {
    this(
        loop,
        "the feed of shards " + switches,
        stream -> new Shard(stream, sendersByStream.size()),
        switches,
        sendersByStream,
        consumer,
        tuning);
  }

  private StreamReceiver(
      Loop loop,
      String self,
      IntFunction<Shard> tenantsOfStream,
      Shards switches,
      List<List<Endpoint>> sendersByStream,
      GroupConsumer consumer,
      Tuning tuning) {
    this.loop = new LoopScope(loop);
    this.self = self;
    this.consumer = consumer;
    int count = sendersByStream.size();
    Function<Lane, List<Subscription>> subscribe =
        lane ->
            IntStream.range(0, count)
                .mapToObj(
                    stream ->
                        new Subscription(
                            this.loop,
                            new Feed(
                                consumer.consumedVersion(),
                                tenantsOfStream.apply(stream),
                                switches),
                            lane,
                            sendersByStream.get(stream),
                            consumer,
                            tuning,
                            this::queueDrain,
                            this::heard))
                .toList();
    this.streams = subscribe.apply(Lane.PROMPT);
    this.bulkLanes = consumer instanceof BulkConsumer ? subscribe.apply(Lane.BULK) : List.of();
  }

  /** Dials the senders. Any thread may call this. */
  public void start() {
    loop.execute(
        () -> {
          if (!(consumer instanceof Relay)) {
            streams.forEach(Subscription::spareStandby);
          }
          streams.forEach(Subscription::start);
          bulkLanes.forEach(Subscription::start);
          loop.every(TICK_NANOS, this::tick);
        });
  }

  /** Listens to these senders from now on. Any thread may call this, after {@link #start}. */
  public void sendersAre(List<List<Endpoint>> sendersByStream) {
    loop.execute(
        () -> {
          for (List<Subscription> lanes : List.of(streams, bulkLanes)) {
            for (int stream = 0; stream < lanes.size(); stream++) {
              lanes.get(stream).relist(sendersByStream.get(stream));
            }
          }
        });
  }

  /** Hangs up for good. Call on the loop, but not from within the consumer. */
  public void stop() {
    loop.end();
  }

  /** Any thread may call this. */
  public Status status() {
    return status;
  }

  /** A count that moves while the stream that is furthest behind gets records, in either lane. */
  public long slowestGains() {
    int slowest = 0;
    for (int stream = 1; stream < streams.size(); stream++) {
      if (streams.get(stream).completeThrough() < streams.get(slowest).completeThrough()) {
        slowest = stream;
      }
    }
    return streams.get(slowest).gains()
        + (bulkLanes.isEmpty() ? 0 : bulkLanes.get(slowest).gains());
  }

  /** For a {@link Relay}: whether the layer below can do with several groups at a time. */
  public void relax(boolean relaxed) {
    streams.forEach(stream -> stream.relax(relaxed));
  }

  private void heard(Message.Activity activity) {
    if (consumer instanceof Relay relay) {
      if (released != null && released.cluster() == activity.position().cluster()) {
        relay.activity(activity);
      }
    } else if (activity.lastGroups().length == streams.size()) {
      for (int stream = 0; stream < streams.size(); stream++) {
        streams.get(stream).idleIn(activity, stream);
      }
    }
  }

  private void tick() {
    Predicate<Subscription> goesOn = lane -> lane.tick(released != null);
    if (!streams.stream().allMatch(goesOn) || !bulkLanes.stream().allMatch(goesOn)) {
      streams.forEach(Subscription::preferFurthest);
      reload("no sender can continue from here");
    }
    status =
        new Status(
            released != null,
            released == null ? 0 : released.group(),
            streams.stream().map(Subscription::connectedSenders).toList(),
            streams.stream().flatMap(Subscription::unheardSenders).toList());
  }

  private void reload(String reason) {
    LOG.warn("{} loads again from snapshots: {}", self, reason);
    StreamMetrics.RELOADS.inc();
    startOver();
  }

  /** For a {@link Relay}: loads again, from where the layer below waits. */
  public void rewind() {
    LOG.info("{} loads again from an earlier group, at which the layer below waits", self);
    startOver();
  }

  private void startOver() {
    streams.forEach(Subscription::reset);
    bulkLanes.forEach(Subscription::reset);
    level = null;
    released = null;
    consumer.reset();
  }

  /**
   * Offers the consumer whatever is whole. As a task, so that all frames read in this turn of the
   * loop are handled together.
   */
  public void queueDrain() {
    if (!drainQueued) {
      drainQueued = true;
      loop.execute(
          () -> {
            drainQueued = false;
            try {
              drain();
            } catch (Mismatch e) {
              StreamMetrics.MISMATCHES.inc();
              reload(String.valueOf(e.getMessage()));
            }
          });
    }
  }

  private void drain() throws Mismatch {
    if (released == null && !loadSnapshots()) {
      reload("the snapshots come from different clusters");
      return;
    }
    List<Assembler> queues = new ArrayList<>(streams.size());
    Position frontier = null;
    for (Subscription stream : streams) {
      Assembler queue = stream.assembler();
      if (queue == null) {
        return;
      }
      queues.add(queue);
      if (frontier == null || queue.complete().group() < frontier.group()) {
        frontier = queue.complete();
      }
    }
    if (frontier == null || level == null || frontier.group() < level.group()) {
      return;
    }
    Position before = released;
    if (before == null) {
      if (!IntStream.range(0, streams.size()).allMatch(this::isLevel)) {
        return;
      }
      released = level;
      consumer.loaded(level);
    }
    release(queues, frontier);
    releaseBulk();
    if (!Objects.equals(before, released)) {
      consumer.idle();
    }
  }

  private boolean isLevel(int stream) {
    return level != null && wholeThrough(stream) >= level.group();
  }

  /** The group through which the stream is complete in both lanes. */
  private long wholeThrough(int stream) {
    long prompt = streams.get(stream).completeThrough();
    return bulkLanes.isEmpty() ? prompt : Math.min(prompt, bulkLanes.get(stream).completeThrough());
  }

  private boolean loadSnapshots() {
    for (int stream = 0; stream < streams.size(); stream++) {
      WholeGroup snapshot = streams.get(stream).takeSnapshot();
      if (snapshot != null) {
        Position position = snapshot.position();
        if (level != null && level.cluster() != position.cluster()) {
          return false;
        }
        if (level == null || position.group() > level.group()) {
          level = position;
        }
        if (!bulkLanes.isEmpty()) {
          bulkLanes.get(stream).follow(position);
        }
        consumer.load(snapshot.records());
      }
    }
    // At once and not when all are level: the groups in between may not fit in a stream's queue.
    for (int stream = 0; stream < streams.size() && level != null; stream++) {
      loadThrough(stream, Math.min(level.group(), wholeThrough(stream)));
    }
    return true;
  }

  private void loadThrough(int stream, long last) {
    Assembler queue = streams.get(stream).assembler();
    Assembler bulk = bulkLanes.isEmpty() ? null : bulkLanes.get(stream).assembler();
    while (queue != null && queue.nextGroup() <= last) {
      long group = queue.nextGroup();
      consumer.load(queue.take().records());
      if (bulk != null && bulk.nextGroup() == group) {
        consumer.load(bulk.take().records());
      }
    }
  }

  private void releaseBulk() throws Mismatch {
    if (released != null && consumer instanceof BulkConsumer taker) {
      for (Subscription lane : bulkLanes) {
        Assembler queue = lane.assembler();
        while (queue != null && queue.nextGroup() <= released.group() && taker.takesBulk()) {
          WholeGroup next = queue.take();
          if (!taker.bulk(next.position(), next.records())) {
            throw new Mismatch(next.position().group(), "bulk records were not announced");
          }
        }
      }
    }
  }

  private void release(List<Assembler> queues, Position frontier) throws Mismatch {
    while (true) {
      long next = Long.MAX_VALUE;
      for (Assembler queue : queues) {
        next = Math.min(next, queue.nextGroup());
      }
      if (next > frontier.group()) {
        break;
      }
      if (consumer instanceof BulkConsumer taker && !taker.takesGroups()) {
        return;
      }
      releaseGroup(queues, next);
    }
    if (released != null && frontier.group() > released.group()) {
      released = frontier;
      consumer.group(frontier, List.of());
    }
  }

  private void releaseGroup(List<Assembler> queues, long group) throws Mismatch {
    WholeGroup first = null;
    for (Assembler queue : queues) {
      if (queue.nextGroup() == group) {
        WholeGroup part = queue.take();
        if (first == null) {
          first = part;
        } else if (first.position().equals(part.position())) {
          first.records().addAll(part.records());
        } else {
          throw new Mismatch(group, "two streams follow different histories");
        }
      }
    }
    if (first != null) {
      released = first.position();
      consumer.group(first.position(), first.records());
    }
  }
}
