package dev.tern.agent.ovs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A blocking connection to one of Open vSwitch's daemons. One thread may call while one reads. */
final class JsonRpc implements Closeable {
  /** Rows' ids come as property names, which a parser would otherwise remember for its life. */
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final SocketChannel channel;
  private final JsonParser parser;

  JsonRpc(Path socket) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
    parser = JSON.createParser(Channels.newReader(channel, UTF_8));
  }

  void call(long id, String method, List<?> parameters) throws IOException {
    var call = Map.of("id", id, "method", method, "params", parameters);
    channel.write(ByteBuffer.wrap(JSON.writeValueAsBytes(call)));
  }

  JsonNode receive() throws IOException {
    try {
      if (parser.nextToken() == null) {
        throw new EOFException("it hung up");
      }
      return JSON.readTree(parser);
    } catch (JacksonException e) {
      throw new IOException(e.getOriginalMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
