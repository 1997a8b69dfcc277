package dev.tern.openflow;

import static dev.tern.openflow.MatchField.ARP_SHA;
import static dev.tern.openflow.MatchField.ARP_SPA;
import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.openflow.MatchField.IPV6_DST;
import static dev.tern.openflow.MatchField.IPV6_SRC;
import static dev.tern.openflow.MatchField.IP_DST;
import static dev.tern.openflow.MatchField.IP_SRC;
import static dev.tern.openflow.MatchField.ND_TARGET;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rules by what Open vSwitch looks at before it takes one into a bundle. A rule's shape is
 * its bytes without the cookie, the priority, and the values that are never checked: those of
 * registers, addresses and source ports, ordinary port numbers, and notes. So one running switch
 * accepts all rules of a shape, or none.
 *
 * <p>A rule has no shape if it uses the connection tracker, whose features can be turned off while
 * the switch runs, or any action that is not listed here.
 */
final class Shapes {
  private static final int MOST_SHAPES = 8192;
  private static final int MOST_BYTES = 2048;
  private static final int FIRST_SPECIAL_PORT = 0xff00;
  private static final byte[] ZEROS = new byte[2 * Bits.SIZE / Byte.SIZE];

  /** Any value passes, under any mask, and no other field or action depends on it. */
  private static final Set<MatchField> UNCHECKED =
      EnumSet.of(ETH_SRC, ETH_DST, IP_SRC, IP_DST, IPV6_SRC, IPV6_DST, ND_TARGET, ARP_SPA, ARP_SHA);

  private static final Set<MatchField> OF_TRACKER =
      EnumSet.range(MatchField.CT_STATE, MatchField.CT_LABEL);

  private static final Map<EncodedRule, Integer> NUMBERS = new ConcurrentHashMap<>();

  static {
    UNCHECKED.addAll(EnumSet.range(MatchField.METADATA, MatchField.XREG7));
    UNCHECKED.addAll(EnumSet.of(MatchField.TCP_SRC, MatchField.UDP_SRC));
    OF_TRACKER.addAll(EnumSet.range(MatchField.CT_NW_SRC, MatchField.CT_TP_DST));
  }

  private Shapes() {}

  /** A positive number that stands for the shape in this process, or {@code NO_SHAPE}. */
  static int numberOf(byte[] rule) {
    EncodedRule shape = of(rule);
    if (shape == null || rule.length > MOST_BYTES) {
      return EncodedRule.NO_SHAPE;
    }
    Integer number = NUMBERS.get(shape);
    return number == null ? enter(shape) : number;
  }

  static @Nullable EncodedRule of(byte[] rule) {
    byte[] bytes = rule.clone();
    try {
      boolean shaped = OpenFlowException.decoding(() -> blank(ByteBuffer.wrap(bytes)));
      return shaped ? new EncodedRule(bytes) : null;
    } catch (OpenFlowException foreign) {
      return null;
    }
  }

  private static synchronized int enter(EncodedRule shape) {
    int next = NUMBERS.size() + 1;
    return next > MOST_SHAPES ? EncodedRule.NO_SHAPE : NUMBERS.computeIfAbsent(shape, _ -> next);
  }

  /** Returns whether the rule has a shape, as do the methods below for their parts of it. */
  private static boolean blank(ByteBuffer rule) {
    if (rule.getChar(EncodedRule.MATCH) != RuleCodec.OXM_MATCH) {
      return false;
    }
    rule.putLong(0, 0).putShort(EncodedRule.MATCH - 2, (short) 0);
    int end = EncodedRule.MATCH + rule.getChar(EncodedRule.MATCH + 2);
    for (int at = EncodedRule.MATCH + 4; at < end; at += 4 + (rule.getInt(at) & 0xff)) {
      if (!blankField(rule, at)) {
        return false;
      }
    }
    int at = (end + 7) & ~7;
    if (at < rule.limit() && rule.getChar(at) == RuleCodec.APPLY_ACTIONS) {
      end = at + rule.getChar(at + 2);
      for (at += 8; at < end; at += rule.getChar(at + 2)) {
        if (rule.getChar(at + 2) == 0 || !blankAction(rule, at)) {
          return false;
        }
      }
    }
    return at == rule.limit()
        || (at + 8 == rule.limit() && rule.getChar(at) == RuleCodec.GOTO_TABLE);
  }

  private static boolean blankAction(ByteBuffer rule, int at) {
    return switch (rule.getChar(at)) {
      case ActionCodec.SET_FIELD -> blankField(rule, at + 4);
      case ActionCodec.OUTPUT -> {
        blankPort(rule, at + 4);
        yield true;
      }
      case ActionCodec.COPY_FIELD, ActionCodec.DEC_TTL -> true;
      case ActionCodec.EXTENSION ->
          rule.getInt(at + 4) == ActionCodec.NICIRA
              && (rule.getChar(at + 8) == ActionCodec.RESUBMIT || blankNote(rule, at));
      default -> false;
    };
  }

  private static boolean blankNote(ByteBuffer rule, int at) {
    if (rule.getChar(at + 8) == ActionCodec.NOTE && rule.getChar(at + 2) > 10) {
      rule.put(at + 10, new byte[rule.getChar(at + 2) - 10]);
      return true;
    }
    if (rule.getChar(at + 8) != ActionCodec.CONTROLLER) {
      return false;
    }
    int note = at + ActionCodec.NOTE_AT;
    int bytes = rule.getInt(note - 4) - ActionCodec.NOTE_PROPERTY;
    boolean plain =
        rule.getInt(note - 12) == ActionCodec.ID_PROPERTY
            && bytes > 0
            && bytes <= rule.getChar(at + 2) - ActionCodec.NOTE_AT;
    if (plain) {
      rule.put(note, new byte[bytes]);
    }
    return plain;
  }

  private static boolean blankField(ByteBuffer rule, int at) {
    int header = rule.getInt(at);
    MatchField field = Oxm.field(header);
    int value = at + 4;
    int end = value + (header & 0xff);
    if (field == MatchField.IN_PORT && end == value + 4) {
      blankPort(rule, value);
    } else if (UNCHECKED.contains(field) && withinMask(rule, value, value + field.bytes(), end)) {
      rule.put(value, ZEROS, 0, end - value);
    }
    return !OF_TRACKER.contains(field);
  }

  private static boolean withinMask(ByteBuffer rule, int value, int mask, int end) {
    for (int i = 0; mask + i < end; i++) {
      if ((rule.get(value + i) & ~rule.get(mask + i)) != 0) {
        return false;
      }
    }
    return true;
  }

  private static void blankPort(ByteBuffer rule, int at) {
    if (Integer.compareUnsigned(rule.getInt(at), FIRST_SPECIAL_PORT) < 0) {
      rule.putInt(at, 0);
    }
  }
}
