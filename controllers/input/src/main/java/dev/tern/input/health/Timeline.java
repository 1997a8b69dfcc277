package dev.tern.input.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tern.input.clock.Duties;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** The rate and times of each of the last 60 seconds, for the status page. Thread-safe. */
public final class Timeline {
  private static final int SECONDS = 60;

  /**
   * One second. A time is null if nothing was measured in it, or if it falls among the {@code
   * overdue} samples, which were given up before they were installed.
   */
  public record Second(
      long timeMs,
      long changes,
      long overdue,
      @JsonProperty("save_p99_ms") @Nullable Double saveP99,
      @JsonProperty("install_p50_ms") @Nullable Double installP50,
      @JsonProperty("install_p99_ms") @Nullable Double installP99) {}

  private final LongAdder changes = new LongAdder();
  private final LongAdder overdue = new LongAdder();
  private final Recorder saveMicros = new Recorder(2);
  private final Recorder installMicros = new Recorder(2);
  private final ArrayDeque<Second> seconds = new ArrayDeque<>();

  public void applied(int count) {
    changes.add(count);
  }

  /** From a request's arrival here until it was saved. */
  public void saved(long nanos) {
    saveMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nanos));
  }

  /** From a group's being saved until it was confirmed. */
  public void installed(long nanos) {
    installMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nanos));
  }

  public void gaveUp() {
    overdue.increment();
  }

  public synchronized void endSecond() {
    long unfinished = overdue.sumThenReset();
    Histogram install = installMicros.getIntervalHistogram();
    seconds.addLast(
        new Second(
            System.currentTimeMillis(),
            changes.sumThenReset(),
            unfinished,
            millis(saveMicros.getIntervalHistogram(), 0, 99),
            millis(install, unfinished, 50),
            millis(install, unfinished, 99)));
    if (seconds.size() > SECONDS) {
      seconds.removeFirst();
    }
  }

  public synchronized List<Second> seconds() {
    return List.copyOf(seconds);
  }

  private static @Nullable Double millis(Histogram micros, long unfinished, double percentile) {
    long finished = micros.getTotalCount();
    double amongFinished = percentile * (finished + unfinished) / finished;
    return finished == 0 || amongFinished > 100
        ? null
        : micros.getValueAtPercentile(amongFinished) / 1000.0;
  }

  public void addTo(Duties duties) {
    duties.every(TimeUnit.SECONDS.toNanos(1), this::endSecond);
  }
}
