package dev.tern.chassis.session;

import dev.tern.confirm.log.Chains;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a switch's table stands for, kept in the match of one rule that no packet reaches.
 *
 * <pre>
 * table=250,priority=1,metadata=GROUP,xreg0=DIGEST,xreg1=CLUSTER,xreg2=CREATED actions=drop
 * </pre>
 *
 * <p>The code of the rules version, less one, stands in the top 16 bits of {@code xreg2}. It is
 * also added to {@code xreg1}.
 *
 * <p>Release 0.4.0, with rules 4, let a creating group of over 48 bits spill into those top bits.
 * Whatever has all the bits of rules 4 is therefore read as rules 4, by every later release. So the
 * codes skip the other multiples of 4: rules 8 have the code 9.
 *
 * @param rules the rules version of the release that wrote it
 * @param digest the sum of the digests of all the other rules
 * @param created the group that created the switch; from rules 5 on, its low 48 bits
 * @param mark of the history through the group. It stands in the cookie, beside a check that tells
 *     it from a cookie that was set by hand
 */
public record Version(long cluster, int rules, long group, long digest, long created, int mark) {
  public static final int TABLE = InterfaceMap.VERSION;
  static final int PRIORITY = 1;
  private static final int CREATED_BITS = 48;
  private static final int SPILLING_RULES = 4;

  private static final byte[] TEMPLATE = new Version(0, 1, 0, 0, 0).spelledOut().encode().bytes();

  // Where the values stand in its match: a 64-bit field, and then 32-bit ones, each after a header.
  private static final int GROUP_AT = 8;
  private static final int REGISTERS_AT = 20;

  public Version {
    created = rules == SPILLING_RULES ? created : created & ((1L << CREATED_BITS) - 1);
  }

  public Version(long cluster, int rules, long group, long digest, long created) {
    this(cluster, rules, group, digest, created, Chains.NO_MARK);
  }

  /** Never all ones, which a swap takes for no cookie. */
  long cookie() {
    return cookie(group, mark);
  }

  private static long cookie(long group, int mark) {
    return mark == Chains.NO_MARK ? 0 : (long) mark << 32 | HashCommon.mix(group + mark) >>> 33;
  }

  public EncodedRule rule() {
    byte[] bytes = TEMPLATE.clone();
    stamp(Unpooled.wrappedBuffer(bytes).setLong(0, cookie()), EncodedRule.MATCH);
    return EncodedRule.wrap(bytes);
  }

  /** Turns the encoded match of any other version into this one's. */
  void stamp(ByteBuf out, int match) {
    out.setLong(match + GROUP_AT, group);
    stamp(out, match + REGISTERS_AT, digest);
    stamp(out, match + REGISTERS_AT + 16, xreg1());
    stamp(out, match + REGISTERS_AT + 32, xreg2());
  }

  private static void stamp(ByteBuf out, int at, long value) {
    out.setInt(at, (int) (value >>> 32)).setInt(at + 8, (int) value);
  }

  Rule spelledOut() {
    Match match =
        Match.ANY
            .with(MatchField.METADATA, group)
            .with(MatchField.XREG0, digest)
            .with(MatchField.XREG1, xreg1())
            .with(MatchField.XREG2, xreg2());
    return Rule.of(TABLE, PRIORITY, match).withCookie(cookie());
  }

  private long xreg1() {
    return cluster + codeOf(rules) - 1;
  }

  private long xreg2() {
    return (codeOf(rules) - 1L) << CREATED_BITS | created;
  }

  private static int codeOf(int rules) {
    return rules + Math.max(0, (rules - SPILLING_RULES - 1) / (SPILLING_RULES - 1));
  }

  private static int rulesOf(int code) {
    return code - Math.max(0, code / SPILLING_RULES - 1);
  }

  /** The same table, under another release's name. */
  public Version withRules(int other) {
    return new Version(cluster, other, group, digest, created, mark);
  }

  /** Whether this lies between two versions of its cluster, and has the rules of the first. */
  boolean between(Version first, Version last) {
    boolean comparable =
        cluster == first.cluster && cluster == last.cluster && rules == first.rules;
    return comparable && first.group <= group && group <= last.group;
  }

  /** Whether another release of the other's cluster wrote this. */
  boolean rivals(Version other) {
    return cluster == other.cluster && rules != other.rules;
  }

  /** The newest version among the rules. Only an edit by hand can leave more than one. */
  public static @Nullable Version in(List<EncodedRule> rules) {
    Version newest = null;
    for (EncodedRule rule : rules) {
      Version version = rule.table() == TABLE ? of(rule) : null;
      if (version != null && (newest == null || version.group > newest.group)) {
        newest = version;
      }
    }
    return newest;
  }

  private static @Nullable Version of(EncodedRule rule) {
    Match match = rule.decode().map(Rule::match).orElse(Match.ANY);
    int top = (int) (match.value(MatchField.XREG2) >>> CREATED_BITS);
    int later = (top + 1) % SPILLING_RULES == 0 ? SPILLING_RULES - 1 : top;
    long group = match.value(MatchField.METADATA);
    int mark = (int) (rule.cookie() >>> 32);
    var version =
        new Version(
            match.value(MatchField.XREG1) - later,
            rulesOf(later + 1),
            group,
            match.value(MatchField.XREG0),
            match.value(MatchField.XREG2) & ~((long) later << CREATED_BITS),
            rule.cookie() == cookie(group, mark) ? mark : Chains.NO_MARK);
    return version.rule().key().equals(rule.key()) ? version : null;
  }
}
