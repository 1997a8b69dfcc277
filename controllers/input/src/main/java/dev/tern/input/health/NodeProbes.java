package dev.tern.input.health;

import dev.tern.model.Resource;
import dev.tern.node.CertificateExpiries;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Identity;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.Tls;
import dev.tern.node.http.AdminRoutes;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Asks controllers for their {@code /status}, when an operator or a duty needs it. Callers share a
 * probe that is under way. Thread-safe.
 */
public final class NodeProbes implements AutoCloseable {
  static final String UNREACHABLE = "unreachable";

  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** A process's first TLS handshakes run on cold code. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(2);

  /**
   * A request outlasts its caller's patience. One that is cut short loses its connection, and a new
   * one to a distant node would then never be made in time.
   */
  private static final Duration REQUEST = Duration.ofSeconds(5);

  private final ClusterFile cluster;
  private final Supplier<Stream<Resource>> switches;
  private final @Nullable Tls tls;
  private final CompletableFuture<HttpClient> http = new CompletableFuture<>();
  private final Map<String, CompletableFuture<Optional<JsonNode>>> latest = new HashMap<>();

  public NodeProbes(ClusterFile cluster, @Nullable Tls tls, Supplier<Stream<Resource>> switches) {
    this.switches = switches;
    this.cluster = cluster;
    this.tls = tls;
  }

  /** Makes the HTTP client in the background, which is slow on cold code. Probes wait for it. */
  public void start() {
    var _ = http.completeAsync(this::client);
  }

  private HttpClient client() {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (tls != null) {
      builder.sslContext(tls.jdkClient());
    }
    return builder.build();
  }

  /** Gives the node's status, or nothing if it does not answer soon. */
  public synchronized CompletableFuture<Optional<JsonNode>> ask(Member member) {
    return latest.compute(
        member.name(),
        (_, last) ->
            last == null
                ? probe(member, FIRST_PATIENCE)
                : last.isDone() ? probe(member, PATIENCE) : last);
  }

  private CompletableFuture<Optional<JsonNode>> probe(Member member, Duration patience) {
    HttpRequest request = HttpRequest.newBuilder(address(member)).timeout(REQUEST).build();
    return http.thenCompose(
            client ->
                client
                    .sendAsync(request, BodyHandlers.ofByteArray())
                    .copy()
                    .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS))
        .thenApply(
            response ->
                Optional.of(withWarning(member, response))
                    .filter(status -> response.statusCode() == 200 && isOf(member, status)))
        .exceptionally(failure -> Tls.outOfDate(failure).map(NodeProbes::unreachable));
  }

  /** Another node may have taken the address. Input controllers of older releases give no name. */
  private static boolean isOf(Member member, JsonNode status) {
    return status.path("name").stringValue(member.name()).equals(member.name());
  }

  /** Stands in for the status of a node that gave none, for a known reason. */
  public static JsonNode unreachable(String why) {
    return Json.MAPPER.createObjectNode().put("state", UNREACHABLE).put("detail", why);
  }

  private JsonNode withWarning(Member member, HttpResponse<byte[]> response) {
    JsonNode status = Json.MAPPER.readTree(response.body());
    return withWarning(
        status,
        status
            .optional(AdminRoutes.CERTIFICATE_ENDS)
            .map(end -> Instant.parse(end.asString()))
            .or(() -> response.sslSession().map(session -> Identity.of(session).expires()))
            .flatMap(end -> warnOfNode(member.name(), end)));
  }

  /** The same for this node, which is not probed. */
  public JsonNode withOwnWarning(String name, JsonNode status) {
    return withWarning(status, CertificateExpiries.end(name).flatMap(end -> warnOfNode(name, end)));
  }

  /** Open links outlast a certificate, and no new one is made with it. */
  private static Optional<String> warnOfNode(String name, Instant end) {
    String care = end.isBefore(Instant.now()) ? ", and restart no controller until then" : "";
    return CertificateExpiries.warning(name, end).map(warning -> warning + care);
  }

  /** A node that has nothing else to say is shown with the certificates that end soon. */
  private JsonNode withWarning(JsonNode status, Optional<String> own) {
    if (status instanceof ObjectNode fields && !status.hasNonNull("detail")) {
      Stream.of(
              own.or(() -> CertificateExpiries.warning(CertificateExpiries.AUTHORITY)),
              status.optional(AdminRoutes.EXPIRING_SWITCH).flatMap(this::warnOfSwitch))
          .flatMap(Optional::stream)
          .reduce((one, other) -> one + "; " + other)
          .ifPresent(warnings -> fields.put("detail", warnings));
    }
    return status;
  }

  private Optional<String> warnOfSwitch(JsonNode reported) {
    var first = Json.MAPPER.treeToValue(reported, CertificateExpiries.OfSwitch.class);
    return switches
        .get()
        .filter(node -> node.key() == first.key())
        .findAny()
        .flatMap(
            node ->
                CertificateExpiries.warning("switch " + node.name(), Instant.parse(first.ends())));
  }

  public URI address(Member member) {
    Endpoint at = cluster.endpoint(member, Member.Service.HTTP);
    try {
      return new URI(
          at.tls() ? "https" : "http",
          null,
          Tls.nameOf(at.host()),
          at.port(),
          "/status",
          null,
          null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(member.name() + " has a bad host: " + at.host(), e);
    }
  }

  @Override
  public void close() {
    http.thenAccept(HttpClient::shutdownNow);
  }
}
