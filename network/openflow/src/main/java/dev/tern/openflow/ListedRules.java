package dev.tern.openflow;

import static dev.tern.openflow.OpenFlowException.unless;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Walks the rules in one part of a dump, and makes no object for them. Each is rearranged where it
 * lies into the layout of an {@link EncodedRule}, with the spelling that the switch gave it.
 *
 * <pre>
 * 0      4     6        8        16     24
 * length table priority timeouts cookie ofp_match (padded)  counters (padded)  instructions
 * </pre>
 */
public final class ListedRules {
  private static final int PART_HEADER = 16;
  private static final int LISTED_MATCH = 24;

  private byte[] part = new byte[0];
  private int partEnd;
  private int from;
  private int to;

  /** Whether the message is a part of the dump that was asked for with this xid. */
  public static boolean isPart(ByteBuf message, int xid) {
    int at = message.readerIndex();
    return message.readableBytes() >= PART_HEADER
        && message.getUnsignedShort(at) == (Messages.VERSION << 8 | Messages.MULTIPART_REPLY)
        && message.getInt(at + 4) == xid
        && message.getUnsignedShort(at + 8) == Messages.FLOW_DESCRIPTIONS;
  }

  static List<EncodedRule> all(ByteBuf entries) {
    var listed = new ListedRules();
    listed.copy(entries, entries.readerIndex());
    var rules = new ArrayList<EncodedRule>();
    while (listed.next()) {
      rules.add(listed.rule());
    }
    return rules;
  }

  /** Stands before the first rule of such a message. Returns whether more parts follow. */
  public boolean begin(ByteBuf message) {
    copy(message, message.readerIndex() + PART_HEADER);
    return (message.getUnsignedShort(message.readerIndex() + 10) & 1) != 0;
  }

  private void copy(ByteBuf in, int start) {
    partEnd = in.writerIndex() - start;
    part = part.length < partEnd ? new byte[partEnd] : part;
    in.getBytes(start, part, 0, partEnd);
    to = 0;
  }

  /**
   * Moves to the next rule, and returns false if there is none.
   *
   * @throws OpenFlowException if it is malformed
   */
  public boolean next() {
    int start = to;
    if (start == partEnd) {
      return false;
    }
    to = start + lengthAt(start);
    int match = start + LISTED_MATCH;
    int matchBytes = paddedLength(match);
    int counterBytes = paddedLength(match + matchBytes);
    unless(match + matchBytes + counterBytes <= to && to <= partEnd, "a listed rule is cut short");
    from = match + counterBytes - EncodedRule.MATCH;
    // In this order, nothing is overwritten before it has moved.
    System.arraycopy(part, match, part, match + counterBytes, matchBytes);
    part[from + 12] = 0;
    part[from + 13] = part[start + 4]; // The table.
    System.arraycopy(part, start + 6, part, from + 14, 2); // The priority.
    System.arraycopy(part, start + 8, part, from + 8, 4); // The timeouts.
    System.arraycopy(part, start + 16, part, from, 8); // The cookie.
    return true;
  }

  private int paddedLength(int structure) {
    int length = lengthAt(structure + 2);
    unless(length >= 4, "a match has an impossible length");
    return (length + 7) & ~7;
  }

  private int lengthAt(int at) {
    unless(at + 2 <= partEnd, "a listed rule is cut short");
    return (part[at] & 0xff) << 8 | (part[at + 1] & 0xff);
  }

  public int table() {
    return part[from + 13] & 0xff;
  }

  /** Holds the rule at {@link #offset}, until the next part begins. Never change it. */
  public byte[] array() {
    return part;
  }

  public int offset() {
    return from;
  }

  public int length() {
    return to - from;
  }

  /** A copy. */
  public EncodedRule rule() {
    return new EncodedRule(Arrays.copyOfRange(part, from, to));
  }
}
