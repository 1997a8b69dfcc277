package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** One thread's share of a {@link ClosedLoop}. Edits of one subject are sent one at a time. */
final class ClosedLoopLane {
  private static final int POPULATE_WINDOW = 2;
  private static final int PORTS_READ_BACK = 20;
  private static final int MOST_WRONG = 5;
  private static final long RETRY_MILLIS = 50;

  /** How many edits may wait behind others of their subject, for each request that may be open. */
  private static final int MOST_BEHIND = 20;

  private final EventLoop loop;
  private final Workload workload;
  private final String source;
  private final int mostOpen;
  private final boolean paced;
  private final Recorder micros;
  private final List<NodeConnections> nodes;
  private final Map<String, ArrayDeque<Edit>> behind = new HashMap<>();
  private final LinkedHashMap<String, Edit> lastOfPorts = new LinkedHashMap<>();
  private final List<String> wrong = new ArrayList<>();
  private final LongAdder turnedAway = new LongAdder();
  private Supplier<List<Edit>> edits = List::of;
  private CompletableFuture<Void> idle = new CompletableFuture<>();
  private int window;
  private int unanswered;
  private long sequence;
  private int turn;

  ClosedLoopLane(
      ApiAccess access,
      EventLoop loop,
      Workload workload,
      String source,
      int mostOpen,
      boolean paced,
      Recorder micros) {
    this.loop = loop;
    this.workload = workload;
    this.source = source;
    this.mostOpen = mostOpen;
    this.paced = paced;
    this.micros = micros;
    nodes =
        IntStream.range(0, access.api().size())
            .mapToObj(
                i ->
                    new NodeConnections(
                        i,
                        access,
                        loop,
                        Integer.MAX_VALUE,
                        (request, answer) -> request.onOutcome.accept(answer)))
            .toList();
    loop.scheduleWithFixedDelay(
        () -> nodes.forEach(node -> node.closeOverdue(WallClock.micros())), 1, 1, TimeUnit.SECONDS);
  }

  CompletableFuture<Void> populate() {
    Iterator<Edit> all = workload.populate().iterator();
    return play(POPULATE_WINDOW, () -> all.hasNext() ? List.of(all.next()) : List.of());
  }

  void start() {
    long start = System.nanoTime();
    var _ =
        play(
            mostOpen, () -> workload.next(paced ? (System.nanoTime() - start) / 1e9 : 1e9).edits());
    if (paced) {
      loop.scheduleAtFixedRate(this::fill, 0, 1, TimeUnit.MILLISECONDS);
    }
  }

  /** Completes once every edit so far is answered. */
  CompletableFuture<Void> finish() {
    return play(0, List::of);
  }

  long turnedAway() {
    return turnedAway.sum();
  }

  /** Call once it has finished, as the next. */
  List<String> wrong() {
    return wrong;
  }

  Collection<Edit> lastOfPorts() {
    return lastOfPorts.values();
  }

  private CompletableFuture<Void> play(int open, Supplier<List<Edit>> next) {
    var done = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          window = open;
          edits = next;
          idle = done;
          fill();
        });
    return done;
  }

  private void fill() {
    while (behind.size() < window && unanswered < MOST_BEHIND * window) {
      List<Edit> due = edits.get();
      if (due.isEmpty()) {
        break;
      }
      for (Edit edit : due) {
        unanswered++;
        ArrayDeque<Edit> line = behind.putIfAbsent(edit.subject(), new ArrayDeque<>(0));
        if (line == null) {
          send(edit);
        } else {
          line.add(edit);
        }
      }
    }
    if (unanswered == 0) {
      idle.complete(null);
    }
  }

  private void send(Edit edit) {
    String key = new ChangeId(source, sequence++, edit.kind(), true).key();
    send(edit, key, Json.MAPPER.writeValueAsString(Map.of("ops", edit.ops())), WallClock.micros());
  }

  private void send(Edit edit, String key, String body, long firstUs) {
    turn = (turn + 1) % nodes.size();
    var request =
        new PendingRequest(
            "/v1/changes",
            key,
            body,
            edit.tenant(),
            firstUs,
            Long.MAX_VALUE,
            answer -> {
              if (answer == null || !answer.turnedAway() || isStale(firstUs)) {
                answered(edit, answer, firstUs);
              } else {
                turnedAway.increment();
                loop.schedule(
                    () -> send(edit, key, body, firstUs), RETRY_MILLIS, TimeUnit.MILLISECONDS);
              }
            });
    nodes.get(turn).send(request, WallClock.micros());
  }

  private static boolean isStale(long firstUs) {
    return WallClock.micros() - firstUs > TimeUnit.SECONDS.toMicros(30);
  }

  private void answered(Edit edit, @Nullable Attempt answer, long firstUs) {
    if (answer != null && answer.status() == 200) {
      micros.recordValue(Math.max(0, answer.answeredUs() - firstUs));
    } else if (wrong.size() < MOST_WRONG) {
      wrong.add("a change of " + edit.subject() + " got " + answer);
    }
    if (edit.subject().contains("/ports/")) {
      lastOfPorts.putLast(edit.subject(), edit);
      if (lastOfPorts.size() > PORTS_READ_BACK) {
        lastOfPorts.pollFirstEntry();
      }
    }
    unanswered--;
    ArrayDeque<Edit> line = behind.get(edit.subject());
    if (line == null || line.isEmpty()) {
      behind.remove(edit.subject());
    } else {
      send(line.remove());
    }
    fill();
  }
}
