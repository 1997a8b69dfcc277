package dev.tern.load;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.LogFile;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Addresses;
import dev.tern.node.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the log that {@code tern load} would cause: FILE SCALE SECONDS MILLIS_PER_ENTRY SEED. The
 * switches and tenants are made at time 0. A settle follows every 250 ms, as from a leader.
 */
public final class WorkloadLog {
  private static long sequence;

  public static void main(String[] args) throws IOException {
    var options = new LoadOptions();
    options.scale = Double.parseDouble(args[1]);
    options.seed = Long.parseLong(args[4]);
    options.rate = Integer.getInteger("rate", 0);
    options.guests = Boolean.getBoolean("guests");
    options.dualStack = Boolean.getBoolean("dual");
    int step = Integer.parseInt(args[3]);
    List<String> switches = IntStream.range(0, options.switches()).mapToObj(i -> "hv-" + i).toList();
    int shares = (int) Math.ceil(options.rate() / 3000);
    List<Workload> lanes =
        IntStream.range(0, shares).mapToObj(i -> new Workload(options, switches, i, shares)).toList();
    long groups = 0;
    try (var out = LogFile.create(args[0])) {
      for (int from = 0; from < switches.size(); from += 1000, groups++) {
        var ops = IntStream.range(from, Math.min(from + 1000, switches.size()));
        LogFile.write(
            out, 0, List.of(command(ChangeKind.POPULATE, ops.mapToObj(WorkloadLog::put).toList())));
      }
      if (options.guests) {
        var outside = new Ops("").op("put", "external_network", TenantScript.OUTSIDE).without("tenant");
        switches.subList(0, 40).forEach(outside.put("cidr", "100.64.0.0/10").putArray("switches")::add);
        LogFile.write(out, 0, List.of(command(ChangeKind.POPULATE, List.of(outside))));
        groups++;
      }
      for (Workload lane : lanes) {
        for (Edit edit : lane.populate()) {
          LogFile.write(out, 0, List.of(command(edit.kind(), edit.ops())));
          groups++;
        }
      }
      for (long now = step; now <= 1000 * Long.parseLong(args[2]); now += step) {
        var due = new ArrayList<Workload.Due>();
        for (Workload lane : lanes) {
          for (var next = lane.next(now / 1e3); !next.edits().isEmpty(); next = lane.next(now / 1e3)) {
            due.add(next);
          }
        }
        due.sort(Comparator.comparingDouble(Workload.Due::seconds));
        var commands = new ArrayList<byte[]>();
        due.forEach(each -> each.edits().forEach(e -> commands.add(command(e.kind(), e.ops()))));
        groups += commands.isEmpty() ? 0 : 1;
        if (now % 250 < step) {
          commands.add(new Command.Settle(groups - 50 / step, List.of()).encode());
        }
        if (!commands.isEmpty()) {
          LogFile.write(out, now, commands);
        }
      }
    }
  }

  static ObjectNode put(int index) {
    return Json.MAPPER
        .createObjectNode()
        .put("op", "put")
        .put("kind", "switch")
        .put("name", "hv-" + index)
        .put("address", "tcp:127.0.0.1:" + (1000 + index % 60_000))
        .put("datapath_id", "%016x".formatted(index + 1))
        .put("tunnel_ip", Addresses.ip(0xac100001 + index));
  }

  private static byte[] command(ChangeKind kind, List<ObjectNode> ops) {
    String key = new ChangeId("hm2k0c4r1xs-0", sequence++, kind, true).key();
    var parsed = OperationParser.operations(Json.MAPPER.createArrayNode().addAll(ops));
    return new Command.Submit(Caller.OPERATOR, new Change(parsed, key)).encode();
  }
}
