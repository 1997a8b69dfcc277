package dev.tern.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.Caller;
import dev.tern.config.Change;
import dev.tern.config.Command;
import dev.tern.config.ConfigMachine;
import dev.tern.config.OperationParser;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Fills a history from a real state machine. */
final class Groups {
  final GroupHistory history;
  long timeMillis;
  private final ConfigMachine machine = new ConfigMachine();

  Groups(long historyBytes) {
    this(historyBytes, System::nanoTime);
  }

  Groups(long historyBytes, LongSupplier nanoTime) {
    history = new GroupHistory(historyBytes, nanoTime);
    machine.found(1);
  }

  /** Adds one group, with one change that puts each of the tenants. */
  void add(String... tenants) {
    put("", tenants);
  }

  /** The same, and it gives them a description. */
  void describe(String text, String... tenants) {
    put("'description': '" + text + "'", tenants);
  }

  private void put(String fields, String... tenants) {
    List<byte[]> commands = Stream.of(tenants).map(tenant -> command(tenant, fields)).toList();
    history.add(machine.apply(timeMillis, commands).group(), timeMillis);
  }

  private static byte[] command(String tenant, String fields) {
    String body = CheckedApi.body(CheckedApi.put("tenant", tenant, fields)).replace('\'', '"');
    var change = new Change(OperationParser.change(body.getBytes(UTF_8)), null);
    return new Command.Submit(Caller.OPERATOR, change).encode();
  }

  static String tenantOf(SavedChange saved) {
    return saved.change().ops().getFirst().target().name();
  }
}
