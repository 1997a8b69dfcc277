package dev.tern.chassis.ovsdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.Json;
import dev.tern.node.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class JsonStreamTest {
  @Test
  void givesTheSameMessagesHoweverTheBytesAreCut() {
    var texts = List.of("{\"a\":[\"}{\\\"é€\",-32769,null]}", "{}", "\n{\"b\":{\"c\":true}}");
    byte[] bytes = String.join("", texts).getBytes(UTF_8);
    for (int size = 1; size <= bytes.length; size++) {
      var stream = new JsonStream();
      List<JsonNode> messages = new ArrayList<>();
      for (int at = 0; at < bytes.length; at += size) {
        stream.feed(
            Arrays.copyOfRange(bytes, at, Math.min(at + size, bytes.length)), messages::add);
      }
      assertThat(messages).isEqualTo(texts.stream().map(Json.MAPPER::readTree).toList());
    }
  }

  @Test
  void refusesAMessageWithoutEnd() {
    var stream = new JsonStream();
    stream.feed("[".getBytes(UTF_8), _ -> {});
    byte[] more = "\"text\",".repeat(10_000).getBytes(UTF_8);
    assertThatThrownBy(
            () -> {
              for (int fed = 0; fed <= JsonStream.MAX_MESSAGE_BYTES; fed += more.length) {
                stream.feed(more, _ -> {});
              }
            })
        .isInstanceOf(ProtocolException.class);
  }
}
