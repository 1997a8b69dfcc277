package dev.tern.node.http;

import dev.tern.node.CertificateExpiries;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/**
 * The routes of every controller: {@code /metrics}, {@code /healthz}, {@code /readyz} and {@code
 * /status}. They need no token, so they must name no tenant and no resource. The suppliers are
 * called on the server's threads and must not block.
 *
 * @param status gives a value that can be written as a JSON object
 * @param stuckLoop gives the name of a loop that has stopped. What that last published is stale
 */
public record AdminRoutes(
    BooleanSupplier ready, Supplier<?> status, Supplier<Optional<String>> stuckLoop)
    implements RequestHandler {
  /** The member of {@code /status} that gives the highest {@link FeatureLevel} of this release. */
  public static final String TOP_LEVEL = "top_feature_level";

  /**
   * The member of {@code /status} that gives an {@link CertificateExpiries.OfSwitch}, if there is
   * one.
   */
  public static final String EXPIRING_SWITCH = "expiring_switch";

  /**
   * The member of {@code /status} that says when the node's certificate ends. A connection may be
   * older than its renewal.
   */
  public static final String CERTIFICATE_ENDS = "certificate_ends";

  /** These are answered even on a connection for which there is no room. */
  static final Set<String> PATHS = Set.of("/metrics", "/healthz", "/readyz", "/status");

  @Override
  public void handle(Request request, Consumer<Response> respond) {
    if (!request.reads()) {
      respond.accept(Response.notAllowed(request.path(), "GET, HEAD"));
      return;
    }
    respond.accept(
        switch (request.path()) {
          case "/metrics" -> metrics();
          case "/healthz" -> Response.text(200, "alive");
          case "/readyz" ->
              ready.getAsBoolean() && stuckLoop.get().isEmpty()
                  ? Response.text(200, "ready")
                  : Response.text(503, "not ready");
          case "/status" -> Response.json(report());
          default -> Response.problem(404, "there is nothing at " + request.path());
        });
  }

  private ObjectNode report() {
    ObjectNode report = Json.MAPPER.valueToTree(status.get());
    stuckLoop
        .get()
        .ifPresent(
            loop ->
                report
                    .put("ready", false)
                    .put("detail", "its " + loop + " thread has stopped making progress"));
    CertificateExpiries.firstOfSwitches()
        .ifPresent(first -> report.putPOJO(EXPIRING_SWITCH, first));
    CertificateExpiries.end(report.path("name").asString(""))
        .ifPresent(end -> report.put(CERTIFICATE_ENDS, end.toString()));
    return report.put(TOP_LEVEL, FeatureLevel.TOP);
  }

  private static Response metrics() {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, PrometheusRegistry.defaultRegistry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
