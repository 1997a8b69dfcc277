package dev.tern.agent.ovs;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Reads one table of the switch, and again whenever another connection has edited it. */
public final class TableWatch {
  private final ByteBuf link;
  private final int table;
  private final Match match;
  private final ObjLongConsumer<List<EncodedRule>> listener;
  private final RoundCache<EncodedRule, EncodedRule> respelled =
      new RoundCache<>(EncodedRule::respelled);

  private List<EncodedRule> reading = new ArrayList<>();
  private int asked;

  private boolean outdated;
  private boolean unmonitored;
  private boolean addedSinceListed = true;

  /** Meanwhile the switch tells only of deletions. */
  private boolean paused;

  private boolean toldInPart;

  /** The listener gets the rules and the time. Requests have the table's number as their xid. */
  public TableWatch(ByteBuf link, int table, ObjLongConsumer<List<EncodedRule>> listener) {
    this(link, table, Match.ANY, listener);
  }

  /** The same for the rules that match at least so much. */
  public TableWatch(
      ByteBuf link, int table, Match match, ObjLongConsumer<List<EncodedRule>> listener) {
    this.link = link;
    this.match = match;
    this.table = table;
    this.listener = listener;
    Messages.monitorTable(link, table, table, match);
    read();
  }

  public boolean busy() {
    return unmonitored || outdated;
  }

  /** Whether the listener has what the table held at the last reply. */
  public boolean current() {
    return !busy() && asked == 0;
  }

  /**
   * Whether the listener has seen every rule that the table had at the last reply. Some may have
   * been deleted since, as all are when the switch is told to exit.
   */
  public boolean seenAll() {
    return !unmonitored && !addedSinceListed && !paused && !toldInPart;
  }

  public void handle(Reply reply, long now) {
    switch (reply) {
      case Reply.Edits edits -> {
        edits.events().forEach(this::heard);
        toldInPart = edits.more() && outdated;
      }
      case Reply.Failure failure -> unmonitored |= failure.xid() == table;
      case Reply.Flows part when part.xid() == table -> {
        part.asListed().forEach(rule -> reading.add(respelled.of(rule)));
        if (!part.more()) {
          listener.accept(reading, now);
          reading = new ArrayList<>();
          respelled.endRound();
          asked--;
          addedSinceListed &= !current();
        }
      }
      default -> {}
    }
  }

  private void heard(FlowEvent event) {
    FlowEvent.Kind kind = event.kind();
    paused = kind == FlowEvent.Kind.PAUSED || (paused && kind != FlowEvent.Kind.RESUMED);
    if (event.table() == table || kind == FlowEvent.Kind.RESUMED) {
      outdated = true;
      addedSinceListed |= kind != FlowEvent.Kind.REMOVED;
    }
  }

  /** Reading waits for this, so a stream of edits costs the switch only a few dumps a second. */
  public void tick() {
    if (busy() && asked == 0) {
      read();
    }
  }

  /** Reads it at once, in order with the connection's other requests. */
  public void read() {
    outdated = false;
    asked++;
    Messages.dumpFlows(link, table, table, 0, 0, match);
  }
}
