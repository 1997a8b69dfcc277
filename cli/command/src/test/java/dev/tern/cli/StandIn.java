package dev.tern.cli;

import com.sun.net.httpserver.HttpExchange;
import dev.tern.client.Proof;
import dev.tern.node.Json;
import java.io.IOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Answers as the API does, for tests that give only the fields that they care about. */
public final class StandIn {
  private static final JsonNode USUAL =
      Json.MAPPER.readTree(
          """
          {"group": 7, "cursor": "1.0000000000000007.10-0~0", "node": "input-0", "dry_run": {},
           "kind": "switch", "name": "hv"}""");

  private StandIn() {}

  public static void answer(HttpExchange exchange, int status, String fields) throws IOException {
    var body = (ObjectNode) Json.MAPPER.readTree(fields);
    if (status == 200) {
      Proof.of(exchange.getRequestMethod(), exchange.getRequestURI().toString())
          .fields()
          .forEach(
              field ->
                  body.putIfAbsent(field, USUAL.has(field) ? USUAL.get(field) : body.arrayNode()));
    }
    byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
    exchange.close();
  }
}
