package dev.tern.simulation;

import dev.tern.config.command.Change;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.Json;
import java.util.Random;

/** Changes that give a datapath a new key. Some are refused, as their switch may be gone. */
final class SwitchChurn {
  private SwitchChurn() {}

  static Change next(Random random, int switches) {
    int one = random.nextInt(switches);
    int other = (one + 1 + random.nextInt(switches - 1)) % switches;
    String ops =
        switch (random.nextInt(5)) {
          case 0 -> delete(one);
          case 1 -> put(one, one);
          case 2 -> delete(one) + "," + put(one, one);
          case 3 -> put(one, other) + "," + put(other, one);
          default -> put(one, one) + "," + put(other, other);
        };
    return new Change(OperationParser.operations(Json.MAPPER.readTree("[" + ops + "]")), null);
  }

  private static String delete(int name) {
    return """
    {"op": "delete", "kind": "switch", "name": "hv-%d", "cascade": true}"""
        .formatted(name);
  }

  static String put(int name, int machine) {
    return """
    {"op": "put", "kind": "switch", "name": "hv-%d", "address": "tcp:127.0.0.1:%d",
     "datapath_id": "%016x", "tunnel_ip": "172.16.0.%d"}"""
        .formatted(name, 6000 + machine, machine + 1, name + 1);
  }
}
