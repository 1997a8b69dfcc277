package dev.tern.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.SavedChange;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Fills a history from a real state machine. */
public final class Groups {
  public final GroupHistory history;
  public long timeMillis;
  public final ConfigMachine machine = new ConfigMachine();

  public Groups(long historyBytes) {
    this(historyBytes, System::nanoTime);
  }

  public Groups(long historyBytes, LongSupplier nanoTime) {
    history = new GroupHistory(historyBytes, nanoTime);
    machine.found(1);
  }

  /** Adds one group, with one change that puts each of the tenants. */
  public void add(String... tenants) {
    put("", tenants);
  }

  /** The same, and it gives them a description. */
  public void describe(String text, String... tenants) {
    put("'description': '" + text + "'", tenants);
  }

  private void put(String fields, String... tenants) {
    List<byte[]> commands = Stream.of(tenants).map(tenant -> command(tenant, fields)).toList();
    history.add(machine.apply(timeMillis, commands).group());
  }

  public static byte[] command(String tenant, String fields) {
    String body = CheckedApi.body(CheckedApi.put("tenant", tenant, fields)).replace('\'', '"');
    var change = new Change(OperationParser.change(body.getBytes(UTF_8)), null);
    return new Command.Submit(Caller.OPERATOR, change).encode();
  }

  public static String tenantOf(SavedChange saved) {
    return saved.change().ops().getFirst().target().name();
  }
}
