package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** The real configuration state machine, fed JSON, so that tests compile only what it accepts. */
public final class Saved {
  public final ConfigMachine machine = new ConfigMachine();

  public Saved() {
    machine.found(1);
  }

  public static List<String> switchNames(int count) {
    return IntStream.range(0, count).mapToObj(i -> "hv-" + i).toList();
  }

  /** The operations that register switches with the {@link #switchNames}. */
  public static ArrayNode putSwitches(int count) {
    ArrayNode ops = Json.MAPPER.createArrayNode();
    for (int i = 0; i < count; i++) {
      ops.addObject()
          .put("op", "put")
          .put("kind", "switch")
          .put("name", "hv-" + i)
          .put("address", "tcp:127.0.0.1:" + (1024 + i))
          .put("datapath_id", "%016x".formatted(i + 1))
          .put("tunnel_ip", "192.168." + i / 200 + "." + (1 + i % 200));
    }
    return ops;
  }

  /** Applies changes as one log entry; some may be refused. */
  public ConfigMachine.Applied offer(List<? extends JsonNode> changes) {
    return machine.apply(
        0,
        changes.stream()
            .map(ops -> new Change(OperationParser.operations(ops), null))
            .map(change -> new Command.Submit(Caller.OPERATOR, change).encode())
            .toList());
  }

  /** Applies a change that must be accepted. */
  public Group accept(JsonNode ops) {
    ConfigMachine.Applied applied = offer(List.of(ops));
    assertThat(applied.results()).singleElement().isInstanceOf(Result.Accepted.class);
    return applied.group();
  }

  /** Takes a JSON list of operations, with single quotes. */
  public Group accept(String ops) {
    return accept(Json.MAPPER.readTree(ops.replace('\'', '"')));
  }

  public List<Resource> resourcesOf(String tenant) {
    return machine.resourcesOf(
        machine.resource(Caller.OPERATOR, ResourceName.ofTenant(tenant)).key());
  }
}
