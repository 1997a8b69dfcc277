package dev.tern.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.load.BullyScripts.Act;
import dev.tern.load.BullyScripts.Script;
import dev.tern.load.Exchange.Attempt;
import dev.tern.node.Json;
import dev.tern.node.Pause;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;

/**
 * Tenants that do their worst beside the usual load, each with its own token, at every input
 * controller, and heedless of {@code Retry-After}. They keep to a few switches, so that other
 * changes can be told apart by whether they meet them. Changes that may have been saved go in a
 * client record of their own, for the checker.
 */
public final class Bullies implements AutoCloseable {
  /** Begins the name of every bully. */
  public static final String PREFIX = "bully-";

  private static final int OPERATIONS_PER_CHANGE = 2000;
  private static final int PORTS_PER_SWITCH = 2000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration LEFT_UNREAD = Duration.ofSeconds(5);

  private final ApiAccess access;
  private final List<Script> scripts;
  private final Map<String, String> tokens = new HashMap<>();
  private final Map<String, Map<Integer, Long>> statuses = new ConcurrentSkipListMap<>();
  private final Recorder recorder;
  private final HttpClient http;
  private final int crowded;

  /** Creates the bullies. From scale 0.25 up they have their full size, on ten switches. */
  public static Bullies ofAllKinds(
      ApiAccess access, LoadOptions options, List<String> switches, Path record)
      throws IOException {
    int ports = Math.clamp(Math.round(80_000 * options.scale), 100, 19_900);
    int crowded = Math.min(switches.size(), Math.ceilDiv(ports, PORTS_PER_SWITCH));
    return new Bullies(
        access, options, BullyScripts.all(switches.subList(0, crowded), ports), crowded, record);
  }

  /** Creates tenants that together ask far more of the first switch than it can write. */
  public static Bullies crowd(
      ApiAccess access, LoadOptions options, List<String> switches, Path record)
      throws IOException {
    int tenants = Math.clamp(Math.round(2400 * options.scale), 10, 600);
    return new Bullies(
        access, options, BullyScripts.crowd(switches.getFirst(), tenants), 1, record);
  }

  private Bullies(
      ApiAccess access, LoadOptions options, List<Script> scripts, int crowded, Path record)
      throws IOException {
    this.access = access;
    this.scripts = scripts;
    this.crowded = crowded;
    try (var operator = new TernClient(access, PATIENCE)) {
      for (Script script : scripts) {
        script.owns().stream()
            .gather(Gatherers.windowFixed(OPERATIONS_PER_CHANGE))
            .forEach(operator::changeAndWait);
        String path = "/v1/tenants/" + script.tenant() + "/tokens";
        tokens.put(script.tenant(), operator.call("POST", path, null).path("token").asString());
      }
    }
    var folder = new RecordFolder(record);
    recorder = new Recorder(folder.create(folder.client(options.parts)));
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(access.sslContext())
            .build();
  }

  /** How many of the first switches they keep to. */
  public int crowded() {
    return crowded;
  }

  /** Plays for so long. Returns, for each kind of bully, how many answers had each status. */
  public Map<String, Map<Integer, Long>> play(Duration time) {
    long endNanos = System.nanoTime() + time.toNanos();
    var players = new ArrayList<CompletableFuture<Void>>();
    for (Script script : scripts) {
      players.add(
          CompletableFuture.runAsync(
              () -> play(script, endNanos), Thread.ofPlatform().daemon()::start));
    }
    players.forEach(CompletableFuture::join);
    recorder.finish(1);
    return new TreeMap<>(statuses);
  }

  private void play(Script script, long endNanos) {
    var open = new Semaphore(script.atOnce());
    long gapNanos = Duration.ofSeconds(1).toNanos() / script.perSecond();
    try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      int sent = 0;
      for (long due = System.nanoTime(); due - endNanos < 0; due += gapNanos) {
        Pause.sleep(Duration.ofNanos(due - System.nanoTime()));
        if (open.tryAcquire()) {
          int turn = sent++;
          senders.execute(
              () -> {
                try {
                  send(script.tenant(), turn, script.acts().apply(turn));
                } finally {
                  open.release();
                }
              });
        }
      }
    }
  }

  private void send(String tenant, int turn, Act act) {
    int node = turn % access.api().size();
    String key = new ChangeId(tenant, turn, ChangeKind.BULLY, true).key();
    String body = Json.MAPPER.writeValueAsString(Map.of("ops", act.ops()));
    var request =
        HttpRequest.newBuilder(ApiAccess.locate(access.api().get(node), act.path()))
            .header("Authorization", "Bearer " + tokens.get(tenant))
            .timeout(PATIENCE);
    boolean saves = !act.ops().isEmpty() && !act.path().contains("dry_run");
    if (!act.ops().isEmpty()) {
      request.header("Idempotency-Key", key).POST(BodyPublishers.ofString(body));
    }
    Attempt attempt = attempt(node, request.build(), act);
    statuses
        .computeIfAbsent(
            tenant.substring(PREFIX.length()).replaceFirst("-\\d+", ""),
            _ -> new ConcurrentSkipListMap<>())
        .merge(attempt.status(), 1L, Long::sum);
    if (saves && (attempt.status() == 200 || attempt.outcomeUnknown())) {
      recorder.add(new Exchange(act.path(), key, body, tenant, attempt.sentUs(), List.of(attempt)));
    }
  }

  private Attempt attempt(int node, HttpRequest request, Act act) {
    long sentUs = WallClock.micros();
    try {
      var response = http.send(request, BodyHandlers.ofInputStream());
      String answer = "";
      try (InputStream in = response.body()) {
        if (!act.ops().isEmpty()) {
          answer = new String(in.readAllBytes(), UTF_8);
        } else if (act.readsAnswer() || response.statusCode() != 200) {
          in.transferTo(OutputStream.nullOutputStream());
        } else {
          Thread.sleep(LEFT_UNREAD);
        }
      }
      return new Attempt(node, sentUs, WallClock.micros(), response.statusCode(), answer);
    } catch (IOException | InterruptedException e) {
      return new Attempt(node, sentUs, WallClock.micros(), Attempt.NO_ANSWER, e.toString());
    }
  }

  @Override
  public void close() {
    recorder.stop();
    http.shutdownNow();
  }
}
