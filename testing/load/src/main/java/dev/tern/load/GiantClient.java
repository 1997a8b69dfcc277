package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Sends the giant's changes, times them, and records them for the checker. One thread calls it. */
final class GiantClient implements AutoCloseable {
  /** As many as an autoscaler has under way. A change that waits for room is timed all the same. */
  private static final int AT_ONCE = 256;

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("giant", true), EpollIoHandler.newFactory())
          .next();
  private final String source = "giant-" + Long.toString(WallClock.micros(), Character.MAX_RADIX);
  private final Semaphore room = new Semaphore(AT_ONCE);
  private final AtomicLong refusals = new AtomicLong();
  private final TernClient client;
  private final Recorder recorder;
  private final Courier courier;
  private long sequence;

  // The loop writes these while a change is under way, and the caller reads them when none is.
  private final Histogram micros = new Histogram(3);
  private long lastGroup;
  private volatile @Nullable String failure;

  GiantClient(ApiAccess access, BufferedWriter record) {
    client = new TernClient(access, PATIENCE);
    recorder = new Recorder(record);
    courier = new Courier(access, loop, AT_ONCE, this::record);
  }

  boolean tenantExists() {
    return client.send("GET", "/v1/tenants/" + GiantTenant.NAME, null, "").status() == 200;
  }

  /** Returns once the change is on its way. {@code onOutcome} runs on another thread. */
  void send(ChangeKind kind, List<ObjectNode> ops, boolean wait, long dueUs, Runnable onOutcome) {
    var request =
        new PendingRequest(
            wait ? "/v1/changes?wait=installed" : "/v1/changes",
            new ChangeId(source, sequence++, kind, false).key(),
            Json.MAPPER.writeValueAsString(Map.of("ops", ops)),
            GiantTenant.NAME,
            dueUs,
            dueUs + PATIENCE.toMillis() * 1000,
            outcome -> {
              note(outcome, dueUs);
              onOutcome.run();
              room.release();
            });
    requireAllSaved();
    room.acquireUninterruptibly();
    loop.execute(() -> courier.send(request));
  }

  private void note(@Nullable Attempt outcome, long dueUs) {
    if (outcome == null || outcome.status() != 200) {
      failure = outcome == null ? "it was turned away for two minutes" : outcome.answer();
      return;
    }
    micros.recordValue(Math.max(0, outcome.answeredUs() - dueUs));
    lastGroup = Math.max(lastGroup, Json.MAPPER.readTree(outcome.answer()).path("group").asLong());
  }

  private void record(Exchange exchange) {
    refusals.addAndGet(exchange.attempts().stream().filter(it -> it.status() == 429).count());
    recorder.add(exchange);
  }

  private void requireAllSaved() {
    if (failure != null) {
      throw new IllegalStateException("a change of the giant was not saved: " + failure);
    }
  }

  /** Returns once all that was sent is installed. */
  void awaitInstalled() {
    room.acquireUninterruptibly(AT_ONCE);
    room.release(AT_ONCE);
    requireAllSaved();
    String path = "/v1/groups/" + lastGroup + "?wait=installed&timeout=60s";
    if (!client.get(path).path("installed").asBoolean(false)) {
      throw new IllegalStateException("group " + lastGroup + " was not installed in a minute");
    }
  }

  /** Times the changes that {@code sending} sends, until all are installed. */
  GiantStep.Played time(GiantStep step, int ports, Runnable sending) {
    micros.reset();
    refusals.set(0);
    long fromUs = WallClock.micros();
    sending.run();
    awaitInstalled();
    return new GiantStep.Played(
        step, ports, fromUs, WallClock.micros(), Latency.of(micros), refusals.get());
  }

  /** Completes the record. */
  void finish() {
    loop.submit(courier::hangUp).syncUninterruptibly();
    recorder.finish(1);
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    recorder.stop();
    client.close();
  }
}
