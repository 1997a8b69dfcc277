package dev.tern.stream;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;

/** What this process's streams have done. */
final class StreamMetrics {
  static final CounterDataPoint RECORDS_SENT = counter("records_sent", "Records sent.");
  static final CounterDataPoint MARKERS_SENT = counter("markers_sent", "Markers sent.");
  static final CounterDataPoint BYTES_SENT = counter("sent_bytes", "Bytes of records and markers.");
  static final CounterDataPoint WRITES = counter("writes", "Socket writes of records and markers.");
  static final CounterDataPoint GROUPS = counter("groups", "Whole groups with records received.");
  static final CounterDataPoint DUPLICATES =
      counter("duplicate_records", "Records dropped because another copy came first.");
  static final CounterDataPoint SPLIT_GROUPS =
      counter("split_groups", "Groups whose records came from more than one sender.");
  static final CounterDataPoint EARLY_MARKERS =
      counter("early_markers", "Groups whose marker came before their last record.");
  static final CounterDataPoint MISMATCHES =
      counter("mismatches", "Times that records, markers or chains disagreed. Should stay 0.");
  static final CounterDataPoint RELOADS =
      counter("reloads", "Times that a loaded receiver had to start again from snapshots.");

  private StreamMetrics() {}

  private static Counter counter(String name, String help) {
    return Counter.builder().name("tern_stream_" + name).help(help).withoutExemplars().register();
  }
}
