package dev.tern.load;

import dev.tern.client.Answer;
import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.node.Pause;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import tools.jackson.databind.JsonNode;

/**
 * The changes of {@link Load}, one to a request, as fast as they are answered or at a given rate.
 * It waits for no switch and keeps no record, so that it can outrun the input controllers.
 */
public final class ClosedLoop implements AutoCloseable {
  /** The pace of the schedule where no rate is given. It sets how many changes move a subnet. */
  private static final double NOMINAL_RATE = 50_000;

  private static final int LANES = 6;
  private static final int OPEN_REQUESTS = 3600;

  /**
   * What the measured time brought.
   *
   * @param turnedAway how many requests got a 429 or a 503, and were sent again
   * @param wrong answers that the schedule does not allow, in the whole run
   */
  public record Result(double savedPerSecond, Latency saved, long turnedAway, List<String> wrong) {}

  private final ApiAccess access;
  private final LoadOptions options;
  private final Recorder micros = new Recorder(2);
  private final List<ClosedLoopLane> lanes;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          LANES, new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());

  public ClosedLoop(ApiAccess access, LoadOptions options, List<String> switches) {
    this.access = access;
    this.options = options;
    boolean paced = options.rate != 0;
    options.rate = paced ? options.rate : NOMINAL_RATE;
    try (var client = new TernClient(access)) {
      Load.prepareOutside(client, options, switches);
    }
    lanes =
        IntStream.range(0, LANES)
            .mapToObj(
                i ->
                    new ClosedLoopLane(
                        access,
                        loops.next(),
                        new Workload(options, switches, i, LANES),
                        "lane-" + i,
                        OPEN_REQUESTS / LANES,
                        paced,
                        micros))
            .toList();
  }

  public void populate() {
    lanes.stream().map(ClosedLoopLane::populate).toList().forEach(CompletableFuture::join);
  }

  /** Runs the two tasks as the measured time begins and ends. */
  public Result run(Runnable onMeasuring, Runnable onMeasured) {
    lanes.forEach(ClosedLoopLane::start);
    Pause.sleep(options.warmUp);
    onMeasuring.run();
    micros.reset();
    long turnedAwayBefore = turnedAway();
    long start = System.nanoTime();
    Pause.sleep(options.duration);
    Histogram saved = micros.getIntervalHistogram();
    double seconds = (System.nanoTime() - start) / 1e9;
    long turnedAway = turnedAway() - turnedAwayBefore;
    onMeasured.run();
    lanes.stream().map(ClosedLoopLane::finish).toList().forEach(CompletableFuture::join);
    List<String> wrong = new ArrayList<>();
    lanes.forEach(lane -> wrong.addAll(lane.wrong()));
    access.api().forEach(node -> readBack(node, wrong));
    return new Result(saved.getTotalCount() / seconds, Latency.of(saved), turnedAway, wrong);
  }

  private long turnedAway() {
    return lanes.stream().mapToLong(ClosedLoopLane::turnedAway).sum();
  }

  /** The node must show the ports that were changed last as their last changes left them. */
  private void readBack(URI node, List<String> wrong) {
    try (var client = new TernClient(new ApiAccess(List.of(node), access.token(), access.ca()))) {
      for (Edit edit : lanes.stream().flatMap(lane -> lane.lastOfPorts().stream()).toList()) {
        JsonNode op = edit.ops().getFirst();
        Answer read = client.once(edit.subject());
        boolean right =
            edit.kind() == ChangeKind.PORT_DELETE
                ? read.status() == 404
                : read.ok()
                    && (!op.has("switch") || op.get("switch").equals(read.json().get("switch")));
        if (!right) {
          wrong.add("after " + op + ", " + node + " shows " + read.text());
        }
      }
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
