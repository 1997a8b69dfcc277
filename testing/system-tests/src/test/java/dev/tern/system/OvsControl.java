package dev.tern.system;

import dev.tern.launcher.Node;
import dev.tern.node.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Does what {@code ovs-appctl} does, without starting a process for each of thousands of calls. */
final class OvsControl {
  private OvsControl() {}

  static String call(Node node, String command, List<String> arguments) {
    try (var socket = SocketChannel.open(UnixDomainSocketAddress.of(socketOf(node)))) {
      var request = Map.of("id", 0, "method", command, "params", arguments);
      socket.write(ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(request)));
      JsonNode reply =
          Json.MAPPER
              .readerFor(JsonNode.class)
              .<JsonNode>readValues(Channels.newInputStream(socket))
              .next();
      if (reply.hasNonNull("error")) {
        throw new IllegalStateException(node + ": " + command + ": " + reply.get("error"));
      }
      return reply.path("result").asString("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path socketOf(Node node) throws IOException {
    String pid = Files.readString(Path.of(node.data(), "ovs-vswitchd.pid")).strip();
    return Path.of(node.data(), "ovs-vswitchd." + pid + ".ctl");
  }
}
