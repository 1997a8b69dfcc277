package dev.tern.chassis.seat;

import dev.tern.chassis.table.Delta;
import dev.tern.node.Link;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ExpiringNote;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.AgentReport;
import dev.tern.universal.CheckResults;
import dev.tern.universal.EntryStamp;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one real switch's {@link InterfaceMap} for one connection, on that connection's loop. It
 * strikes out an entry whose interface has gone, in case the agent is dead. That is safe for any
 * replica at any time: it gives nobody a packet, and a living agent puts back what is right.
 */
public final class MapWatch {
  /** Of the messages sent here. No job may use it. */
  static final int XID = 0x7fff_0000;

  /** The same, for reading the {@link CheckResults} alone. */
  private static final int RESULTS_XID = XID + 1;

  /** The same, for striking out. That fails if the agent has written the entry anew. */
  private static final int STRIKE_XID = XID + 2;

  /** A job's bundle may be open meanwhile. */
  private static final int STRIKE_BUNDLE = Delta.BUNDLE + 1;

  /** An agent shows itself only once the switch has rules, so it is not missed at once. */
  private static final int MISSED_AT_TICK = 4;

  private final Link link;
  private final Consumer<Sighting> listener;
  private final Map<Integer, SwitchPort> ports = new HashMap<>();
  private final List<EncodedRule> reading = new ArrayList<>();
  private final List<EntryStamp> stamps = new ArrayList<>();

  /** By mark, whether each is plain. */
  private final Map<Long, Boolean> uplinks = new HashMap<>();

  private @Nullable List<Entry> entries;
  private @Nullable String note;
  private IntSet checks = IntSet.of();
  private int datapath;
  private boolean outdated;
  private int ticksWithoutAgent;
  private @Nullable Sighting reported;
  private boolean asked;
  private boolean askAgain;

  /** What waits for the read that is under way, and for the next. */
  private List<Runnable> afterThisRead = List.of();

  private List<Runnable> afterNextRead = new ArrayList<>(0);

  /** Open vSwitch before 3.0 has no monitor, so its map is read at each tick. */
  private boolean unmonitored;

  /** Starts on a connection that has finished its handshake, before any job. */
  public MapWatch(Link link, Consumer<Sighting> listener) {
    this.link = link;
    this.listener = listener;
    ByteBuf out = SwitchPort.watchAll(link.buffer(128), XID);
    Messages.monitorTable(out, XID, InterfaceMap.TO);
    Messages.monitorTable(out, XID, CheckResults.TABLE);
    link.send(Messages.monitorTable(out, XID, InterfaceMap.PULSE));
    read();
  }

  /** To be called twice a second. */
  public void tick() {
    if (unmonitored) {
      read();
    }
    if (entries != null && note == null && ++ticksWithoutAgent == MISSED_AT_TICK) {
      look();
    }
  }

  /** Goes on after a read that has yet to begin, and after any report of what that finds. */
  public void readAgain(Runnable then) {
    afterNextRead.add(then);
    read();
  }

  /** Whether the switch has an uplink, and no agent that speaks on it. */
  public boolean uplinksLackAgent() {
    return note == null && !uplinks.isEmpty();
  }

  /** Must be shown every reply but echoes. Returns whether it was for this watch alone. */
  public boolean handle(Reply reply) {
    switch (reply) {
      case Reply.Ports part -> part.ports().forEach(port -> ports.put(port.number(), port));
      case Reply.PortStatus(int _, SwitchPort port, boolean gone) -> {
        ports.compute(port.number(), (_, _) -> gone ? null : port);
        look();
        return true;
      }
      case Reply.Edits edits when edits.events().stream().anyMatch(MapWatch::mayChangeMap) -> {
        read();
        return false;
      }
      case Reply.Edits edits
          when edits.events().stream().anyMatch(event -> event.table() == CheckResults.TABLE) -> {
        link.send(askForResults());
        return false;
      }
      case Reply.Flows flows when flows.xid() == RESULTS_XID -> {
        checks = IntOpenHashSet.toSet(flows.rules().stream().flatMapToInt(CheckResults::in));
        if (reported != null) {
          report(
              new Sighting(
                  reported.plugged(), reported.trouble(), checks, datapath, reported.uplinks()));
        }
      }
      case Reply.Flows flows when flows.xid() == XID -> reading.addAll(flows.rules());
      case Reply.Barrier(int xid) when xid == XID -> finishReading();
      case Reply.Failure failure when failure.xid() == XID -> unmonitored = true;
      default -> {}
    }
    return reply.xid() == XID || reply.xid() == RESULTS_XID || reply.xid() == STRIKE_XID;
  }

  private ByteBuf askForResults() {
    return Messages.dumpFlows(link.buffer(256), RESULTS_XID, CheckResults.TABLE);
  }

  private static boolean mayChangeMap(FlowEvent event) {
    return event.table() == InterfaceMap.TO
        || event.table() == InterfaceMap.PULSE
        || event.kind() == FlowEvent.Kind.RESUMED;
  }

  private void read() {
    askAgain = asked;
    if (!asked) {
      asked = true;
      afterThisRead = afterNextRead;
      afterNextRead = new ArrayList<>(0);
      ByteBuf out = Messages.dumpFlows(askForResults(), XID, InterfaceMap.TO);
      link.send(Messages.barrier(Messages.dumpFlows(out, XID, InterfaceMap.PULSE), XID));
    }
  }

  private void finishReading() {
    entries = new ArrayList<>();
    note = null;
    uplinks.clear();
    stamps.clear();
    for (EncodedRule rule : reading) {
      Entry entry = Entry.of(rule);
      EntryStamp stamp = entry == null ? EntryStamp.of(rule) : null;
      if (entry != null) {
        entries.add(entry);
      } else if (rule.table() == InterfaceMap.PULSE) {
        note = ExpiringNote.text(rule);
        datapath = (int) rule.cookie();
        outdated = AgentReport.isOutdated(rule.cookie());
        ticksWithoutAgent = 0;
      } else if (stamp != null) {
        stamps.add(stamp);
      } else if (InterfaceMap.uplinkIn(rule) != Seat.UNMARKED) {
        uplinks.put(InterfaceMap.uplinkIn(rule), InterfaceMap.isPlain(rule));
      }
    }
    reading.clear();
    asked = false;
    List<Runnable> waiting = afterThisRead;
    afterThisRead = List.of();
    if (askAgain) {
      read();
    }
    look();
    waiting.forEach(Runnable::run);
  }

  private void look() {
    if (entries == null) {
      return;
    }
    List<Entry> stale = entries.stream().filter(each -> !each.fits(at(each.number()))).toList();
    if (entries.removeAll(stale)) {
      stale.forEach(this::strikeOut);
    }
    Set<Long> plugged = new HashSet<>();
    entries.forEach(entry -> plugged.add(entry.mark()));
    Set<Long> lost = lostUplinks(entries);
    Map<Long, Boolean> working = new HashMap<>(uplinks);
    working.keySet().removeAll(lost);
    report(new Sighting(plugged, trouble(lost), checks, datapath, working));
  }

  /**
   * However late it arrives, it spares an entry that was stamped since the last read. The switch
   * has then announced that edit, so another read follows.
   */
  private void strikeOut(Entry entry) {
    ByteBuf out = link.buffer(1024);
    List<EncodedRule> seen =
        stamps.stream().filter(stamp -> stamp.concerns(entry)).map(EntryStamp::rule).toList();
    addToStrike(out, FlowCommand.DELETE_STRICT, seen);
    addToStrike(out, FlowCommand.ASSERT_ABSENT, EntryStamp.anyConcerning(entry));
    // Not strictly, so that its detours go with it.
    addToStrike(out, FlowCommand.DELETE, entry.rules());
    link.send(Messages.bundleControl(out, STRIKE_XID, STRIKE_BUNDLE, BundleControl.COMMIT));
  }

  private static void addToStrike(ByteBuf out, FlowCommand command, List<EncodedRule> rules) {
    rules.forEach(rule -> Messages.bundleAdd(out, STRIKE_XID, STRIKE_BUNDLE, command, rule));
  }

  private @Nullable String trouble(Set<Long> lostUplinks) {
    if (note == null) {
      return ticksWithoutAgent < MISSED_AT_TICK
          ? null
          : AgentReport.missing(lostUplinks.stream().map(AgentReport::code).toList());
    }
    return AgentReport.reasonFor(outdated ? AgentReport.outdated(note, unservedVlans()) : note);
  }

  /** An agent writes the rules for VLANs only on the uplinks that it calls plain. */
  private List<String> unservedVlans() {
    return uplinks.entrySet().stream()
        .filter(plain -> !plain.getValue())
        .map(plain -> AgentReport.vlansCode(plain.getKey()))
        .toList();
  }

  private Set<Long> lostUplinks(List<Entry> fitting) {
    Set<Long> lost = new HashSet<>(uplinks.keySet());
    fitting.stream()
        .filter(entry -> entry.hasLink(at(entry.number())))
        .forEach(entry -> lost.remove(entry.mark()));
    return lost;
  }

  private void report(Sighting now) {
    if (!now.equals(reported)) {
      reported = now;
      listener.accept(now);
    }
  }

  private @Nullable SwitchPort at(int number) {
    return ports.get(number);
  }
}
