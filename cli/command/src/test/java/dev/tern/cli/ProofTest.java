package dev.tern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.common.KindName;
import dev.tern.client.Proof;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No route of the API is believed for any JSON. */
class ProofTest {
  @Test
  void eachDocumentedRouteHasOne() {
    var paths =
        Json.MAPPER
            .readTree(getClass().getResourceAsStream("/dev/tern/input/openapi.json"))
            .get("paths");
    assertThat(paths).isNotEmpty();
    paths.forEachEntry(
        (path, calls) ->
            calls.forEachEntry(
                (method, call) -> {
                  if (call.at("/responses/200/content").has("application/json")) {
                    assertThat(Proof.of(method.toUpperCase(Locale.ROOT), path).fields())
                        .as("Proof needs a line for %s %s", method, path)
                        .isNotEmpty();
                  }
                }));
  }

  @ParameterizedTest
  @EnumSource
  void soHasEachKind(Kind kind) {
    String item = KindName.path(kind, "t", "tokens");
    assertThat(Proof.of("GET", item.replaceFirst("/tokens$", "?limit=1")).fields())
        .contains("items");
    assertThat(Proof.of("GET", item).fields()).contains("kind");
    assertThat(Proof.of("DELETE", item + "?wait=installed").fields()).contains("group");
    assertThat(Proof.of("PUT", item + "?dry_run=true&cascade=true").fields()).contains("dry_run");
  }
}
