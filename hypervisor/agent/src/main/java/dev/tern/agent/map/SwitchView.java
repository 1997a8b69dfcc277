package dev.tern.agent.map;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.PacketListener;
import dev.tern.agent.ovs.RoundCache;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.openflow.Action;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.EntryStamp;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/** The switch's ports and the agent's tables, as one connection shows them. */
final class SwitchView {
  private static final int READ = 1;
  private static final int MONITOR = 2;
  private static final int WRITE = 3;
  private static final int UNCHECKED = 4;
  private static final int BUNDLE = 1;
  private static final long BEAT_NANOS = SECONDS.toNanos(2);
  private static final String TOPIC = "map";
  private static final List<Action> TO_PULSE = List.of(Action.resubmit(InterfaceMap.PULSE));
  private static final byte[] EMPTY_FRAME = new byte[60];

  /** A device's frames keep coming until its hold has been ended. */
  private static final int REPLIES_AT_ONCE = 1000;

  /** Between two readings of the version. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(100);

  /** Table 0 is read last, so entries that a takeover brings are never seen without its rules. */
  private static final List<Integer> TABLES =
      List.of(
          InterfaceMap.FROM,
          InterfaceMap.TO,
          InterfaceMap.HEAR,
          InterfaceMap.PULSE,
          SavedRulesLatch.EMPTY,
          SavedRulesLatch.BEYOND,
          0);

  private final SwitchLink link;
  private final LongSupplier tickets;
  private final Complaints complaints;
  private final Map<Integer, SwitchPort> ports = new HashMap<>();
  private final Map<Integer, Long> ticketOfPort = new HashMap<>();
  private final List<SwitchPort> newcomers = new ArrayList<>();
  private final Set<EncodedRule> rules = new HashSet<>();
  private final Set<Integer> spoke = new HashSet<>();
  private final RoundCache<EncodedRule, Optional<Entry>> entryIn =
      new RoundCache<>(rule -> Optional.ofNullable(Entry.of(rule)));
  private final SavedRulesCheck rollback;
  private final TableWatch version;

  private boolean greeted;
  private boolean called;
  private boolean sealed;
  private boolean reading;
  private boolean outdated = true;

  /** Whether to read again at the next beat, after a refusal or for want of a monitor. */
  private boolean doubtful;

  private boolean unmonitored;
  private long beatAt = System.nanoTime();
  private long versionAt = beatAt;

  /** {@code tickets} gives one of the database's each time that a port changes. */
  SwitchView(
      SwitchLink link, LongSupplier tickets, SavedRulesCheck rollback, Complaints complaints) {
    this.rollback = rollback;
    this.link = link;
    this.tickets = tickets;
    this.complaints = complaints;
    SwitchPort.watchAll(link.out(), READ);
    PacketListener.SILENT_DEVICES.subscribe(link, READ);
    TABLES.forEach(table -> Messages.monitorTable(link.out(), MONITOR, table));
    version =
        new TableWatch(link.out(), InterfaceMap.VERSION, (held, _) -> rollback.tableHas(held));
  }

  /** Waits until the next beat at most, and returns whether the switch has changed. */
  boolean awaitNews() throws IOException {
    if (System.nanoTime() - beatAt >= 0) {
      beatAt = System.nanoTime() + BEAT_NANOS;
      outdated |= doubtful || unmonitored;
      doubtful = false;
      if (called && known()) {
        // A packet keeps the pulse without editing a rule, so no monitor hears of it.
        PacketIn.send(link.out(), UNCHECKED, TO_PULSE, EMPTY_FRAME);
      }
    }
    if (outdated && !reading) {
      outdated = false;
      reading = true;
      called = false;
      sealed = false;
      rules.clear();
      TABLES.forEach(table -> Messages.dumpFlows(link.out(), READ, table));
      version.read();
      Messages.barrier(link.out(), READ);
    }
    if (version.busy() && (rollback.behind() || System.nanoTime() - versionAt >= 0)) {
      versionAt = System.nanoTime() + REST_NANOS;
      version.tick();
    }
    boolean news = false;
    long nanos = version.busy() ? REST_NANOS : beatAt - System.nanoTime();
    long millis = NANOSECONDS.toMillis(nanos) + 1;
    for (int count = 0; count < REPLIES_AT_ONCE; count++) {
      Reply reply = link.receive(count == 0 ? millis : 0);
      if (reply == null) {
        break;
      }
      news |= handle(reply);
    }
    return news;
  }

  private boolean handle(Reply reply) {
    greeted = true;
    version.handle(reply, 0);
    switch (reply) {
      case Reply.Failure failure when failure.xid() == InterfaceMap.VERSION -> {}
      case Reply.Ports part -> part.ports().forEach(this::put);
      case Reply.PortStatus status when status.gone() -> {
        ports.remove(status.port().number());
        ticketOfPort.remove(status.port().number());
      }
      case Reply.PortStatus status -> put(status.port());
      case Reply.Flows part -> part.rules().forEach(this::put);
      case PacketIn frame -> spoke.add((int) frame.fields().value(MatchField.IN_PORT));
      case Reply.Barrier _ -> reading = false;
      case Reply.Edits edits -> edits.events().forEach(this::heard);
      case Reply.Bundle _ when !doubtful -> complaints.set(TOPIC, null);
      case Reply.Failure failure when failure.xid() == MONITOR -> unmonitored = true;
      case Reply.Failure failure when failure.xid() != UNCHECKED -> {
        doubtful = true;
        complaints.set(TOPIC, "it refuses the map of its interfaces: " + failure.error());
      }
      default -> {}
    }
    return reply instanceof PacketIn
        || reply instanceof Reply.PortStatus
        || reply instanceof Reply.Barrier;
  }

  private void heard(FlowEvent event) {
    outdated |= event.kind() != FlowEvent.Kind.OWN && event.table() != InterfaceMap.VERSION;
  }

  private void put(SwitchPort port) {
    SwitchPort before = ports.put(port.number(), port);
    if (before == null || before.mac() != port.mac()) {
      newcomers.add(port);
      spoke.remove(port.number());
    }
    ticketOfPort.put(port.number(), tickets.getAsLong());
  }

  private void put(EncodedRule rule) {
    if (InterfaceMap.hasTable(rule.table())) {
      rules.add(rule);
    } else if (rule.table() == 0) {
      sealed |= rule.equals(InterfaceMap.SEAL);
      called |= rule.decode().filter(InterfaceMap::calledBy).isPresent();
    }
  }

  /** Whether the tables have been read. News follows whenever that becomes true. */
  boolean known() {
    return !reading;
  }

  /** Whether the switch holds rules that use the map. */
  boolean called() {
    return called;
  }

  /** Whether the switch holds the {@link InterfaceMap#SEAL}. */
  boolean sealed() {
    return sealed;
  }

  void seal() {
    Messages.flowMod(link.out(), WRITE, FlowCommand.ADD, InterfaceMap.SEAL);
    sealed = true;
  }

  /** Whether the switch has said anything. One that is ending may leave a dial unanswered. */
  boolean greeted() {
    return greeted;
  }

  /** For a connection that has failed: whether the switch's last version has been read. */
  boolean readToTheEnd() {
    try {
      while (true) {
        link.out().clear();
        Reply reply = link.receive(NANOSECONDS.toMillis(REST_NANOS));
        if (reply == null) {
          return false;
        }
        handle(reply);
      }
    } catch (IOException _) {
      return version.seenAll();
    }
  }

  /** The next news comes after the switch has handled all that was written. */
  void readAgain() {
    outdated = true;
  }

  /** The same, at the next beat. */
  void readAgainSoon() {
    doubtful = true;
  }

  Map<Integer, SwitchPort> ports() {
    return ports;
  }

  /** The ports that have come, or got another MAC, since the last call. */
  List<SwitchPort> takeNewcomers() {
    List<SwitchPort> taken = List.copyOf(newcomers);
    newcomers.clear();
    return taken;
  }

  /** The database's ticket that was taken after this port last changed. */
  long ticket(int number) {
    return ticketOfPort.getOrDefault(number, Long.MAX_VALUE);
  }

  boolean hasAny(Set<EncodedRule> these) {
    return these.stream().anyMatch(rules::contains);
  }

  /** The rules that name uplinks. */
  List<EncodedRule> uplinks() {
    return rules.stream().filter(rule -> InterfaceMap.uplinkIn(rule) != Seat.UNMARKED).toList();
  }

  List<EntryStamp> stamps() {
    return rules.stream().map(EntryStamp::of).filter(Objects::nonNull).toList();
  }

  boolean has(EncodedRule rule) {
    return rules.contains(rule);
  }

  /** The numbers of the held ports from which a frame has come since the last call. */
  Set<Integer> takeHeard() {
    Set<Integer> taken = Set.copyOf(spoke);
    spoke.clear();
    return taken;
  }

  Set<Entry> entries() {
    Set<Entry> entries = new HashSet<>();
    rules.forEach(rule -> entryIn.of(rule).ifPresent(entries::add));
    entryIn.endRound();
    return entries;
  }

  /** Makes the agent's tables hold just these rules. */
  void write(Set<EncodedRule> wanted) throws IOException {
    if (wanted.equals(rules)) {
      return;
    }
    addToBundle(FlowCommand.DELETE_STRICT, rules, wanted);
    addToBundle(FlowCommand.ADD, wanted, rules);
    Messages.bundleControl(link.out(), WRITE, BUNDLE, BundleControl.COMMIT);
    link.flush();
    rules.clear();
    rules.addAll(wanted);
  }

  private void addToBundle(FlowCommand command, Set<EncodedRule> these, Set<EncodedRule> butNot) {
    for (EncodedRule rule : these) {
      if (!butNot.contains(rule)) {
        Messages.bundleAdd(link.out(), WRITE, BUNDLE, command, rule);
      }
    }
  }
}
