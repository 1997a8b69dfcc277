package dev.tern.input.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.dialect.Dialects;
import dev.tern.node.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Calls one input controller once, with no retry, and checks every answer against the OpenAPI
 * document. In a body, single quotes stand for double ones.
 */
public record CheckedApi(URI base, String token) {
  private static final String DOCUMENT_ID = "urn:tern:openapi";
  private static final String DOCUMENT_TEXT =
      ApiDocument.strict(Assets.read("openapi.json")).toString();
  static final JsonNode DOCUMENT = Json.MAPPER.readTree(DOCUMENT_TEXT);
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDialect(
          Dialects.getOpenApi31(),
          builder ->
              builder
                  .schemas(Map.of(DOCUMENT_ID, DOCUMENT_TEXT))
                  .schemaRegistryConfig(
                      SchemaRegistryConfig.builder().formatAssertionsEnabled(true).build()));
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** One answer. */
  public record Reply(int status, HttpHeaders headers, String text) {
    public JsonNode ok() {
      return expect(200);
    }

    public JsonNode expect(int wanted) {
      assertThat(status).as(text).isEqualTo(wanted);
      return Json.MAPPER.readTree(text);
    }
  }

  public CheckedApi as(String otherToken) {
    return new CheckedApi(base, otherToken);
  }

  public Reply get(String path) {
    return send("GET", path, "");
  }

  public Reply change(String query, String... ops) {
    return send("POST", "/v1/changes" + query, body(ops));
  }

  public static String body(String... ops) {
    return "{'ops': [" + String.join(", ", ops) + "]}";
  }

  /** A put of the resource {@code tenant/name}, or of a switch or tenant {@code name}. */
  public static String put(String kind, String name, String fields) {
    return "{'op': 'put', 'kind': '%s', %s'name': '%s'%s}"
        .formatted(
            kind,
            name.contains("/") ? "'tenant': '" + name.substring(0, name.indexOf('/')) + "', " : "",
            name.substring(name.indexOf('/') + 1),
            fields.isEmpty() ? "" : ", " + fields);
  }

  /** Creates a tenant with the network {@code net} and its subnet {@code web}. */
  public JsonNode addTenant(String name) {
    return change(
            "",
            put("tenant", name, ""),
            put("network", name + "/net", ""),
            put("subnet", name + "/web", "'network': 'net', 'cidr': '10.0.0.0/16'"))
        .ok();
  }

  public String issueToken(String tenant) {
    return send("POST", "/v1/tenants/" + tenant + "/tokens", "").ok().get("token").asString();
  }

  public static List<String> strings(JsonNode list, String pointer) {
    return list.valueStream().map(item -> item.at(pointer).asString()).toList();
  }

  public Reply send(String method, String path, String body, String... headers) {
    return start(method, path, body, headers).join();
  }

  public CompletableFuture<Reply> start(
      String method, String path, String body, String... headers) {
    var request =
        HttpRequest.newBuilder(base.resolve(path))
            .method(method, BodyPublishers.ofString(body.replace('\'', '"')));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    return HTTP.sendAsync(request.build(), BodyHandlers.ofString()).thenApply(CheckedApi::check);
  }

  private static Reply check(HttpResponse<String> response) {
    String path = response.uri().getPath();
    boolean bodiless = response.statusCode() == 304 || response.request().method().equals("HEAD");
    if (path.startsWith("/v1/") && !path.endsWith("/openapi.json") && !bodiless) {
      boolean ok = response.statusCode() == 200;
      String type = ok ? "application/json" : "application/problem+json";
      assertThat(response.headers().firstValue("Content-Type")).hasValue(type);
      String at = ok ? success(response.request().method(), path) : "/components/responses/Problem";
      String schema = at + "/content/" + type.replace("/", "~1") + "/schema";
      assertThat(
              SCHEMAS
                  .getSchema(SchemaLocation.of(DOCUMENT_ID + "#" + schema))
                  .validate(Json.MAPPER.readTree(response.body())))
          .as(response.body())
          .isEmpty();
    }
    return new Reply(response.statusCode(), response.headers(), response.body());
  }

  /** Where the document describes a call's 200. */
  private static String success(String method, String path) {
    String template =
        DOCUMENT.get("paths").propertyNames().stream()
            .filter(each -> path.matches(each.replaceAll("\\{\\w+}", "[^/]+") + "/?"))
            .findFirst()
            .orElseThrow(() -> new AssertionError(path + " is not documented"));
    String at =
        "/paths/%s/%s/responses/200"
            .formatted(template.replace("/", "~1"), method.toLowerCase(Locale.ROOT));
    return DOCUMENT.at(at).path("$ref").asString("#" + at).substring(1);
  }

  /** Whether the value fits a part of the document. */
  public static boolean fits(JsonNode schema, JsonNode value) {
    return SCHEMAS
        .getSchema(schema.toString().replace("\"#/", "\"" + DOCUMENT_ID + "#/"))
        .validate(value)
        .isEmpty();
  }

  /** Whether the JSON fits one of the document's schemas. */
  static boolean fits(String schema, String json) {
    return SCHEMAS
        .getSchema(SchemaLocation.of(DOCUMENT_ID + "#/components/schemas/" + schema))
        .validate(Json.MAPPER.readTree(json.replace('\'', '"')))
        .isEmpty();
  }
}
