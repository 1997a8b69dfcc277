package dev.tern.cli.parts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.Json;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** A state machine that takes operations as {@code apply} sends them. */
record PartwiseCluster(ConfigMachine machine) {
  static PartwiseCluster empty() {
    var machine = new ConfigMachine();
    machine.found(1);
    return new PartwiseCluster(machine);
  }

  Result submit(Caller caller, List<ObjectNode> ops) {
    var change =
        new Change(OperationParser.change(Json.MAPPER.writeValueAsBytes(Map.of("ops", ops))), null);
    byte[] command = new Command.Submit(caller, change).encode();
    return machine.apply(0, List.of(command)).results().getFirst();
  }

  /** Fails unless each part is accepted. */
  void apply(Caller caller, List<ObjectNode> ops, int mostInAPart) {
    var parts = new Parts(ops);
    for (int from = 0, to; from < ops.size(); from = to) {
      to = parts.end(from, mostInAPart);
      var part = parts.avoidingLater(parts.ops().subList(from, to), to, true);
      assertThat(submit(caller, part))
          .as("from %s", part.getFirst())
          .isInstanceOf(Result.Accepted.class);
    }
  }
}
