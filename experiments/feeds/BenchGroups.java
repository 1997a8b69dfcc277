package dev.tern.load;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Group;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.Json;
import dev.tern.config.command.Change;
import java.util.*;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** The groups that the benchmark's population, and then its changes, make: one change to a group. */
public final class BenchGroups {
  public final List<Group> population = new ArrayList<>();
  public final List<Group> changes = new ArrayList<>();
  private final ConfigMachine machine = new ConfigMachine();

  public BenchGroups(double seconds) {
    machine.found(1);
    List<String> switches = IntStream.range(0, 4000).mapToObj(i -> "hv-" + i).toList();
    for (int i = 0; i < switches.size(); i++) {
      apply(List.of(Json.MAPPER.createObjectNode().put("op", "put").put("kind", "switch").put("name", "hv-" + i)
          .put("address", "tcp:127.0.0.1:" + (1024 + i)).put("datapath_id", "%016x".formatted(i + 1))
          .put("tunnel_ip", "192.168." + i / 200 + "." + (1 + i % 200))), population);
    }
    var workload = new Workload(new LoadOptions(), switches, 0, 1);
    workload.populate().forEach(edit -> apply(edit.ops(), population));
    for (var due = workload.next(seconds); !due.edits().isEmpty(); due = workload.next(seconds)) {
      due.edits().forEach(edit -> apply(edit.ops(), changes));
    }
  }

  private void apply(List<ObjectNode> ops, List<Group> into) {
    var change = new Change(OperationParser.operations(Json.MAPPER.createArrayNode().addAll(ops)), null);
    Optional.ofNullable(machine.apply(0, List.of(new Command.Submit(Caller.OPERATOR, change).encode())).group())
        .ifPresent(into::add);
  }
}
