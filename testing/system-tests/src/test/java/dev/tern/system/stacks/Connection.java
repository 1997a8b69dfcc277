package dev.tern.system.stacks;

import dev.tern.system.Rack;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Two sockets that are connected to each other, by their numbers in the rack. */
record Connection(Rack rack, String name, int client, int server) {
  /** One direction of a connection. */
  record Way(Rack rack, String name, int from, int to) {
    /** Whether random bytes arrive unchanged and, with TCP, are acknowledged. */
    boolean carries(int bytes) {
      return rack.call("transfer", from, to, bytes, Site.PATIENCE_SECONDS).asBoolean();
    }

    /** Closes the receiver of UDP, and says whether the sender is told so. */
    boolean isRefusedOnceClosed() {
      rack.call("close_end", to);
      return rack.call("is_refused", from, Site.PATIENCE_SECONDS).asBoolean();
    }

    /** Sends, whether or not anybody listens. */
    void say(int bytes) {
      rack.call("say", from, bytes);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  Way forwards() {
    return new Way(rack, name + ", the client speaking", client, server);
  }

  Way backwards() {
    return new Way(rack, name + ", the server speaking", server, client);
  }

  /** Leaves the server in TIME_WAIT. */
  void close() {
    rack.call("close_end", server);
    rack.call("close_end", client);
  }

  List<Way> ways() {
    return List.of(forwards(), backwards());
  }

  /** Speaks on all of them at once, and returns those on which anything arrived. */
  static List<Way> leaking(List<Way> ways) {
    var pairs = ways.stream().map(way -> List.of(way.from, way.to)).toList();
    JsonNode heard = ways.getFirst().rack.call("leaks", pairs);
    return IntStream.range(0, ways.size())
        .filter(i -> heard.get(i).asBoolean())
        .mapToObj(ways::get)
        .toList();
  }
}
