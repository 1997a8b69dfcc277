package dev.tern.consensus.net;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;

/**
 * What one input controller says of itself and of the log. It ends a ping whenever it has changed.
 *
 * @param listed the input controllers in its cluster file
 * @param growth what its disk has of one
 * @param heard the peers with a say that it has a link to
 * @param lack why it may not lead, if it has no leader and a receipt refutes it; else empty
 * @param removed its {@link VoterCertificates} of former voters
 */
public record Roster(
    Member speaker,
    List<String> voters,
    List<String> listed,
    Map<String, Long> lives,
    LogDoubt doubt,
    PendingVoters growth,
    boolean lacksProof,
    List<Member> heard,
    String lack,
    Map<String, Long> removed) {
  void write(ByteBuf out) {
    speaker.write(out);
    Wire.writeList(out, voters, Wire::writeString);
    Wire.writeList(out, listed, Wire::writeString);
    Wire.writeNumbersByName(out, lives);
    Wire.writeString(out.writeLong(doubt.era()), doubt.evidence());
    growth.write(out);
    Wire.writeList(out.writeBoolean(lacksProof), heard, (to, peer) -> peer.write(to));
    Wire.writeString(out, lack);
    Wire.writeNumbersByName(out, removed);
  }

  /** Whether the speaker has it for a voter, or for one that may have become a voter. */
  boolean names(String name) {
    return voters.contains(name) || growth.newcomers().contains(name);
  }

  static Roster read(ByteBuf in) {
    return new Roster(
        Member.read(in),
        Wire.readList(in, Wire::readString),
        Wire.readList(in, Wire::readString),
        Wire.readNumbersByName(in),
        new LogDoubt(in.readLong(), Wire.readString(in)),
        PendingVoters.read(in),
        in.readBoolean(),
        Wire.readList(in, Member::read),
        Wire.readString(in),
        Wire.readNumbersByName(in));
  }
}
