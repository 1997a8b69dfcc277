package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.client.Patience;
import dev.tern.client.TernClient;
import dev.tern.node.Pause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ObjectNode;

/**
 * Well-behaved tenants beside the usual load. They wait as the command line does, and time each
 * change from its first sending to the answer "installed". They need nothing but the API, so they
 * can time any release.
 *
 * <p>Two of them are bystanders, one on the switches that others crowd and one elsewhere. Each
 * takes a rule out of a group and puts it back, and disables a port and enables it, over and over.
 */
public final class HonestTenants implements AutoCloseable {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
  private static final Duration GIVE_UP_AFTER = Duration.ofMinutes(5);
  private static final Duration BYSTANDERS_PAUSE = Duration.ofMillis(50);
  private static final int OPERATIONS_PER_CHANGE = 2000;
  private static final int BYSTANDERS_RULES = 100;
  private static final int BYSTANDERS_SWITCHES = 10;

  private final ApiAccess access;
  private final List<TernClient> clients = new ArrayList<>();
  private final List<Runnable> bystanders = new ArrayList<>();
  private final Map<String, Histogram> times = new LinkedHashMap<>();
  private final AtomicLong refusals = new AtomicLong();
  private final TernClient operator;
  private volatile boolean watching;

  /** Creates the bystanders. The first {@code crowded} switches are the ones that others crowd. */
  public HonestTenants(ApiAccess access, List<String> switches, int crowded) {
    this.access = access;
    operator = client(access.token());
    addBystander("other", switches.subList(crowded, switches.size()).reversed());
    addBystander("same", switches.subList(0, crowded));
  }

  TernClient operator() {
    return operator;
  }

  /** Creates a tenant, untimed, and returns a client with its own token. */
  TernClient found(String tenant, List<ObjectNode> owns) {
    owns.stream()
        .gather(Gatherers.windowFixed(OPERATIONS_PER_CHANGE))
        .forEach(operator::changeAndWait);
    String path = "/v1/tenants/" + tenant + "/tokens";
    return client(operator.call("POST", path, null).path("token").asString());
  }

  private TernClient client(String token) {
    var patience =
        new Patience(
            GIVE_UP_AFTER, false, wait -> refusals.addAndGet(wait.status() == 429 ? 1 : 0));
    clients.add(new TernClient(new ApiAccess(access.api(), token, access.ca()), patience));
    return clients.getLast();
  }

  private void addBystander(String where, List<String> switches) {
    if (switches.isEmpty()) {
      return;
    }
    var ops = new Ops("bystander-" + where);
    List<ObjectNode> owns = ops.founding(1);
    owns.add(ops.group("guard", BYSTANDERS_RULES, 22, 22));
    for (int i = 0; i < BYSTANDERS_SWITCHES; i++) {
      owns.add(ops.port(i, switches.get(i % switches.size())));
      owns.getLast().putArray("security_groups").add("guard");
    }
    TernClient client = found(ops.tenant(), owns);
    List<ObjectNode> cycle =
        List.of(
            ops.group("guard", BYSTANDERS_RULES - 1, 22, 22),
            ops.group("guard", BYSTANDERS_RULES, 22, 22),
            ops.patchPort(0).put("enabled", false),
            ops.patchPort(0).put("enabled", true));
    List<String> labels = List.of(HonestTimes.revocation(where), HonestTimes.grant(where));
    labels.forEach(this::histogram);
    bystanders.add(
        () -> {
          int turn = 0;
          do {
            change(labels.get(turn % 2), client, List.of(cycle.get(turn++ % cycle.size())));
            Pause.sleep(BYSTANDERS_PAUSE);
          } while (watching);
        });
  }

  /** Has the bystanders at work for as long as {@code work} takes. */
  public <T> T beside(Supplier<T> work) {
    refusals.set(0);
    watching = true;
    List<CompletableFuture<Void>> playing =
        bystanders.stream()
            .map(each -> CompletableFuture.runAsync(each, Thread.ofPlatform().daemon()::start))
            .toList();
    try {
      return work.get();
    } finally {
      watching = false;
      playing.forEach(CompletableFuture::join);
    }
  }

  /** Sends one change until it is installed, and records how long that took. */
  void change(String label, TernClient client, List<ObjectNode> ops) {
    long startNanos = System.nanoTime();
    String path = "/v1/changes?wait=installed&timeout=" + LONGEST_WAIT.toSeconds() + "s";
    if (!client.call("POST", path, Map.of("ops", ops)).path("installed").asBoolean(false)) {
      throw new IllegalStateException(
          "a change was saved, but not installed in a minute: " + label);
    }
    long micros = (System.nanoTime() - startNanos) / 1000;
    synchronized (this) {
      histogram(label).recordValue(micros);
    }
  }

  private synchronized Histogram histogram(String label) {
    return times.computeIfAbsent(label, _ -> new Histogram(3));
  }

  /** The times so far, with those of whole jobs. */
  public synchronized HonestTimes times(Map<String, Double> jobSeconds) {
    var changes = new LinkedHashMap<String, Latency>();
    times.forEach((label, micros) -> changes.put(label, Latency.of(micros)));
    return new HonestTimes(jobSeconds, changes, refusals.get());
  }

  @Override
  public void close() {
    clients.forEach(TernClient::close);
  }
}
