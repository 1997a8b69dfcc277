package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.node.Pause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Creates tenants, remembers each acknowledgement, and later holds a controller to them. */
final class Ledger {
  private final TernClient client;
  private final AtomicInteger next = new AtomicInteger();
  private final Map<String, Long> revisions = new ConcurrentHashMap<>();

  Ledger(TernClient client) {
    this.client = client;
  }

  /** Carries on from another ledger, through another client. */
  Ledger(TernClient client, Ledger earlier) {
    this(client);
    next.set(earlier.next.get());
    revisions.putAll(earlier.revisions);
  }

  /** A change that fails if it is applied a second time. */
  static Map<String, Object> create(String tenant) {
    return Map.of("op", "put", "kind", "tenant", "name", tenant, "if_revision", 0);
  }

  /** Saves one change, of this many tenants. */
  void write(int tenants) {
    List<Map<String, Object>> ops = new ArrayList<>();
    while (ops.size() < tenants) {
      ops.add(create("ledger-" + next.incrementAndGet()));
    }
    client.change(ops).path("resources").forEach(saved -> note(revisions, saved));
  }

  /** Writes without pause from before the work begins until after it ends. */
  void writeDuring(Runnable work) {
    var done = new AtomicBoolean();
    write(1);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                write(1);
                Pause.sleep(Duration.ofMillis(5));
              }
            },
            Thread.ofPlatform()::start);
    try {
      work.run();
    } finally {
      done.set(true);
    }
    writer.join();
    write(1);
  }

  /** Asserts that the controllers behind this client hold just what was acknowledged. */
  void check(TernClient reader) {
    Map<String, Long> found = new TreeMap<>();
    String after = "";
    do {
      JsonNode page = reader.get("/v1/tenants" + after);
      page.path("items").forEach(tenant -> note(found, tenant));
      after = page.hasNonNull("next") ? "?after=" + page.get("next").asString() : "";
    } while (!after.isEmpty());
    found.keySet().removeIf(name -> !name.startsWith("ledger-"));
    assertThat(found).isNotEmpty().isEqualTo(new TreeMap<>(revisions));
  }

  private static void note(Map<String, Long> revisions, JsonNode tenant) {
    revisions.put(tenant.path("name").asString(), tenant.path("revision").asLong());
  }
}
