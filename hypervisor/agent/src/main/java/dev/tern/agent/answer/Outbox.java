package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the responder tells the switch. It goes out before the next wait. */
record Outbox(ByteBuf bytes) {
  static final int XID = 1;

  private static final int MOST_BYTES = 4 << 20;

  /** Whether the switch is so far behind that questions should go unanswered. */
  boolean full() {
    return bytes.readableBytes() > MOST_BYTES;
  }

  void add(EncodedRule rule) {
    Messages.flowMod(bytes, XID, FlowCommand.ADD, rule);
  }

  void remove(EncodedRule rule) {
    Messages.flowMod(bytes, XID, FlowCommand.DELETE_STRICT, rule);
  }

  void send(List<Action> actions, byte[] frame) {
    PacketIn.send(bytes, XID, actions, frame);
  }

  /** Sends a frame, if there is one, out where a packet came in. */
  void reply(PacketIn asked, byte @Nullable [] frame) {
    if (frame != null) {
      send(List.of(Action.output((int) asked.fields().value(MatchField.IN_PORT))), frame);
    }
  }

  void toInterface(long mark, byte[] frame) {
    send(List.of(Action.set(InterfaceMap.MARK, mark), Action.resubmit(InterfaceMap.TO)), frame);
  }

  /** Sends ARP or neighbour discovery on an uplink, unless it is for a port of this switch. */
  void toSegment(long mark, byte[] frame) {
    send(
        List.of(
            Action.set(InterfaceMap.MARK, mark),
            Action.resubmit(Question.SEGMENT_LINK),
            Action.resubmit(InterfaceMap.TO)),
        frame);
  }

  /** Hands a frame to the rules, with the registers of the packet that it takes the place of. */
  void resume(PacketIn asked, Question as, byte[] frame) {
    send(resuming(asked, as, List.of()), frame);
  }

  /**
   * Hands the packet itself back, with some registers changed. It keeps its interface, so that it
   * cannot return there. The tracker would lose one that seemed to come from the tunnel.
   */
  void handBack(PacketIn asked, Question as, Action... changes) {
    List<Action> actions = resuming(asked, as, List.of(changes));
    long port = asked.fields().value(MatchField.IN_PORT);
    if (port < Seat.TUNNEL) {
      PacketIn.sendFrom(bytes, XID, port, actions, asked.frame());
    } else {
      send(actions, asked.frame());
    }
  }

  private static List<Action> resuming(PacketIn asked, Question as, List<Action> changes) {
    List<Action> actions = asked.registers();
    actions.addAll(changes);
    actions.add(Action.set(Question.CODE, as.code()));
    actions.add(Action.resubmit(Question.RESUME));
    return actions;
  }
}
