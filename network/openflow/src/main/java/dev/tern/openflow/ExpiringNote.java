package dev.tern.openflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** A rule that only holds a text, and that the switch removes unless packets pass it. */
public final class ExpiringNote {
  private static final int NOTE = 8;
  private static final int TEXT_AT = EncodedRule.MATCH + 8 + 8 + 10;

  /** Room for a code for each of a thousand uplinks, and some sentences. */
  private static final int MOST_BYTES = 11_000;

  private ExpiringNote() {}

  /** It matches every packet in its table. A long text is cut short. */
  public static EncodedRule rule(int table, int idleSeconds, String text) {
    byte[] whole = text.getBytes(UTF_8);
    int length = Math.min(whole.length, MOST_BYTES);
    int action = (10 + length + 7) & ~7;
    ByteBuf out = Unpooled.buffer().writeBytes(Rule.of(table, 0, Match.ANY).encode().bytes());
    out.writeShort(RuleCodec.APPLY_ACTIONS).writeShort(8 + action).writeInt(0);
    out.writeShort(-1).writeShort(action).writeInt(ActionCodec.NICIRA).writeShort(NOTE);
    out.writeBytes(whole, 0, length).writeZero(action - 10 - length);
    return EncodedRule.wrap(ByteBufUtil.getBytes(out)).expiring(idleSeconds, 0);
  }

  /** The text, without its padding or any other control character. */
  public static String text(EncodedRule rule) {
    byte[] bytes = rule.bytes();
    int length = Math.min(bytes.length - TEXT_AT, MOST_BYTES);
    return length <= 0 ? "" : new String(bytes, TEXT_AT, length, UTF_8).replaceAll("\\p{Cc}", "");
  }
}
