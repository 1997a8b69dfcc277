package dev.tern.cli.parts;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class OwnRevisionsTest {
  private static final ResourceName SUBNET = new ResourceName(Kind.SUBNET, "t", "s");
  private static final ResourceName PORT = new ResourceName(Kind.PORT, "t", "p");

  private final PartwiseCluster cluster = PartwiseCluster.empty();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "never",
        "before the command",
        "before the first part",
        "in the same field",
        "after it"
      })
  void aPortThatAnEarlierPartRevisedIsWrittenButNoStrangersEditIsUndone(String stranger) {
    List<ObjectNode> second = editedExportOfAPort();
    disableIf(stranger.equals("before the command"));
    OwnRevisions revisions = commandFor(second);
    disableIf(stranger.equals("before the first part"));
    if (stranger.equals("in the same field")) {
      save(ResourceFinder.op("patch", PORT).put("enabled", false).put("description", "theirs"));
    }
    revisions.saved(save(ResourceFinder.op("patch", SUBNET).put("cidr6", "fd00::/64")));
    disableIf(stranger.equals("after it"));

    assertThat(cluster.submit(Caller.OPERATOR, second)).isInstanceOf(Result.Refused.class);
    var _ = cluster.submit(Caller.OPERATOR, revisions.followedIn(second));
    assertThat(read(PORT).path("enabled").asBoolean()).isEqualTo(stranger.equals("never"));
    assertThat(read(PORT).path("description").asString("").equals("edited"))
        .isEqualTo(List.of("never", "before the first part").contains(stranger));
  }

  @Test
  void norIsAFieldPutBackThatAStrangerCleared() {
    var _ = editedExportOfAPort();
    save(ResourceFinder.op("patch", PORT).put("hostname", "old"));
    List<ObjectNode> second = List.of(read(PORT).put("op", "put").put("description", "edited"));
    OwnRevisions revisions = commandFor(second);
    save(ResourceFinder.op("patch", PORT).putNull("hostname"));
    revisions.saved(save(ResourceFinder.op("patch", SUBNET).put("cidr6", "fd00::/64")));

    assertThat(cluster.submit(Caller.OPERATOR, revisions.followedIn(second)))
        .isInstanceOf(Result.Accepted.class);
    assertThat(read(PORT).has("hostname")).isFalse();
    assertThat(read(PORT).path("description").asString()).isEqualTo("edited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsByACommandThatGoesOnAfterAFailure(boolean stranger) {
    List<ObjectNode> second = editedExportOfAPort();
    OwnRevisions first = commandFor(second);
    first.saved(save(ResourceFinder.op("patch", SUBNET).put("cidr6", "fd00::/64")));
    disableIf(stranger);

    List<ObjectNode> mended = List.of(second.getFirst().deepCopy().put("hostname", "mended"));
    Result result =
        cluster.submit(Caller.OPERATOR, commandFor(mended, first.notes()).followedIn(mended));
    assertThat(result).isInstanceOf(stranger ? Result.Refused.class : Result.Accepted.class);
    assertThat(read(PORT).path("hostname").asString("").equals("mended")).isEqualTo(!stranger);
  }

  @Test
  void aPartInDoubtIsRepeatedAsItWasSent() {
    List<ObjectNode> second = editedExportOfAPort();
    OwnRevisions first = commandFor(second);
    first.saved(save(ResourceFinder.op("patch", SUBNET).put("cidr6", "fd00::/64")));
    List<ObjectNode> sent = first.followedIn(second);
    save(sent.getFirst());

    assertThat(commandFor(second, first.notes()).followedIn(second)).isEqualTo(sent);
  }

  private List<ObjectNode> editedExportOfAPort() {
    save(
        ResourceFinder.op("put", ResourceName.ofTenant("t")),
        ResourceFinder.op("put", new ResourceName(Kind.NETWORK, "t", "n")),
        ResourceFinder.op("put", SUBNET).put("network", "n").put("cidr", "10.0.0.0/24"),
        ResourceFinder.op("put", PORT).put("subnet", "s"));
    return List.of(read(PORT).put("op", "put").put("description", "edited"));
  }

  private OwnRevisions commandFor(List<ObjectNode> later) {
    return commandFor(later, PartNotes.NONE);
  }

  private OwnRevisions commandFor(List<ObjectNode> later, PartNotes earlier) {
    return new OwnRevisions(
        later,
        ops -> ops.stream().map(ResourceFinder::nameOf).collect(toMap(it -> it, this::read)),
        earlier);
  }

  private void disableIf(boolean now) {
    if (now) {
      save(ResourceFinder.op("patch", PORT).put("enabled", false));
    }
  }

  private ObjectNode read(ResourceName name) {
    return (ObjectNode) save(ResourceFinder.op("patch", name)).get(0);
  }

  private JsonNode save(ObjectNode... ops) {
    var answer = (Result.Accepted) cluster.submit(Caller.OPERATOR, List.of(ops));
    var text = new StringWriter();
    try (var json = Json.MAPPER.createGenerator(text)) {
      json.writeStartArray();
      answer.resources().forEach(view -> view.writeTo(json));
      json.writeEndArray();
    }
    return Json.MAPPER.readTree(text.toString());
  }
}
