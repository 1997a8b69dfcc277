package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.RecentGroups;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentPortEventsTest {
  private final ConfigMachine machine = new ConfigMachine();

  private void report(Port.Binding at, IntSet seats) {
    var report = new Command.ReportUp(Map.of(at.switchKey(), seats), machine.upPorts().next());
    var _ = machine.apply(0, List.of(report.encode()));
  }

  @Test
  void portEventsOutlastARestartAlsoIfNoGroupCameWithThem(@TempDir Path dir) throws IOException {
    machine.found(1);
    var history = new GroupHistory(1 << 20, System::nanoTime);
    var recent = new RecentGroups(dir, history, machine::upPorts, () -> 1L << 40);
    String body =
        CheckedApi.body(
            put(
                "switch",
                "hv",
                "'address': 'tcp:h:1', 'datapath_id': '00000000000000bb', 'tunnel_ip': '192.168.0.2'"),
            put("tenant", "t", ""),
            put("network", "t/n", ""),
            put("subnet", "t/s", "'network': 'n', 'cidr': '10.0.0.0/24'"),
            put("port", "t/p", "'subnet': 's', 'switch': 'hv'"));
    var change = new Change(OperationParser.change(body.replace('\'', '"').getBytes(UTF_8)), null);
    history.add(
        machine.apply(0, List.of(new Command.Submit(Caller.OPERATOR, change).encode())).group());
    Port.Binding at =
        ((Port) machine.catalog().find(new ResourceName(Kind.PORT, "t", "p"))).binding();
    for (int snapshot = 0; snapshot < 3; snapshot++) {
      report(at, IntSet.of(at.seat()));
      report(at, IntSet.of());
      recent.capture(1).run();
    }
    var image = new ByteArrayOutputStream();
    machine.capture().writeTo(image);

    var restarted = new ConfigMachine();
    restarted.load(new ByteArrayInputStream(image.toByteArray()));
    new RecentGroups(dir, history, restarted::upPorts, () -> 1L << 40)
        .restart(restarted.position(), 0);
    assertThat(restarted.upPorts().from(0, 100))
        .hasSize(6)
        .isEqualTo(machine.upPorts().from(0, 100));
    assertThat(history.after(0)).hasSize(1);
  }
}
