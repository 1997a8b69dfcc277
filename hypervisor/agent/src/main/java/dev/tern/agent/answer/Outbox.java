package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import java.util.List;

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

  void toInterface(long mark, byte[] frame) {
    send(List.of(Action.set(InterfaceMap.MARK, mark), Action.resubmit(InterfaceMap.TO)), frame);
  }

  /** Hands a frame to the rules, with the registers of the packet that it takes the place of. */
  void resume(PacketIn asked, Question as, byte[] frame, Action... changes) {
    List<Action> actions = asked.registers();
    actions.addAll(List.of(changes));
    actions.add(Action.set(Question.CODE, as.code()));
    actions.add(Action.resubmit(Question.RESUME));
    send(actions, frame);
  }
}
