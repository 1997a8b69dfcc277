package dev.tern.openflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A rule that only holds a text, and that the switch removes unless packets pass it. */
public final class ExpiringNote {
  private static final int TEXT_AT = EncodedRule.MATCH + 8 + 8 + 10;

  /** Room for a code for each of a thousand uplinks, and some sentences. */
  private static final int MOST_BYTES = 11_000;

  private ExpiringNote() {}

  /** It matches every packet in its table. A long text is cut short. */
  public static EncodedRule rule(int table, int idleSeconds, long cookie, String text) {
    byte[] whole = text.getBytes(UTF_8);
    Action note = Action.Note.of(Arrays.copyOf(whole, Math.min(whole.length, MOST_BYTES)));
    return Rule.of(table, 0, Match.ANY, note).withCookie(cookie).encode().expiring(idleSeconds, 0);
  }

  /** The text, without its padding or any other control character. */
  public static String text(EncodedRule rule) {
    byte[] bytes = rule.bytes();
    int length = Math.min(bytes.length - TEXT_AT, MOST_BYTES);
    return length <= 0 ? "" : new String(bytes, TEXT_AT, length, UTF_8).replaceAll("\\p{Cc}", "");
  }
}
