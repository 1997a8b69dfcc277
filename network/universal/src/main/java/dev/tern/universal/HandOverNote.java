package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Tells the agent at either end of a live migration whose connections go where.
 *
 * @param port the port's key
 * @param newZone its zone at the destination, which no other migration of the port shares
 * @param arriving whether this switch is the destination
 * @param zone its zone on this switch
 * @param peer the tunnel address of the other switch
 */
public record HandOverNote(int port, int newZone, boolean arriving, int zone, int peer) {
  /** With a seat added, the MAC of the frames that a migration relays to that seat. */
  public static final long RELAY_MACS = 0x0274_7201_0000L;

  /** The rules in {@link Question#LOCATE} that may have such a note. */
  public static final Match RULES =
      Match.ANY.with(MatchField.ETH_DST, RELAY_MACS, 0xffff_ffff_0000L);

  private static final int BYTES = 13;

  public Action action() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).putInt(port).putChar((char) newZone);
    out.put((byte) (arriving ? 1 : 0)).putChar((char) zone).putInt(peer);
    return Action.Note.of(out.array());
  }

  public static Optional<HandOverNote> in(EncodedRule rule) {
    return rule.decode().stream()
        .flatMap(known -> known.actions().stream())
        .filter(action -> action instanceof Action.Note note && note.bytes().length >= BYTES)
        .map(note -> ByteBuffer.wrap(((Action.Note) note).bytes()))
        .map(
            in ->
                new HandOverNote(
                    in.getInt(), in.getChar(), in.get() == 1, in.getChar(), in.getInt()))
        .findAny();
  }
}
