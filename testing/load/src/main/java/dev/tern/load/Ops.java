package dev.tern.load;

import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Writes operations for one of the tenants that work beside the usual load. */
record Ops(String tenant) {
  ObjectNode op(String verb, String kind, String name) {
    return Json.MAPPER
        .createObjectNode()
        .put("op", verb)
        .put("kind", kind)
        .put("tenant", tenant)
        .put("name", name);
  }

  /** The tenant, networks from {@code net-0}, and in the first of them the subnet {@code all}. */
  List<ObjectNode> founding(int networks) {
    var ops = new ArrayList<ObjectNode>();
    ops.add(op("put", "tenant", tenant).without("tenant"));
    for (int i = 0; i < networks; i++) {
      ops.add(op("put", "network", "net-" + i));
    }
    ops.add(op("put", "subnet", "all").put("network", "net-0").put("cidr", "10.0.0.0/16"));
    return ops;
  }

  ObjectNode port(int number, String onSwitch) {
    return op("put", "port", "vm-" + number).put("subnet", "all").put("switch", onSwitch);
  }

  ObjectNode patchPort(int number) {
    return op("patch", "port", "vm-" + number);
  }

  ObjectNode moveSubnet(int network) {
    return op("patch", "subnet", "all").put("network", "net-" + network);
  }

  /** A group that admits a range of TCP ports from so many addresses, each by a rule. */
  ObjectNode group(String name, int rules, int portMin, int portMax) {
    ObjectNode group = op("put", "security_group", name);
    var list = group.putArray("rules");
    for (int i = 0; i < rules; i++) {
      list.addObject()
          .put("direction", "ingress")
          .put("protocol", "tcp")
          .put("port_min", portMin)
          .put("port_max", portMax)
          .put("remote_cidr", "10.1." + i / 250 + "." + i % 250 + "/32");
    }
    return group;
  }
}
