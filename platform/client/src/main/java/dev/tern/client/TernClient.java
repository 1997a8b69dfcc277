package dev.tern.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.node.Json;
import dev.tern.node.http.RepeatedKey;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A blocking, thread-safe client of the API. Every write carries an idempotency key, so a request
 * can go to another input controller whenever one fails or is slow, and still applies once.
 *
 * <p>A path includes its query. A body is JSON text, as a {@code String} or {@code byte[]}, or any
 * value that Jackson can write. Calls throw {@link UnavailableException} when patience runs out,
 * and all but {@link #send} throw {@link RefusedException} on an error status.
 */
public final class TernClient implements AutoCloseable {
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(15);
  private static final Duration SILENCE = Duration.ofSeconds(1);

  private volatile ApiAccess access;
  private final Patience patience;
  private final HttpClient http;
  private final AtomicInteger lastAnswered = new AtomicInteger();
  private final AtomicInteger saved = new AtomicInteger();
  private volatile @Nullable RepeatedKey repeatedKey;

  /** The keys of refused writes of which another try may still be applied, and since when. */
  private final Map<String, Instant> keysInDoubt = new ConcurrentHashMap<>();

  private final InstantSource clock;

  public TernClient(ApiAccess access) {
    this(access, DEFAULT_PATIENCE);
  }

  /** A client whose every call ends within {@code patience}, waits at the server included. */
  public TernClient(ApiAccess access, Duration patience) {
    this(access, Patience.atMost(patience));
  }

  public TernClient(ApiAccess access, Patience patience) {
    this(access, patience, InstantSource.system());
  }

  TernClient(ApiAccess access, Patience patience, InstantSource clock) {
    this.clock = clock;
    this.access = access;
    this.patience = patience;
    this.http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(3))
            .sslContext(access.sslContext())
            .build();
  }

  public ApiAccess access() {
    return access;
  }

  /** Makes later calls with another token. */
  public void useToken(String token) {
    ApiAccess old = access;
    access = new ApiAccess(old.api(), token, old.ca());
  }

  /**
   * Says that an earlier client may have saved a change under this key, as its message gave it. No
   * call then gives up with the word that nothing was applied.
   */
  public void repeats(String idempotencyKey) {
    repeatedKey = RepeatedKey.parse(idempotencyKey);
  }

  /** Escapes a name for use as one path segment or query value. */
  public static String escape(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  public JsonNode get(String path) {
    return call("GET", path, null);
  }

  /** Saves one change. */
  public JsonNode change(List<?> ops) {
    return call("POST", "/v1/changes", Map.of("ops", ops));
  }

  /** Saves one change and waits for its switches; the answer's {@code installed} tells. */
  public JsonNode changeAndWait(List<?> ops) {
    return call("POST", "/v1/changes?wait=installed", Map.of("ops", ops));
  }

  public JsonNode call(String method, String path, @Nullable Object body) {
    return send(method, path, body, UUID.randomUUID().toString()).orThrow().json();
  }

  /** Sends a request under the caller's own idempotency key, and returns any final answer. */
  public Answer send(String method, String path, @Nullable Object body, String idempotencyKey) {
    return send(method, path, body, idempotencyKey, _ -> false);
  }

  /** The same, but a refusal that is {@code unkept} for the key stands only if no other try can. */
  public Answer send(
      String method,
      String path,
      @Nullable Object body,
      String idempotencyKey,
      Predicate<Answer> unkept) {
    CallEffect effect =
        method.equals("GET") || path.contains("dry_run=true") ? CallEffect.NONE : CallEffect.ONCE;
    return send(method, path, body, effect, idempotencyKey, unkept, SILENCE);
  }

  /** A write that may have taken steps whatever its error, as a change of members may. */
  public JsonNode callStepwise(String method, String path, @Nullable Object body) {
    return send(
            method,
            path,
            body,
            CallEffect.STEPWISE,
            UUID.randomUUID().toString(),
            _ -> false,
            SILENCE)
        .orThrow()
        .json();
  }

  /** A GET that is much work, so each controller gets its share of the patience to begin. */
  public byte[] download(String path) {
    Duration share = patience.time().dividedBy(access.api().size());
    Duration silence = Collections.min(List.of(share, DEFAULT_PATIENCE));
    return send("GET", path, null, CallEffect.NONE, "", _ -> false, silence).orThrow().body();
  }

  private Answer send(
      String method,
      String path,
      @Nullable Object body,
      CallEffect effect,
      String idempotencyKey,
      Predicate<Answer> unkept,
      Duration silence) {
    byte[] bytes =
        switch (body) {
          case null -> new byte[0];
          case byte[] raw -> raw;
          case String text -> text.getBytes(UTF_8);
          default -> Json.MAPPER.writeValueAsBytes(body);
        };
    boolean writes = effect != CallEffect.NONE;
    HttpRequest.Builder request = authorized().method(method, BodyPublishers.ofByteArray(bytes));
    if (!method.equals("GET")) {
      request.header("Content-Type", "application/json").header(RepeatedKey.HEADER, idempotencyKey);
    }
    List<HttpRequest> copies =
        access.api().stream()
            .map((URI base) -> request.uri(ApiAccess.locate(base, path)).build())
            .toList();
    var tries =
        new Failover(
            http,
            copies,
            lastAnswered,
            effect,
            Proof.of(method, path),
            idempotencyKey,
            patience,
            silence,
            clock);
    Instant inDoubt = writes ? keysInDoubt.get(idempotencyKey) : null;
    if (inDoubt != null) {
      tries.followsOneInDoubt(inDoubt);
    }
    Answer answer = tries.run(unkept, saved, repeatedKey);
    if (writes && !answer.ok() && tries.leftOneInDoubt()) {
      keysInDoubt.put(idempotencyKey, tries.doubtBegan());
    }
    if (writes && answer.ok()) {
      saved.incrementAndGet();
    }
    return answer;
  }

  /** One GET at the first controller, with no second try, as a health check needs. */
  public Answer once(String path) {
    var request =
        authorized()
            .uri(ApiAccess.locate(access.api().getFirst(), path))
            .timeout(patience.time())
            .build();
    try {
      var response = http.sendAsync(request, BodyHandlers.ofByteArray()).join();
      return new Answer(response.statusCode(), response.body(), Proof.of("GET", path));
    } catch (CompletionException e) {
      throw new UnavailableException(request.uri() + ": " + e.getCause(), false, false, null);
    }
  }

  private HttpRequest.Builder authorized() {
    return HttpRequest.newBuilder().header("Authorization", "Bearer " + access.token());
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
