package dev.tern.openflow;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** Rules by which the switch itself writes rules, into the same table. */
public final class LearningRule {
  private static final int LEARN = 16;
  private static final int FROM_CONSTANT = 1 << 13;
  private static final int TO_ACTION = 1 << 11;

  private LearningRule() {}

  /**
   * Notes a field of the latest packet of each kind. Each note is a rule whose one action sets
   * {@code into}. It matches Ethernet type 0, and so no packet.
   *
   * @param rule has no actions
   * @param kind the fields that a note matches, as the packet had them
   */
  public static EncodedRule of(
      Rule rule, int notesPriority, List<Slice> kind, Slice noted, Slice into) {
    ByteBuf learn = begin(rule, notesPriority);
    write(learn.writeShort(FROM_CONSTANT | Short.SIZE).writeShort(0), MatchField.ETH_TYPE.all());
    kind.forEach(slice -> write(write(learn.writeShort(slice.bits()), slice), slice));
    write(write(learn.writeShort(TO_ACTION | noted.bits()), noted), into);
    return end(rule, learn);
  }

  /**
   * Sets a flag for this packet, and from then on for all of its kind.
   *
   * @param rule has no actions
   */
  public static EncodedRule flagging(Rule rule, int priority, List<Slice> kind, Slice flag) {
    ByteBuf learn = begin(rule, priority);
    kind.forEach(slice -> write(write(learn.writeShort(slice.bits()), slice), slice));
    write(learn.writeShort(FROM_CONSTANT | TO_ACTION | flag.bits()).writeShort(1), flag);
    return end(rule, learn, Action.set(flag, 1));
  }

  private static ByteBuf begin(Rule rule, int priority) {
    ByteBuf learn = Unpooled.buffer();
    learn.writeShort(ActionCodec.EXTENSION).writeShort(0).writeInt(ActionCodec.NICIRA);
    learn.writeShort(LEARN).writeInt(0).writeShort(priority); // No timeouts.
    return learn
        .writeLong(0)
        .writeShort(0)
        .writeByte(rule.table())
        .writeZero(5); // No cookie or flags.
  }

  private static EncodedRule end(Rule rule, ByteBuf learn, Action... then) {
    learn.writeZero(-learn.writerIndex() & 7).setShort(2, learn.writerIndex());
    ActionCodec.write(learn, List.of(then));

    ByteBuf out = Unpooled.buffer().writeBytes(rule.encode().bytes());
    out.writeShort(RuleCodec.APPLY_ACTIONS).writeShort(8 + learn.writerIndex()).writeInt(0);
    return EncodedRule.wrap(ByteBufUtil.getBytes(out.writeBytes(learn)));
  }

  private static ByteBuf write(ByteBuf out, Slice slice) {
    return out.writeInt(Oxm.header(slice.field())).writeShort(slice.offset());
  }
}
