package dev.tern.load;

import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Pause;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Writes the client record and tallies it, on its own thread. When its queue is full the lanes
 * wait, which shows as send lag: nothing is left out of the record.
 */
final class Recorder {
  private final BlockingQueue<Exchange> queue = new ArrayBlockingQueue<>(1 << 17);
  private final CompletableFuture<Void> written;
  private volatile boolean finishing;

  private final Histogram answerUs = new Histogram(3);
  private final Histogram sendLagUs = new Histogram(3);
  private final Histogram refusalUs = new Histogram(3);
  private final Map<String, Long> statuses = new TreeMap<>();
  private long changes;
  private long retried;
  private long reads;
  private @Nullable String firstFailure;

  Recorder(BufferedWriter out) {
    written = CompletableFuture.runAsync(() -> write(out), Thread.ofPlatform().daemon()::start);
  }

  void add(Exchange exchange) {
    while (!queue.offer(exchange) && !written.isDone()) {
      Pause.sleep(Duration.ofMillis(1));
    }
  }

  /** Call once all exchanges are added. Throws if the record could not be written. */
  LoadSummary finish(double seconds) {
    stop();
    written.join();
    return new LoadSummary(
        changes,
        answerUs.getTotalCount(),
        changes / seconds,
        retried,
        reads,
        statuses,
        Latency.of(answerUs),
        Latency.of(sendLagUs),
        Latency.of(refusalUs),
        firstFailure);
  }

  void stop() {
    finishing = true;
  }

  private void write(BufferedWriter out) {
    try (out) {
      var batch = new ArrayList<Exchange>();
      while (!finishing || !queue.isEmpty()) {
        // Polling spares the lanes a wake-up call for every exchange.
        Pause.sleep(Duration.ofMillis(10));
        queue.drainTo(batch);
        for (Exchange exchange : batch) {
          RecordFolder.append(out, exchange);
          tally(exchange);
        }
        batch.clear();
        out.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the client record", e);
    }
  }

  private void tally(Exchange exchange) {
    if (exchange.key() == null) {
      reads++;
      return;
    }
    if (!ChangeId.parse(exchange.key()).orElseThrow().measured()) {
      return;
    }
    changes++;
    retried += exchange.attempts().size() > 1 ? 1 : 0;
    for (Attempt attempt : exchange.attempts()) {
      statuses.merge(label(attempt), 1L, Long::sum);
      if (attempt.status() == 429) {
        refusalUs.recordValue(Math.max(0, attempt.answeredUs() - attempt.sentUs()));
      }
    }
    exchange.attempts().stream()
        .mapToLong(Attempt::sentUs)
        .min()
        .ifPresent(sent -> sendLagUs.recordValue(Math.max(0, sent - exchange.scheduledUs())));
    exchange.attempts().stream()
        .filter(attempt -> attempt.status() == 200)
        .min(Comparator.comparingLong(Attempt::answeredUs))
        .ifPresentOrElse(
            saved -> answerUs.recordValue(Math.max(0, saved.answeredUs() - exchange.scheduledUs())),
            () ->
                firstFailure =
                    firstFailure != null ? firstFailure : PendingRequest.failure(exchange));
  }

  private static String label(Attempt attempt) {
    return attempt.status() == Attempt.NO_ANSWER ? "none" : Integer.toString(attempt.status());
  }
}
