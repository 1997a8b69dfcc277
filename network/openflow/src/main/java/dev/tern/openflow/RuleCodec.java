package dev.tern.openflow;

import static dev.tern.openflow.OpenFlowException.unless;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Converts between a {@link Rule} and the layout of an {@link EncodedRule}. */
final class RuleCodec {
  static final int GOTO_TABLE = 1;
  static final int APPLY_ACTIONS = 4;
  static final int OXM_MATCH = 1;

  private RuleCodec() {}

  static EncodedRule encode(Rule rule) {
    ByteBuf out = begin(newBuffer(), rule.cookie(), 0, rule.table(), rule.priority());
    writeMatch(out, rule.match());
    writeInstructions(out, rule.actions());
    if (out.writerIndex() > EncodedRule.MAX_BYTES) {
      throw new IllegalArgumentException(rule.key() + " has too many actions for one message");
    }
    return new EncodedRule(ByteBufUtil.getBytes(out));
  }

  static Rule decode(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    long cookie = in.readLong();
    unless(in.readInt() == 0, "the rule has a timeout");
    int table = in.readUnsignedShort();
    int priority = in.readUnsignedShort();
    Match match = readMatch(in);
    return new Rule(table, priority, match, readInstructions(in), cookie);
  }

  /** Spells the match and the instructions as Tern does, unless they are foreign. */
  static EncodedRule respell(byte[] dumped) {
    ByteBuf in = Unpooled.wrappedBuffer(dumped);
    ByteBuf out = newBuffer().writeBytes(in, EncodedRule.MATCH);
    ByteBuf match = readPadded(in);
    try {
      writeMatch(out, OpenFlowException.decoding(() -> readMatch(match.duplicate())));
    } catch (OpenFlowException foreign) {
      out.writeBytes(match);
    }
    try {
      writeInstructions(out, OpenFlowException.decoding(() -> readInstructions(in.duplicate())));
    } catch (OpenFlowException foreign) {
      out.writeBytes(in);
    }
    return new EncodedRule(ByteBufUtil.getBytes(out));
  }

  static void writeMatch(ByteBuf out, Match match) {
    int start = out.writerIndex();
    out.writeShort(OXM_MATCH).writeShort(0);
    for (Match.Term term : match.terms) {
      Oxm.write(out, term);
    }
    int length = out.writerIndex() - start;
    out.setShort(start + 2, length).writeZero(-length & 7);
  }

  private static ByteBuf newBuffer() {
    return new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 256, Integer.MAX_VALUE);
  }

  private static ByteBuf begin(ByteBuf out, long cookie, int timeouts, int table, int priority) {
    return out.writeLong(cookie).writeInt(timeouts).writeShort(table).writeShort(priority);
  }

  /** Takes a structure whose length, at offset 2, leaves out its padding. */
  private static ByteBuf readPadded(ByteBuf in) {
    int length = in.getUnsignedShort(in.readerIndex() + 2);
    unless(length >= 4, "a match has an impossible length");
    return in.readSlice((length + 7) & ~7);
  }

  private static Match readMatch(ByteBuf in) {
    ByteBuf fields = readPadded(in);
    unless(fields.readUnsignedShort() == OXM_MATCH, "unknown type of match");
    fields.writerIndex(fields.readUnsignedShort());
    Match match = Match.ANY;
    while (fields.isReadable()) {
      match = match.with(Oxm.read(fields));
    }
    return match;
  }

  private static void writeInstructions(ByteBuf out, List<Action> actions) {
    if (!actions.isEmpty() && actions.getLast() instanceof Action.GotoTable(int table)) {
      writeApply(out, actions.subList(0, actions.size() - 1));
      out.writeShort(GOTO_TABLE).writeShort(8).writeInt(table << 24);
    } else {
      writeApply(out, actions);
    }
  }

  private static void writeApply(ByteBuf out, List<Action> actions) {
    if (!actions.isEmpty()) {
      int start = out.writerIndex();
      ActionCodec.write(out.writeShort(APPLY_ACTIONS).writeShort(0).writeInt(0), actions);
      out.setShort(start + 2, out.writerIndex() - start);
    }
  }

  private static List<Action> readInstructions(ByteBuf in) {
    List<Action> actions = new ArrayList<>();
    if (in.isReadable() && in.getUnsignedShort(in.readerIndex()) == APPLY_ACTIONS) {
      int length = in.skipBytes(2).readUnsignedShort();
      actions = ActionCodec.read(in.skipBytes(4).readSlice(length - 8), 0);
    }
    if (in.isReadable()) {
      unless(in.readInt() == (GOTO_TABLE << 16 | 8), "unknown instruction");
      actions.add(new Action.GotoTable(in.readInt() >>> 24));
    }
    unless(!in.isReadable(), "an instruction follows goto_table");
    return actions;
  }
}
