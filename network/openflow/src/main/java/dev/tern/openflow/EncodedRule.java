package dev.tern.openflow;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A rule as immutable bytes, which {@link Messages} copies into any number of bundles. It can also
 * hold a foreign rule from a dump: that one does not {@link #decode}, but can be deleted.
 *
 * <pre>
 * 0       8            10           12     14        16
 * cookie  idle timeout hard timeout table  priority  ofp_match (padded)  instructions
 *                                   |------------ the key ------------|
 * </pre>
 */
public final class EncodedRule {
  /** What is left of a message's 65,535 bytes by the headers of a bundle or of a dump. */
  public static final int MAX_BYTES = 65_000;

  public static final int NO_SHAPE = -1;

  /** Where the match begins. */
  public static final int MATCH = 16;

  private static final int KEY = 12;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The instruction to apply {@code group:0xffffff01}, which is past the last id of a group. */
  private static final byte[] TO_IMPOSSIBLE_GROUP =
      HexFormat.of().parseHex("0004001000000000" + "00160008ffffff01");

  private final byte[] bytes;

  // Each is 0 until it is first needed. Threads that race work out the same number.
  private int shape;
  private int keyHash;

  EncodedRule(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes over an array that {@link #bytes} gave, here or in another process. */
  public static EncodedRule wrap(byte[] bytes) {
    EncodedRule rule = new EncodedRule(bytes);
    OpenFlowException.unless(
        bytes.length >= MATCH + 8 && bytes.length <= MAX_BYTES && rule.keyEnd() <= bytes.length,
        "a rule has an impossible length");
    return rule;
  }

  /** The array itself, for digests and for other controllers. Never change it. */
  public byte[] bytes() {
    return bytes;
  }

  public long cookie() {
    return longAt(0);
  }

  public int table() {
    return unsignedShort(KEY);
  }

  public int priority() {
    return unsignedShort(KEY + 2);
  }

  /**
   * This rule, which the switch removes once it was unused, or has been there, for so long. 0 is
   * never.
   */
  public EncodedRule expiring(int idleSeconds, int seconds) {
    return new EncodedRule(
        ByteBuffer.wrap(bytes.clone()).putInt(8, idleSeconds << 16 | seconds).array());
  }

  /** The rule's table, priority and match, as a value to look it up by. */
  public Key key() {
    return new Key(this);
  }

  /** The hash code of its {@link #key}. */
  public int keyHash() {
    int known = keyHash;
    if (known == 0) {
      known = 31 * (31 * hash(MATCH, keyEnd()) + table()) + priority();
      keyHash = known;
    }
    return known;
  }

  /**
   * The same small number for rules of which a running Open vSwitch accepts all or none, or {@link
   * #NO_SHAPE}. It has a meaning only in this process.
   */
  public int shape() {
    int known = shape;
    if (known == 0) {
      known = Shapes.numberOf(bytes);
      shape = known;
    }
    return known;
  }

  /** The rule, unless it is a foreign one that {@link Rule} cannot express. */
  public Optional<Rule> decode() {
    try {
      return Optional.of(OpenFlowException.decoding(() -> RuleCodec.decode(bytes)));
    } catch (OpenFlowException foreign) {
      return Optional.empty();
    }
  }

  /** A rule from {@link Reply.Flows#asListed}, so that it equals the one that was written. */
  public EncodedRule respelled() {
    return RuleCodec.respell(bytes);
  }

  /** Appends the body of a flow-mod. Only additions carry the rule's instructions. */
  void writeFlowMod(ByteBuf out, FlowCommand command) {
    long cookie =
        switch (command) {
          case ADD, ADD_CHECKING_OVERLAP, ASSERT_ABSENT, DELETE_BY_COOKIE -> cookie();
          case ADD_KEEPING_COOKIE -> FlowCommand.NO_COOKIE;
          case DELETE, DELETE_STRICT, DELETE_IF_COOKIE_EVEN -> 0;
        };
    long timeouts = command.adds() ? longAt(8) >>> Integer.SIZE : 0;
    long cookieMask =
        switch (command) {
          case DELETE_IF_COOKIE_EVEN -> 1;
          case DELETE_BY_COOKIE -> -1L << Integer.SIZE;
          default -> command.adds() || cookie == 0 ? 0 : -1;
        };
    out.writeLong(cookie).writeLong(cookieMask);
    out.writeLong((long) table() << 56 | (long) command.code << 48 | timeouts << 16 | priority());
    out.writeLong(-1); // No buffer, any port.
    out.writeLong(-1L << 32 | (long) command.flags << 16); // Any group, no importance.
    out.writeBytes(bytes, MATCH, (command.adds() ? bytes.length : keyEnd()) - MATCH);
    if (command == FlowCommand.ASSERT_ABSENT) {
      out.writeBytes(TO_IMPOSSIBLE_GROUP);
    }
  }

  /** The length of the match and whatever follows it in a flow-mod. */
  int tailBytes(FlowCommand command) {
    int assertion = command == FlowCommand.ASSERT_ABSENT ? TO_IMPOSSIBLE_GROUP.length : 0;
    return (command.adds() ? bytes.length : keyEnd()) - MATCH + assertion;
  }

  private int keyEnd() {
    return MATCH + ((unsignedShort(MATCH + 2) + 7) & ~7);
  }

  private long longAt(int at) {
    return (long) LONGS.get(bytes, at);
  }

  private int unsignedShort(int at) {
    return (bytes[at] & 0xff) << 8 | (bytes[at + 1] & 0xff);
  }

  /**
   * Mixes eight bytes at a time: rules differ in few bytes, and a sum by 31s makes them collide.
   */
  private int hash(int from, int to) {
    long hash = 0;
    for (int at = from; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = (hash + longAt(at)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return Long.hashCode(hash);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedRule rule && Arrays.equals(bytes, rule.bytes);
  }

  @Override
  public int hashCode() {
    return hash(0, bytes.length);
  }

  /** The text of {@link Rule}; a foreign rule shows its bytes. */
  @Override
  public String toString() {
    return decode()
        .map(Rule::toString)
        .orElseGet(
            () ->
                "table=%d,priority=%d foreign=%s"
                    .formatted(table(), priority(), HexFormat.of().formatHex(bytes)));
  }

  /** Equal for two rules of which a switch can hold only one. */
  public static final class Key {
    private final EncodedRule rule;

    private Key(EncodedRule rule) {
      this.rule = rule;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && Arrays.equals(rule.bytes, KEY, rule.keyEnd(), key.rule.bytes, KEY, key.rule.keyEnd());
    }

    @Override
    public int hashCode() {
      return rule.keyHash();
    }
  }
}
