package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import java.nio.ByteBuffer;

/** A port's limits, as the rule of its {@link Seat} tells them to the agent. 0 is no limit. */
public record LimitsNote(int egressKbps, int ingressKbps, int egressKpps) {
  public static final LimitsNote NONE = new LimitsNote(0, 0, 0);
  private static final int BYTES = 3 * Integer.BYTES;

  public Action action() {
    return Action.Note.of(
        ByteBuffer.allocate(BYTES)
            .putInt(egressKbps)
            .putInt(ingressKbps)
            .putInt(egressKpps)
            .array());
  }

  public static LimitsNote in(EncodedRule seat) {
    for (Action action : seat.decode().stream().flatMap(rule -> rule.actions().stream()).toList()) {
      if (action instanceof Action.Note note && note.bytes().length >= BYTES) {
        var in = ByteBuffer.wrap(note.bytes());
        return new LimitsNote(in.getInt(), in.getInt(), in.getInt());
      }
    }
    return NONE;
  }
}
