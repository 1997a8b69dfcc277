package dev.tern.launcher;

import dev.tern.client.TernClient;
import dev.tern.node.Json;
import dev.tern.node.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The API's calls on logical and chassis controllers, and the waits that go with them. */
public record NodeCalls(TernClient api, Consumer<String> progress) {
  public static final String PATH = "/v1/nodes";
  public static final Duration USUAL_LIMIT = Duration.ofMinutes(5);

  private static String path(String name) {
    return PATH + "/" + TernClient.escape(name);
  }

  public Stream<JsonNode> all() {
    return api.get(PATH).path("items").valueStream();
  }

  /**
   * The names of former nodes. A new node of such a name would make their certificates work again.
   */
  public Stream<String> removed() {
    return api.get(PATH).path("removed").valueStream().map(JsonNode::asString);
  }

  public Optional<JsonNode> find(String name) {
    return all().filter(node -> node.path("name").asString().equals(name)).findAny();
  }

  /** How many shards the layer has. */
  long shards(Role role) {
    return all()
        .filter(node -> node.path("role").asString().equals(role.toString()))
        .flatMap(node -> node.path("shards").valueStream())
        .distinct()
        .count();
  }

  public void add(Member node, Role role) {
    ObjectNode body = Json.MAPPER.valueToTree(node);
    api.callStepwise("PUT", path(node.name()), body.without("name").put("role", role.toString()));
  }

  /** Returns once they have no shard. All are marked first, so that none inherits from another. */
  public void drain(List<String> names, Duration limit) {
    names.forEach(name -> api.callStepwise("POST", path(name) + "/drain", null));
    var notes = new ProgressNotes(progress);
    for (String name : names) {
      boolean empty =
          Waiting.until(
              limit,
              () -> {
                int left =
                    find(name)
                        .map(it -> it.path("shards").size() + it.path("loading").size())
                        .orElse(0);
                notes.sometimes(name + " has " + left + " shards left");
                return left == 0;
              });
      if (!empty) {
        throw new IllegalStateException(
            name
                + " still has shards, and goes on draining. A shard moves only while its other"
                + " replica serves and another node can take it; see 'tern status'");
      }
    }
  }

  public void remove(String name) {
    api.callStepwise("DELETE", path(name), null);
  }

  void awaitSettled(List<String> heard) {
    if (!Waiting.until(
        USUAL_LIMIT,
        () ->
            heard.stream()
                    .allMatch(
                        name -> find(name).filter(it -> it.path("heard").asBoolean()).isPresent())
                && api.get(PATH).path("settled").asBoolean())) {
      throw new IllegalStateException("shards are still moving; see 'tern node list'");
    }
  }
}
