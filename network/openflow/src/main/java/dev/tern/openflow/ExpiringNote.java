package dev.tern.openflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** A rule that only holds a text, and that the switch removes unless it is refreshed. */
public final class ExpiringNote {
  private static final int PACKET_OUT = 13;
  private static final int NICIRA = 0x2320;
  private static final int NOTE = 8;
  private static final int RESUBMIT = 14;
  private static final int TEXT_AT = EncodedRule.MATCH + 8 + 8 + 10;
  private static final int MOST_BYTES = 1000;
  private static final int FRAME_BYTES = 60;

  private ExpiringNote() {}

  /** It matches every packet in its table. A long text is cut short. */
  public static EncodedRule rule(int table, int idleSeconds, String text) {
    byte[] whole = text.getBytes(UTF_8);
    int length = Math.min(whole.length, MOST_BYTES);
    int action = (10 + length + 7) & ~7;
    ByteBuf out = Unpooled.buffer().writeBytes(Rule.of(table, 0, Match.ANY).encode().bytes());
    out.setShort(8, idleSeconds);
    out.writeShort(RuleCodec.APPLY_ACTIONS).writeShort(8 + action).writeInt(0);
    out.writeShort(-1).writeShort(action).writeInt(NICIRA).writeShort(NOTE);
    out.writeBytes(whole, 0, length).writeZero(action - 10 - length);
    return EncodedRule.wrap(ByteBufUtil.getBytes(out));
  }

  /** The text, without its padding or any other control character. */
  public static String text(EncodedRule rule) {
    byte[] bytes = rule.bytes();
    int length = Math.min(bytes.length - TEXT_AT, MOST_BYTES);
    return length <= 0 ? "" : new String(bytes, TEXT_AT, length, UTF_8).replaceAll("\\p{Cc}", "");
  }

  /** Sends an empty frame through the table. That edits no rule, so no monitor hears of it. */
  public static ByteBuf refresh(ByteBuf out, int xid, int table) {
    Messages.header(out, PACKET_OUT, 48 + FRAME_BYTES, xid)
        .writeInt(-1)
        .writeShort(16)
        .writeZero(2);
    RuleCodec.writeMatch(out, Match.ANY.with(MatchField.IN_PORT, 0xffff_fffdL)); // The controller.
    out.writeShort(-1).writeShort(16).writeInt(NICIRA).writeShort(RESUBMIT);
    return out.writeShort(0xfff8).writeInt(table << 24).writeZero(FRAME_BYTES);
  }
}
