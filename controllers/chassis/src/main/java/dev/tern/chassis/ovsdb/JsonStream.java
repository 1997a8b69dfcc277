package dev.tern.chassis.ovsdb;

import dev.tern.node.Json;
import dev.tern.node.ProtocolException;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.async.ByteArrayFeeder;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.TokenBuffer;

/** Cuts a stream of bytes into the JSON messages that follow one another in it. */
final class JsonStream {
  static final int MAX_MESSAGE_BYTES = 8 << 20;

  /** Rows' ids come as property names, which a parser would otherwise remember for its life. */
  private static final JsonFactory PARSERS =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  private final JsonParser parser =
      PARSERS.createNonBlockingByteArrayParser(ObjectReadContext.empty());
  private TokenBuffer message = TokenBuffer.forGeneration();
  private int messageBytes;

  void feed(byte[] bytes, Consumer<JsonNode> messages) {
    ((ByteArrayFeeder) parser.nonBlockingInputFeeder()).feedInput(bytes, 0, bytes.length);
    messageBytes += bytes.length;
    while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
      message.copyCurrentEvent(parser);
      if (parser.streamReadContext().inRoot()) {
        JsonNode whole = Json.MAPPER.readTree(message.asParser());
        message = TokenBuffer.forGeneration();
        messageBytes = 0;
        messages.accept(whole);
      }
    }
    if (messageBytes > MAX_MESSAGE_BYTES) {
      throw new ProtocolException("a message is longer than " + MAX_MESSAGE_BYTES + " bytes");
    }
  }
}
