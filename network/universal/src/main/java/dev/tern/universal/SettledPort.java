package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A port of a provider network that is bound to this switch, and is not migrating. The rule of its
 * own address in {@link Question#FROM_SEGMENT} tells the agent, which announces it.
 *
 * @param segment the mark of its uplink or VLAN
 * @param mark that of its label
 * @param ip6 0 if it has none
 */
public record SettledPort(long segment, long mac, int ip, long mark, Bits ip6) {
  private static final int BYTES = 3 * Long.BYTES;

  /** The rule's match has the rest. */
  public static Action note(long mark, Bits ip6) {
    return Action.Note.of(
        ByteBuffer.allocate(BYTES).putLong(mark).putLong(ip6.high()).putLong(ip6.low()).array());
  }

  public static Optional<SettledPort> in(Rule rule) {
    return rule.note()
        .filter(note -> note.isReadable(BYTES))
        .map(
            note ->
                new SettledPort(
                    rule.match().value(InterfaceMap.MARK),
                    rule.match().value(MatchField.ETH_DST),
                    (int) rule.match().value(MatchField.IP_DST),
                    note.readLong(),
                    new Bits(note.readLong(), note.readLong())));
  }
}
