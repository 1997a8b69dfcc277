package dev.tern.input.http;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.Inputs;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.api.CheckedApi.Reply;
import dev.tern.node.http.RepeatedKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Conditions and retries, on three input controllers. */
@Timeout(120)
class ConditionalRequestsTest {
  private static final String PORTS = "/v1/tenants/acme/ports/";
  private static final String PORT = "{'subnet': 'web'}";

  private static Inputs inputs;
  private static CheckedApi api;

  @BeforeAll
  static void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L));
    api = inputs.api(0);
    api.addTenant("acme");
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  private static String etag(Reply reply) {
    reply.ok();
    return reply.headers().firstValue("ETag").orElseThrow();
  }

  /** NOW is the port's tag, and OLD that of an earlier port of its name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          If-Match      | NOW             | 200 | 200 | 412
          If-Match      | "x,y", OLD ,NOW | 200 | 200 | 412
          If-Match      | *               | 200 | 200 | 412
          If-Match      | OLD             | 412 | 412 | 412
          If-Match      | W/NOW           | 412 | 412 | 412
          If-Match      | "other"         | 412 | 412 | 412
          If-None-Match | NOW             | 304 | 412 | 200
          If-None-Match | OLD, W/NOW      | 304 | 412 | 200
          If-None-Match | *               | 304 | 412 | 200
          If-None-Match | OLD             | 200 | 200 | 200
          If-Match      | 7               | 400 | 400 | 400
          If-None-Match | NOW, *          | 400 | 400 | 400
          """)
  void decidesAsTheStandardSays(String header, String value, int read, int write, int create) {
    String url = PORTS + "p";
    for (String method : List.of("PUT", "PATCH", "DELETE")) {
      String old = etag(api.send("PUT", url, PORT));
      api.send("DELETE", url, "").ok();
      String now = etag(api.send("PUT", url, PORT));
      String tags = value.replace("NOW", now).replace("OLD", old);
      String body = method.equals("DELETE") ? "" : "{'subnet': 'web', 'enabled': false}";
      CheckedApi other = inputs.api(1);
      assertThat(other.send("GET", url, "", header, tags).status()).isEqualTo(read);
      assertThat(other.send("HEAD", url, "", header, tags).status()).isEqualTo(read);
      other.send(method, url + "?dry_run=true", body, header, tags).expect(write);
      other.send(method, url, body, header, tags).expect(write);
      assertThat(api.get(url).headers().firstValue("ETag").orElse("").equals(now))
          .isEqualTo(write != 200);
      api.send("DELETE", url, "");
      other.send("PUT", url, PORT, header, tags).expect(create);
      assertThat(api.get(url).status()).isEqualTo(create == 200 ? 200 : 404);
    }
  }

  @Test
  void aWeakTagIsRefusedAsSuch() {
    String url = PORTS + "weak";
    String weak = "W/" + etag(api.send("PUT", url, PORT));
    for (String method : List.of("GET", "DELETE")) {
      assertThat(api.send(method, url, "", "If-Match", weak).expect(412).path("detail").asString())
          .contains("If-Match: a weak ETag never matches");
    }
  }

  @Test
  void aTryThatWasHeldForTooLongSavesNothing() {
    String url = PORTS + "held";
    api.send("PUT", url, PORT, "Tern-Not-After", "2020-01-01T00:00:00Z").expect(408);
    api.send("PUT", url, PORT, "Tern-Not-After", "soon").expect(400);
    api.get(url).expect(404);
    api.send("PUT", url, PORT, "Tern-Not-After", "2999-01-01T01:00:00+01:00").ok();
  }

  @Test
  void aKeyAsTheCommandPrintsItRepeatsItsChangeUntilItIsTooOld() {
    String url = PORTS + "doubted";
    Reply first = api.send("PUT", url, PORT, "Idempotency-Key", "lost");
    api.send("DELETE", url, "").ok();
    String printed = new RepeatedKey("lost", Instant.now()).toString();
    assertThat(etag(api.send("PUT", url, PORT, "Idempotency-Key", printed))).isEqualTo(etag(first));
    String old = new RepeatedKey("gone", Instant.now().minusSeconds(600)).toString();
    api.send("PUT", url, PORT, "Idempotency-Key", old).expect(408);
    api.get(url).expect(404);
  }

  @Test
  void ofManyWritersWithOneTagOneWins() {
    String url = PORTS + "raced";
    String tag = etag(api.send("PUT", url, PORT));
    List<CompletableFuture<Reply>> writes =
        IntStream.range(0, 12)
            .mapToObj(
                i -> inputs.api(i % 3).start("PATCH", url, "{'enabled': false}", "If-Match", tag))
            .toList();
    assertThat(writes)
        .map(write -> write.join().status())
        .containsOnly(200, 412)
        .containsOnlyOnce(200);
  }

  @Test
  void aRetryGetsTheFirstAnswerThoughItsConditionNoLongerHolds() {
    String url = PORTS + "retried";
    String[] headers = {"If-None-Match", "*", "Idempotency-Key", "create"};
    Reply first = api.send("PUT", url, PORT, headers);
    Reply again = inputs.api(2).send("PUT", url, PORT, headers);
    // A retry works that out afresh, and no switch lacks this change.
    assertThat(((ObjectNode) again.ok()).put("installed", false)).isEqualTo(first.ok());
    assertThat(etag(again)).isEqualTo(etag(first));
    api.send("PUT", url, PORT, "Idempotency-Key", "create").expect(409);
  }

  @Test
  void aRetryGetsTheFirstSuggestionThoughTheNamesHaveChanged() {
    api.send("PUT", PORTS + "database", PORT).ok();
    Reply first = api.send("DELETE", PORTS + "databse", "", "Idempotency-Key", "typo");
    assertThat(first.expect(404).get("cause").asString()).endsWith("did you mean \"database\"?");
    api.send("DELETE", PORTS + "database", "").ok();
    api.send("PUT", PORTS + "databse", PORT).ok();
    assertThat(
            inputs.api(1).send("DELETE", PORTS + "databse", "", "Idempotency-Key", "typo").text())
        .isEqualTo(first.text());
    assertThat(api.send("DELETE", PORTS + "database?dry_run", "").text()).contains("databse");
  }

  @Test
  void noRouteIgnoresACondition() {
    for (Routes.Route route : inputs.controller(0).routes().all()) {
      if (!route.method().equals("GET") && !route.parameters().contains("if_revision")) {
        String path = route.path().replaceAll("\\{\\w+}", "acme");
        assertThat(api.send(route.method(), path, "{}", "If-None-Match", "*").text())
            .contains("If-None-Match");
      }
    }
    for (String path : List.of("/v1/members", "/v1/groups", "/v1/openapi.json", "/healthz")) {
      assertThat(api.send("GET", path, "", "If-Match", "\"x\"").status()).isEqualTo(412);
    }
    api.send("PUT", PORTS + "p", PORT, "If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT")
        .expect(400);
    api.send("DELETE", PORTS + "none", "", "If-Match", "*").expect(404);
  }

  @Test
  void aListsTagFollowsItsItems() {
    String url = "/v1/tenants/acme/routers";
    String tag = etag(api.get(url));
    api.change("", put("network", "acme/elsewhere", "")).ok();
    assertThat(api.send("GET", url, "", "If-None-Match", tag).status()).isEqualTo(304);
    api.change("", put("router", "acme/r", "")).ok();
    assertThat(api.send("GET", url, "", "If-None-Match", tag).ok().get("items")).hasSize(1);
  }

  @Test
  void headGivesTheHeadersOfGet() {
    Reply head = api.send("HEAD", "/v1/tenants/acme", "");
    assertThat(head.text()).isEmpty();
    assertThat(head.headers()).isEqualTo(api.get("/v1/tenants/acme").headers());
  }

  @Test
  void anEncodedBodyIsRefused() {
    Reply reply = api.send("PUT", PORTS + "zipped", PORT, "Content-Encoding", "gzip");
    reply.expect(415);
    assertThat(reply.headers().firstValue("Accept-Encoding")).hasValue("identity");
    api.get(PORTS + "zipped").expect(404);
    api.send("PUT", PORTS + "zipped", PORT, "Content-Encoding", "identity").ok();
  }
}
