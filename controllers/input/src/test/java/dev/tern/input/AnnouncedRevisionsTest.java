package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.DenseChanges;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.store.Catalog;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.sim.Seeds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The API's side of the state machine's {@code RevisionsTest}: what a read shows changes only with
 * an audit entry and an event that name it, and nothing else makes one.
 */
@Timeout(180)
class AnnouncedRevisionsTest {
  private record Told(String caller, Set<ResourceName> names) {}

  static LongStream seeds() {
    return Seeds.of(2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void holdsForRandomChangesWithTernsOwnAmongThem(long seed, @TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of())) {
      Map<Long, Told> altered = play(new DenseChanges(seed), inputs.controller(0).configuration());
      assertThat(altered).hasSizeGreaterThan(100);
      CheckedApi api = inputs.api(0);
      assertThat(byGroup(audit(api, ""))).isEqualTo(altered);
      for (ResourceName name :
          altered.values().stream().flatMap(it -> it.names.stream()).collect(Collectors.toSet())) {
        String tenant = name.kind().inTenant() ? "&tenant=" + name.tenant() : "";
        assertThat(
                byGroup(audit(api, "&kind=" + name.kind() + "&name=" + name.name() + tenant))
                    .keySet())
            .as("the trail of %s", name)
            .containsExactlyElementsOf(
                altered.keySet().stream()
                    .filter(it -> altered.get(it).names.contains(name))
                    .toList());
      }
      assertThat(byGroup(firstEvents(api, altered.size()))).isEqualTo(altered);
    }
  }

  /** Gives what reads otherwise after each group. */
  private static Map<Long, Told> play(DenseChanges changes, Configuration configuration) {
    Map<Long, Told> altered = new TreeMap<>();
    Map<ResourceName, View> before = Map.of();
    for (int step = 0; step < 800; step++) {
      var submit = new Command.Submit(Caller.OPERATOR, new Change(changes.next(), null));
      boolean own = step % 4 == 0;
      Command command = own ? new Command.Resubmit(Command.Resubmit.AT_ONCE, submit) : submit;
      if (configuration.submit(command).join() instanceof Result.Accepted saved) {
        Map<ResourceName, View> was = before;
        Map<ResourceName, View> is = readAll(configuration.current());
        Set<ResourceName> names = new HashSet<>(was.keySet());
        names.addAll(is.keySet());
        names.removeIf(name -> Objects.equals(was.get(name), is.get(name)));
        // What a change makes and deletes again is told as deleted.
        submit.change().ops().stream()
            .map(Operation::target)
            .filter(name -> !was.containsKey(name) && !is.containsKey(name))
            .forEach(names::add);
        if (!names.isEmpty()) {
          altered.put(saved.group(), new Told(own ? "operator:(tern)" : "operator", names));
        }
        before = is;
      }
    }
    return altered;
  }

  private static Map<ResourceName, View> readAll(Catalog catalog) {
    Map<ResourceName, View> all = new HashMap<>();
    for (Kind kind : Kind.values()) {
      List<Resource> found = new ArrayList<>();
      (kind.inTenant()
              ? catalog.listEverywhere(new ResourceName(kind, "", ""))
              : catalog.list(Access.OPERATOR, kind, "", ""))
          .forEachRemaining(found::add);
      found.stream()
          .map(resource -> catalog.view(Access.OPERATOR, resource))
          .forEach(view -> all.put(view.id(), view));
    }
    return all;
  }

  private static List<JsonNode> audit(CheckedApi api, String query) {
    List<JsonNode> items = new ArrayList<>();
    String after = "";
    do {
      JsonNode page = api.get("/v1/audit?after=" + after + query).ok();
      assertThat(page.get("gaps")).isEmpty();
      page.get("items").forEach(items::add);
      after = page.path("next").asString("");
    } while (!after.isEmpty());
    return items;
  }

  /** A change that concerns no switch comes to count as installed, and may get a second one. */
  private static List<JsonNode> firstEvents(CheckedApi api, int count) {
    Map<Long, JsonNode> first = new HashMap<>();
    Set<Long> installed = new HashSet<>();
    String from = "from=1";
    while (first.size() < count) {
      JsonNode page = api.get("/v1/events?wait=60s&" + from).ok();
      assertThat(page.get("events")).isNotEmpty();
      for (JsonNode event : page.get("events")) {
        long group = event.get("group").asLong();
        JsonNode earlier = first.putIfAbsent(group, event);
        assertThat(installed).doesNotContain(group);
        if (earlier != null) {
          assertThat(event).isEqualTo(((ObjectNode) earlier.deepCopy()).put("installed", true));
        }
        if (event.get("installed").asBoolean()) {
          installed.add(group);
        }
      }
      from = "cursor=" + page.get("cursor").asString();
    }
    return List.copyOf(first.values());
  }

  private static Map<Long, Told> byGroup(List<JsonNode> entries) {
    Map<Long, Told> told = new TreeMap<>();
    for (JsonNode entry : entries) {
      Set<ResourceName> names =
          Stream.concat(entry.get("ops").valueStream(), entry.path("also").valueStream())
              .map(AnnouncedRevisionsTest::nameOf)
              .collect(Collectors.toSet());
      assertThat(
              told.put(
                  entry.get("group").asLong(), new Told(entry.get("caller").asString(), names)))
          .isNull();
    }
    return told;
  }

  private static ResourceName nameOf(JsonNode op) {
    Kind kind =
        Stream.of(Kind.values())
            .filter(each -> each.toString().equals(op.get("kind").asString()))
            .findAny()
            .orElseThrow();
    return new ResourceName(kind, op.path("tenant").asString(""), op.get("name").asString());
  }
}
