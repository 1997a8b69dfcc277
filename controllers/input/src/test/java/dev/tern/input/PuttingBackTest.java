package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static dev.tern.input.api.CheckedApi.strings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.input.api.CheckedApi.Reply;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads of the past, and reverts, through the API. */
@Timeout(180)
class PuttingBackTest {
  @TempDir static Path dir;
  private static Inputs inputs;
  private static CheckedApi operator;

  @BeforeAll
  static void start() {
    inputs =
        new Inputs(
            dir,
            3,
            Map.of(
                "election_timeout_ms", 2000L,
                "tenant_burst", 100_000L,
                "snapshot_after_bytes", 4096L,
                "log_segment_bytes", 16_384L));
    operator = inputs.api(0);
    operator
        .change(
            "",
            put(
                "switch",
                "hidden",
                "'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000aa', 'tunnel_ip': '192.168.7.7'"))
        .ok();
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  /** Gives the group that leaves it with so many bound ports. */
  private static long furnish(String tenant, int ports) {
    operator.addTenant(tenant);
    String fields = "'subnet': 'web', 'switch': 'hidden', 'labels': {'app': 'shop'}";
    String[] ops =
        IntStream.range(0, ports)
            .mapToObj(i -> put("port", tenant + "/p" + i, fields))
            .toArray(String[]::new);
    return operator.change("", ops).ok().get("group").asLong();
  }

  private static List<ObjectNode> ports(CheckedApi api, String tenant, String query) {
    return api.get("/v1/tenants/" + tenant + "/ports" + query)
        .ok()
        .get("items")
        .valueStream()
        .map(port -> ((ObjectNode) port).remove(List.of("up", "revision")))
        .toList();
  }

  private static Reply revert(CheckedApi api, String tenant, Object to, String... headers) {
    return api.send("POST", "/v1/tenants/" + tenant + "/revert?to=" + to, "", headers);
  }

  @Test
  void aDeletedTenantOfAThousandPortsIsReadAndPutBack() {
    long group = furnish("large", 1000);
    List<ObjectNode> before = ports(operator, "large", "");
    operator.send("DELETE", "/v1/tenants/large?cascade=true", "").ok();

    assertThat(ports(inputs.api(1), "large", "?at=" + group)).isEqualTo(before);
    assertThat(strings(operator.get("/v1/tenants?at=" + group).ok().get("items"), "/name"))
        .contains("large");
    assertThat(operator.get("/v1/tenants/large/ports/p7?at=" + group).ok().has("up")).isFalse();
    JsonNode preview = revert(operator, "large", group + "&dry_run").ok();
    assertThat(preview.get("resources")).hasSize(1003);
    operator.get("/v1/tenants/large").expect(404);

    revert(inputs.api(2), "large", group + "&if_stamp=" + preview.get("stamp").asString()).ok();

    assertThat(ports(operator, "large", "")).isEqualTo(before);
  }

  @Test
  void aRetryAnywhereGetsTheFirstAnswerAndUndoesNothingLater() {
    long group = furnish("retried", 1);
    operator.change("", put("port", "retried/mistake", "'subnet': 'web'")).ok();
    JsonNode preview = revert(operator, "retried", group + "&dry_run").ok();
    assertThat(strings(preview.get("deleted"), "/name")).containsExactly("mistake");
    String guarded = group + "&if_stamp=" + preview.get("stamp").asString();
    JsonNode plain = revert(operator, "retried", guarded, "Idempotency-Key", "a").ok();
    JsonNode idle = revert(operator, "retried", group, "Idempotency-Key", "b").ok();
    operator.change("", put("port", "retried/later", "'subnet': 'web'")).ok();

    assertThat(revert(inputs.api(1), "retried", guarded, "Idempotency-Key", "a").ok().get("group"))
        .isEqualTo(plain.get("group"));
    assertThat(revert(inputs.api(2), "retried", group, "Idempotency-Key", "b").ok().get("group"))
        .isEqualTo(idle.get("group"));
    revert(operator, "retried", guarded, "Idempotency-Key", "c").expect(412);
    revert(operator, "retried", group - 1, "Idempotency-Key", "b").expect(409);
    assertThat(ports(operator, "retried", "")).hasSize(2);
  }

  @Test
  void aRetryNamesTheSameAsNotRestoredAndARefusalIsKept() {
    long group = furnish("kept", 1);
    CheckedApi own = operator.as(operator.issueToken("kept"));
    operator.send("DELETE", "/v1/tenants/kept/ports/p0", "").ok();
    String stamp = revert(own, "kept", group + "&dry_run").ok().get("stamp").asString();
    for (int i = 0; i < 2; i++) {
      Reply reply = revert(own, "kept", group + "&if_stamp=" + stamp, "Idempotency-Key", "k");
      assertThat(strings(reply.ok().get("not_restored"), "/name")).containsExactly("p0");
    }
    revert(own, "kept", group + "&if_stamp=" + stamp, "Idempotency-Key", "late").expect(412);
    revert(own, "kept", group, "Idempotency-Key", "late").expect(409);
  }

  /** Each thousand of these ports takes 1.2 MiB. */
  @ParameterizedTest
  @CsvSource({"8, 200", "15, 413"})
  void aRevertOfLongLabelsIsSavedOrItsDryRunIsRefused(int thousands, int status, @TempDir Path own)
      throws IOException {
    try (var lone = new Inputs(own, 1, Map.of("tenant_burst", 100_000L))) {
      CheckedApi api = lone.api(0);
      api.addTenant("wordy");
      String fields =
          "'subnet': 'web', 'description': '%1$s', 'labels': {'a': '%1$s', 'b': '%1$s', 'c': '%1$s', 'd': '%1$s'}"
              .formatted("x".repeat(250));
      long group = 0;
      for (int part = 0; part < thousands; part++) {
        String[] ops =
            IntStream.range(1000 * part, 1000 * (part + 1))
                .mapToObj(i -> put("port", "wordy/p" + i, fields))
                .toArray(String[]::new);
        group = api.change("", ops).ok().get("group").asLong();
      }
      api.send("DELETE", "/v1/tenants/wordy?cascade=true", "").ok();

      assertThat(revert(api, "wordy", group + "&dry_run").status()).isEqualTo(status);
      assertThat(revert(api, "wordy", group).status()).isEqualTo(status);

      lone.restart(0);
      api.get("/v1/tenants/wordy/ports/p7999").expect(status == 200 ? 200 : 404);
      api.get("/v1/groups?from=" + (group + 1)).ok();
      api.get("/v1/audit?tenant=wordy&kind=port&name=p7").ok();
    }
  }

  @Test
  void aDeletedTenantIsReadmittedToItsExternalNetwork() {
    long group = furnish("named", 1);
    String fields = "'cidr': '203.0.113.0/24', 'switches': ['hidden'], 'tenants': ['named']";
    operator.change("", put("external_network", "private", fields)).ok();
    operator.send("DELETE", "/v1/tenants/named?cascade=true", "").ok();
    revert(operator, "named", group + "&dry_run").ok();

    revert(operator, "named", group).ok();

    assertThat(operator.get("/v1/external-networks/private").ok().get("tenants")).hasSize(1);
  }

  @Test
  void aBodyIsRefusedAndSavesNothing() {
    long group = furnish("bodied", 1);
    operator.change("", put("port", "bodied/new", "'subnet': 'web'")).ok();
    String path = "/v1/tenants/bodied/revert?to=" + group;
    for (String body : List.of("dry_run=true", "{'dry_run': true}")) {
      operator.send("POST", path, body).expect(400);
    }
    assertThat(ports(operator, "bodied", "")).hasSize(2);
    operator.send("POST", path, "{ }").ok();
  }

  /** No chassis controller runs here, so nothing is known of the switch's guests. */
  @Test
  void aRevertSparesTheGuestsThatAPlainChangeDoes() {
    long group = furnish("unheard", 1);
    operator.change("", put("port", "unheard/new", "'subnet': 'web', 'switch': 'hidden'")).ok();
    operator.send("DELETE", "/v1/tenants/unheard/ports/new?spare_running", "").expect(409);

    revert(operator, "unheard", group + "&spare_running", "Idempotency-Key", "s").expect(409);

    assertThat(ports(operator, "unheard", "")).hasSize(2);
    revert(operator, "unheard", group, "Idempotency-Key", "s").ok();
  }

  @Test
  void whatIsSavedBeforeARevertIsUndoneThoughItCameWhileThatWasWorkedOut() {
    long group = furnish("busy", 1);
    for (int round = 0; round < 40; round++) {
      var revert = inputs.api(1).start("POST", "/v1/tenants/busy/revert?to=" + group, "");
      long rival =
          operator
              .change("", put("port", "busy/r" + round, "'subnet': 'web'"))
              .ok()
              .get("group")
              .asLong();
      long saved = revert.join().ok().get("group").asLong();
      if (rival != saved) {
        operator.get("/v1/tenants/busy/ports/r" + round).expect(rival < saved ? 404 : 200);
      }
    }
  }

  /** The log refuses a change that is 30 s old, and a busy day takes longer to read. */
  @Test
  void aSecondTryReadsOnlyTheGroupsSinceTheFirst(@TempDir Path own) throws IOException {
    try (var lone = new Inputs(own, 1, Map.of())) {
      CheckedApi api = lone.api(0);
      api.addTenant("far");
      long group =
          api.change("", put("port", "far/p", "'subnet': 'web'")).ok().get("group").asLong();
      List<ObjectNode> before = ports(api, "far", "");
      api.send("DELETE", "/v1/tenants/far/ports/p", "").ok();
      revert(api, "far", group + "&dry_run").ok();
      Path past = own.resolve(lone.cluster().inputs().getFirst().name()).resolve("past");
      try (var files = Files.list(past)) {
        assertThat(files).isNotEmpty().allMatch(file -> file.toFile().delete());
      }
      api.change("", put("port", "far/later", "'subnet': 'web'")).ok();

      revert(api, "far", group).ok();

      assertThat(ports(api, "far", "")).isEqualTo(before);
    }
  }

  @Test
  void aTokenHasOnlyItsOwnPast() {
    long earlier = furnish("reborn", 1);
    operator.send("DELETE", "/v1/tenants/reborn?cascade=true", "").ok();
    long group = furnish("reborn", 2);
    CheckedApi own = operator.as(operator.issueToken("reborn"));
    own.send("DELETE", "/v1/tenants/reborn/ports/p0", "").ok();
    operator.send("PATCH", "/v1/tenants/reborn/ports/p1", "{'locked': true}").ok();

    assertThat(ports(operator, "reborn", "?at=" + earlier)).hasSize(1);
    for (String path : List.of("", "/reborn", "/reborn/ports", "/reborn/ports/p0")) {
      own.get("/v1/tenants" + path + "?at=" + earlier).expect(404);
      assertThat(own.get("/v1/tenants" + path + "?at=" + group).ok().toString())
          .doesNotContain("hidden");
    }
    revert(own, "reborn", earlier).expect(404);
    revert(own, "other", group).expect(403);
    revert(operator, "reborn", earlier).expect(409);
    assertThat(revert(own, "reborn", group + "&dry_run").ok().toString()).doesNotContain("hidden");
    assertThat(strings(revert(own, "reborn", group).ok().get("not_restored"), "/name"))
        .containsExactly("p1");
    assertThat(operator.get("/v1/tenants/reborn/ports/p0").ok().get("switch").asString())
        .isEqualTo("hidden");
  }

  @Test
  void aMomentThatCannotBeReadSaysWhy() {
    long group = furnish("timed", 1);
    String time =
        operator.get("/v1/groups?from=" + group).ok().at("/groups/0/changes/0/time").asString();
    assertThat(ports(operator, "timed", "?at=" + time)).hasSize(1);
    for (String blurred : List.of("soon", "-1", Instant.now().plusSeconds(3600).toString())) {
      operator.get("/v1/tenants?at=" + blurred).expect(400);
    }
    operator.get("/v1/tenants?at=" + (group + 1000)).expect(404);
    operator.get("/v1/tenants?at=2001-01-01T00:00:00Z").expect(410);
    revert(operator, "timed", "2001-01-01T00:00:00Z", "Idempotency-Key", "old").expect(410);
    revert(operator, "timed", 1).expect(404);
    operator.send("POST", "/v1/tenants/timed/revert", "").expect(400);
  }

  @Test
  void aMemberThatWasSentASnapshotKeepsThePastBeforeIt() {
    long group = furnish("away", 3);
    String leader = operator.get("/v1/status").ok().get("leader").asString();
    int away = inputs.cluster().inputs().get(1).name().equals(leader) ? 2 : 1;
    List<ObjectNode> before = ports(inputs.api(away), "away", "");
    furnishMuch("before");
    inputs.stop(away);
    long skipped =
        operator
            .send("PATCH", "/v1/tenants/away/ports/p0", "{'enabled': false}")
            .ok()
            .get("group")
            .asLong();
    furnishMuch("during");
    inputs.startAgain(away, dir.resolve(inputs.cluster().inputs().get(away).name()));
    assertThat(Waiting.until(Duration.ofSeconds(60), inputs.controller(away)::ready)).isTrue();

    inputs.api(away).get("/v1/tenants/away/ports?at=" + skipped).expect(410);
    assertThat(ports(inputs.api(away), "away", "?at=" + group)).isEqualTo(before);
    revert(inputs.api(away), "away", group).ok();
    assertThat(ports(operator, "away", "")).isEqualTo(before);
  }

  /** Enough for some snapshots. */
  private static void furnishMuch(String prefix) {
    IntStream.range(0, 40).forEach(i -> furnish(prefix + i, 100));
  }
}
