package dev.tern.universal;

import dev.tern.node.Sha256;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.MatchField;
import org.jspecify.annotations.Nullable;

/**
 * An OpenFlow port number that a switch's rules give to one interface. One rule of table 0 matches
 * the number and has the mark as its cookie, so a table itself says whose each seat is.
 *
 * @param mark stands for the {@code iface-id} of that interface
 */
public record Seat(int number, long mark) {
  /** Open vSwitch never chooses a number this high by itself. */
  public static final int FIRST = 32_769;

  /** The number of the tunnel to other switches, above every seat. */
  public static final int TUNNEL = 65_279;

  /** The mark of an interface with no id, and the cookie of every other rule. */
  public static final long UNMARKED = 0;

  public static long mark(String ifaceId) {
    return Sha256.of(ifaceId).getLong() | 1;
  }

  /** The seat that the rule gives, if any. */
  public static @Nullable Seat givenBy(EncodedRule rule) {
    if (rule.table() != 0 || rule.cookie() == UNMARKED) {
      return null;
    }
    return rule.decode()
        .map(known -> new Seat((int) known.match().value(MatchField.IN_PORT), known.cookie()))
        .orElse(null);
  }
}
