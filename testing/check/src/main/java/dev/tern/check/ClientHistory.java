package dev.tern.check;

import dev.tern.load.Exchange;
import dev.tern.load.RecordFolder;
import dev.tern.node.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** All that the clients sent and got. Their times must come from one clock. */
final class ClientHistory {
  /**
   * An answered read.
   *
   * @param atLeast the highest group that had been acknowledged when it was sent
   * @param resource null if the answer was 404
   */
  record Read(String path, String tenant, long atLeast, @Nullable JsonNode resource) {}

  private final Map<String, SentChange> changes = new ConcurrentHashMap<>();
  private final Queue<Exchange> readExchanges = new ConcurrentLinkedQueue<>();

  /** At each time that it rose, the highest group acknowledged so far. */
  private final TreeMap<Long, Long> acknowledged = new TreeMap<>();

  private final Findings findings;

  ClientHistory(List<Path> files, Findings findings) throws IOException {
    this.findings = findings;
    for (Path file : files) {
      try (Stream<String> lines = RecordFolder.lines(file)) {
        lines
            .gather(Gatherers.windowFixed(4096))
            .forEach(some -> some.parallelStream().forEach(line -> add(file, line)));
      }
    }
    changes.values().stream()
        .filter(SentChange::acknowledged)
        .sorted((a, b) -> Long.compare(a.answeredUs(), b.answeredUs()))
        .forEach(
            change -> {
              if (change.group() > acknowledgedBefore(Long.MAX_VALUE)) {
                acknowledged.put(change.answeredUs(), change.group());
              }
            });
  }

  private void add(Path file, String line) {
    try {
      Exchange exchange = Json.MAPPER.readValue(line, Exchange.class);
      String key = exchange.key();
      if (key == null) {
        readExchanges.add(exchange);
      } else {
        changes.put(key, SentChange.of(key, exchange, findings));
      }
    } catch (JacksonException e) {
      findings.add(Promise.EVIDENCE, file + " has a damaged line: " + e.getOriginalMessage());
    }
  }

  @Nullable SentChange change(String key) {
    return changes.get(key);
  }

  Collection<SentChange> changes() {
    return changes.values();
  }

  long acknowledgedBefore(long timeUs) {
    Map.Entry<Long, Long> before = acknowledged.lowerEntry(timeUs);
    return before == null ? 0 : before.getValue();
  }

  /** Whether a port is up does not follow from the committed order. */
  static void withoutUp(@Nullable JsonNode resource) {
    if (resource instanceof ObjectNode fields) {
      fields.remove(List.of("up", "up_stale"));
    }
  }

  List<Read> reads() {
    var reads = new ArrayList<Read>();
    for (Exchange exchange : readExchanges) {
      for (Exchange.Attempt attempt : exchange.attempts()) {
        if (attempt.status() == 200 || attempt.status() == 404) {
          JsonNode resource =
              attempt.status() == 200 ? Json.MAPPER.readTree(attempt.answer()) : null;
          withoutUp(resource);
          reads.add(
              new Read(
                  exchange.path(),
                  exchange.tenant(),
                  acknowledgedBefore(attempt.sentUs()),
                  resource));
        }
      }
    }
    return reads;
  }
}
