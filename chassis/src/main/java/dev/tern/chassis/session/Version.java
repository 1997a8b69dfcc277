package dev.tern.chassis.session;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a switch's table stands for, kept in the match of one rule that no packet reaches.
 *
 * <pre>
 * table=250,priority=1,metadata=GROUP,xreg0=DIGEST,xreg1=CLUSTER,xreg2=CREATED actions=drop
 * </pre>
 *
 * @param digest the sum of the digests of all the other rules
 * @param created the group that created the switch
 */
public record Version(long cluster, long group, long digest, long created) {
  public static final int TABLE = 250;
  private static final int PRIORITY = 1;

  /** Overlaps every version. It exists only inside a bundle. */
  static final EncodedRule GUARD = Rule.of(TABLE, PRIORITY, Match.ANY).encode();

  private static final byte[] TEMPLATE = new Version(0, 0, 0, 0).spelledOut().encode().bytes();

  // Where the values stand in it: a 64-bit field, and then 32-bit ones, each after a 4-byte header.
  private static final int GROUP_AT = 24;
  private static final int REGISTERS_AT = 36;

  /** Every bundle needs two of these, so they are stamped from a template. */
  public EncodedRule rule() {
    ByteBuffer bytes = ByteBuffer.wrap(TEMPLATE.clone()).putLong(GROUP_AT, group);
    int at = REGISTERS_AT;
    for (long value : new long[] {digest, cluster, created}) {
      bytes.putInt(at, (int) (value >>> 32)).putInt(at + 8, (int) value);
      at += 16;
    }
    return EncodedRule.wrap(bytes.array());
  }

  Rule spelledOut() {
    Match match =
        Match.ANY
            .with(Field.METADATA, group)
            .with(Field.XREG0, digest)
            .with(Field.XREG1, cluster)
            .with(Field.XREG2, created);
    return Rule.of(TABLE, PRIORITY, match);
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
    var version =
        new Version(
            match.value(Field.XREG1),
            match.value(Field.METADATA),
            match.value(Field.XREG0),
            match.value(Field.XREG2));
    return version.rule().key().equals(rule.key()) ? version : null;
  }
}
