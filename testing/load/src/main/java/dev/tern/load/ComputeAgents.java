package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import dev.tern.node.Pause;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Compute agents, each of which keeps a copy of one switch's ports as the manual says: it lists
 * them, follows the events, and goes to the next input controller when one fails.
 */
public final class ComputeAgents implements AutoCloseable {
  private static final int THREADS = 3;
  private static final long START_MILLIS = 3000;
  private static final long LONGEST_PAUSE_MILLIS = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /**
   * How it went.
   *
   * @param late from when a change was saved until its event came
   * @param lists how often a follower had to list its ports again
   * @param wrongCopies how many differed from their switch's list in the end
   */
  public record Report(int followers, Latency late, long failures, long lists, long wrongCopies) {
    public String summary() {
      return String.format(
          Locale.ROOT,
          "%d followers: %d events, late p50 %.0f ms, p99 %.0f ms, worst %.0f ms, %d failed polls, %d lists, %d wrong copies; ",
          followers,
          late.count(),
          late.p50Ms(),
          late.p99Ms(),
          late.worstMs(),
          failures,
          lists,
          wrongCopies);
    }
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("followers", true), EpollIoHandler.newFactory());
  private final ApiAccess operator;
  private final TernClient client;
  private final List<Follower> all = new ArrayList<>();
  private final org.HdrHistogram.Recorder lateMicros = new org.HdrHistogram.Recorder(3);
  private final LongAdder failures = new LongAdder();
  private final LongAdder lists = new LongAdder();

  public ComputeAgents(ApiAccess operator) {
    this.operator = operator;
    client = new TernClient(operator, PATIENCE);
  }

  /** They are dealt to the switches, and start within a few seconds. */
  public void start(int count, List<String> switches) {
    String token =
        client
            .call("POST", "/v1/tokens?role=compute&name=followers", null)
            .path("token")
            .asString();
    var access = new ApiAccess(operator.api(), token, operator.ca());
    for (int thread = 0; thread < THREADS; thread++) {
      EventLoop loop = loops.next();
      List<NodeConnections> nodes =
          IntStream.range(0, access.api().size())
              .mapToObj(
                  node ->
                      new NodeConnections(
                          node,
                          access,
                          loop,
                          count,
                          (sent, answer) -> sent.onOutcome.accept(answer)))
              .toList();
      for (int i = thread; i < count; i += THREADS) {
        var follower = new Follower(switches.get(i % switches.size()), loop, nodes, i / THREADS);
        all.add(follower);
        var _ = loop.schedule(follower::ask, START_MILLIS * i / count, TimeUnit.MILLISECONDS);
      }
    }
  }

  /** Forgets the figures so far. */
  public void begin() {
    lateMicros.reset();
    failures.reset();
    lists.reset();
  }

  /** Call once all changes are installed. */
  public Report finish() {
    Map<String, Map<String, Long>> truth = new HashMap<>();
    all.forEach(each -> truth.computeIfAbsent(each.listPath, path -> revisions(client.get(path))));
    var wrong = new ArrayList<>(all);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    do {
      Pause.sleep(Duration.ofMillis(100));
      wrong.removeIf(each -> each.copy.equals(truth.get(each.listPath)));
    } while (!wrong.isEmpty() && System.nanoTime() - deadline < 0);
    Histogram late = lateMicros.getIntervalHistogram();
    return new Report(all.size(), Latency.of(late), failures.sum(), lists.sum(), wrong.size());
  }

  private static Map<String, Long> revisions(JsonNode list) {
    Map<String, Long> revisions = new ConcurrentHashMap<>();
    list.path("items").forEach(port -> revisions.put(nameOf(port), port.path("revision").asLong()));
    return revisions;
  }

  private static String nameOf(JsonNode port) {
    return port.path("tenant").asString() + "/" + port.path("name").asString();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    client.close();
  }

  private final class Follower {
    private final String switchName;
    private final String listPath;
    private final EventLoop loop;
    private final List<NodeConnections> nodes;
    private volatile Map<String, Long> copy = new ConcurrentHashMap<>();
    private @Nullable String cursor;
    private int node;

    /** How many controllers have said that the cursor is too old. */
    private int gone;

    Follower(String switchName, EventLoop loop, List<NodeConnections> nodes, int node) {
      this.switchName = switchName;
      this.listPath = "/v1/switches/" + switchName + "/ports";
      this.loop = loop;
      this.nodes = nodes;
      this.node = node;
    }

    void ask() {
      String path =
          cursor == null
              ? listPath
              : "/v1/events?resources=true&wait=30s&switch=" + switchName + "&cursor=" + cursor;
      nodes
          .get(node % nodes.size())
          .send(new PendingRequest(path, null, null, "", 0, 0, this::answered), WallClock.micros());
    }

    private void answered(@Nullable Attempt answer) {
      if (loop.isShuttingDown()) {
        return;
      }
      if (answer == null || answer.status() != 200) {
        failures.increment();
        node++;
        if (answer != null && answer.status() == 410 && ++gone == nodes.size()) {
          cursor = null;
          lists.increment();
        }
        long pause = ThreadLocalRandom.current().nextLong(LONGEST_PAUSE_MILLIS);
        var _ = loop.schedule(this::ask, pause, TimeUnit.MILLISECONDS);
        return;
      }
      JsonNode page = Json.MAPPER.readTree(answer.answer());
      copy = cursor == null ? revisions(page) : copy;
      page.path("events").forEach(event -> follow(event, answer.answeredUs()));
      cursor = page.path("cursor").asString();
      gone = 0;
      ask();
    }

    private void follow(JsonNode event, long nowUs) {
      if (event.has("time")) {
        long savedUs = 1000 * Instant.parse(event.path("time").asString()).toEpochMilli();
        lateMicros.recordValue(Math.max(0, nowUs - savedUs));
      }
      for (JsonNode op : event.path("ops")) {
        JsonNode port = op.path("resource");
        var _ =
            port.path("switch").asString("").equals(switchName)
                ? copy.put(nameOf(op), port.path("revision").asLong())
                : copy.remove(nameOf(op));
      }
    }
  }
}
