package dev.tern.agent.count;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Pause;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import dev.tern.universal.Vlans;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The thread that keeps an {@link Account} for all that is here, while the bridge asks for metrics.
 */
public final class Counters implements Runnable {
  private static final String SETTING = "tern-metrics";
  private static final long TICK_MILLIS = 100;
  private static final long IDLE_MILLIS = 5_000;
  private static final Pattern PORTS_LABEL = Pattern.compile("[\\w.:-]{1,128}");

  private final LocalSwitch ovs;
  private final Database database;
  private final Complaints complaints;
  private final MetricsPage page;
  private volatile Runnable wake = () -> {};
  private List<Interface> interfaces = List.of();

  /** The rules of outside addresses and prefixes, by table. */
  private final Map<Integer, List<Rule>> outside = new HashMap<>();

  private String address = "";

  public Counters(LocalSwitch ovs, Database database, Complaints complaints) {
    this.ovs = ovs;
    this.database = database;
    this.complaints = complaints;
    this.page = new MetricsPage(ovs);
  }

  @Override
  public void run() {
    Thread self = Thread.currentThread();
    database.onNews(() -> LockSupport.unpark(self));
    database.onNews(() -> wake.run());
    while (true) {
      if (!wanted()) {
        LockSupport.park();
        continue;
      }
      try (SwitchLink link = ovs.openFlow()) {
        wake = link::wake;
        count(link);
      } catch (IOException _) {
        Pause.sleep(Duration.ofMillis(TICK_MILLIS));
      }
    }
  }

  /** Goes by the last word of a database that is away. */
  private boolean wanted() {
    if (database.reading() instanceof Database.Reading(Bridge bridge, _)) {
      address = bridge.externalIds().getOrDefault(SETTING, "");
      interfaces = bridge.interfaces();
    }
    complaints.set(SETTING, page.serveAt(address));
    return !address.isEmpty();
  }

  private void count(SwitchLink link) throws IOException {
    outside.clear();
    var accounts = new Accounts((command, rule) -> Messages.flowMod(link.out(), 1, command, rule));
    var quiet = new TableWatch(link.out(), Question.QUIET, accounts::tableHas);
    var addresses = List.of(watch(link, Question.OUTSIDE), watch(link, Question.PREFIXES));
    while (wanted()) {
      boolean read = false;
      for (Reply reply = link.receive(IDLE_MILLIS); reply != null; reply = link.receive(0)) {
        read |= reply instanceof Reply.Flows;
        quiet.handle(reply, now());
        for (TableWatch table : addresses) {
          table.handle(reply, now());
        }
      }
      // A new address carries packets already, so the rest comes after its reading, and not before.
      if (read || addresses.stream().noneMatch(TableWatch::busy)) {
        accounts.keep(needed(), now());
        link.flush();
        Pause.sleep(Duration.ofMillis(TICK_MILLIS));
      }
      quiet.tick();
      addresses.forEach(TableWatch::tick);
    }
    accounts.closeUnusedSince(Long.MAX_VALUE);
    // The switch discards what it has not yet read from a connection that has closed.
    Messages.barrier(link.out(), 1);
    Reply reply;
    do {
      reply = link.receive(IDLE_MILLIS);
    } while (!(reply instanceof Reply.Barrier));
  }

  private TableWatch watch(SwitchLink link, int table) {
    return new TableWatch(
        link.out(),
        table,
        (rules, _) ->
            outside.put(table, rules.stream().flatMap(rule -> rule.decode().stream()).toList()));
  }

  private Stream<Account> needed() {
    Map<Long, String> labels = new HashMap<>();
    interfaces.forEach(row -> labels.put(Vlans.shared(row.mark()), row.label()));
    labels.remove(Seat.UNMARKED);
    return Stream.concat(
        labels.values().stream()
            .filter(PORTS_LABEL.asMatchPredicate())
            .flatMap(label -> Account.bothWays(label, 0)),
        outside.values().stream()
            .flatMap(List::stream)
            .flatMap(
                rule ->
                    Stream.ofNullable(
                            labels.get(Vlans.shared(rule.match().value(InterfaceMap.MARK))))
                        .flatMap(label -> Account.bothWays(label, rule))));
  }

  private static long now() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
