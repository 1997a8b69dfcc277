package dev.tern.consensus.net;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one input controller says of itself and of the log. It ends a ping whenever it has changed,
 * where release 0.2.0 does not look. Releases up to 0.4.0 end it after the voters.
 *
 * @param listed the input controllers in its cluster file
 * @param growth what its disk has of one; null from a release that saves none
 * @param heard the peers with a say that it has a link to
 * @param lack why it may not lead, if it has no leader and a receipt refutes it; else empty
 */
public record Roster(
    Member speaker,
    List<String> voters,
    List<String> listed,
    Map<String, Long> lives,
    Doubt doubt,
    @Nullable Enlargement growth,
    boolean lacksProof,
    List<Member> heard,
    String lack) {
  void write(ByteBuf out) {
    speaker.write(out);
    Wire.writeList(out, voters, Wire::writeString);
    Wire.writeList(out, listed, Wire::writeString);
    writeLives(out, lives);
    Wire.writeString(out.writeLong(doubt.era()), doubt.evidence());
    if (growth != null) {
      growth.write(out);
      Wire.writeList(out.writeBoolean(lacksProof), heard, (to, peer) -> peer.write(to));
      Wire.writeString(out, lack);
    }
  }

  /** Whether the speaker has it for a voter, or for one that may have become a voter. */
  boolean names(String name) {
    return voters.contains(name) || (growth != null && growth.newcomers().contains(name));
  }

  static Roster read(ByteBuf in) {
    Member speaker = Member.read(in);
    List<String> voters = Wire.readList(in, Wire::readString);
    return in.isReadable()
        ? new Roster(
            speaker,
            voters,
            Wire.readList(in, Wire::readString),
            readLives(in),
            new Doubt(in.readLong(), Wire.readString(in)),
            in.isReadable() ? Enlargement.read(in) : null,
            in.isReadable() && in.readBoolean(),
            in.isReadable() ? Wire.readList(in, Member::read) : List.of(),
            in.isReadable() ? Wire.readString(in) : "")
        : new Roster(speaker, voters, List.of(), Map.of(), Doubt.NONE, null, false, List.of(), "");
  }

  public static void writeLives(ByteBuf out, Map<String, Long> lives) {
    Wire.writeList(
        out,
        new TreeMap<>(lives).entrySet(),
        (to, each) -> Wire.writeString(to.writeLong(each.getValue()), each.getKey()));
  }

  public static Map<String, Long> readLives(ByteBuf in) {
    Map<String, Long> lives = new TreeMap<>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      long life = in.readLong();
      lives.put(Wire.readString(in), life);
    }
    return lives;
  }
}
