package dev.tern.agent.count;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import java.nio.ByteBuffer;
import java.util.stream.Stream;

/**
 * One direction of a port or of an outside address. The switch counts it, by a rule whose note says
 * what it is for. So the agent itself has nothing to remember.
 *
 * @param label that of the port's interface, or of the address's uplink
 * @param ip 0 for a port
 */
record Account(boolean sent, int ip, String label) {
  /** Tells these rules from the others of their table. */
  static final int PRIORITY = 1;

  static Stream<Account> bothWays(String label, int ip) {
    return Stream.of(new Account(true, ip, label), new Account(false, ip, label));
  }

  EncodedRule rule() {
    byte[] name = label.getBytes(UTF_8);
    var note = ByteBuffer.allocate(1 + Integer.BYTES + name.length);
    Match match =
        Match.ANY
            .with(Question.CODE, (sent ? Question.SENT : Question.RECEIVED).code())
            .with(InterfaceMap.MARK, Seat.mark(label))
            .with(Question.ADDRESS, Integer.toUnsignedLong(ip));
    note.put((byte) (sent ? 1 : 0)).putInt(ip).put(name);
    return Rule.of(Question.QUIET, PRIORITY, match, Action.Note.of(note.array())).encode();
  }

  static Account ofNote(byte[] bytes) {
    var note = ByteBuffer.wrap(bytes);
    return new Account(
        note.get() == 1, note.getInt(), UTF_8.decode(note).toString().replace("\0", ""));
  }
}
