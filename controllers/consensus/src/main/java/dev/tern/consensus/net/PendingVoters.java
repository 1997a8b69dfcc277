package dev.tern.consensus.net;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Machines that the leader of a term, or of an earlier one, may have made voters. */
public record PendingVoters(long term, List<String> newcomers) {
  public static final PendingVoters NONE = new PendingVoters(0, List.of());

  private static PendingVoters of(long term, Stream<String> names) {
    List<String> newcomers = names.distinct().sorted().toList();
    return newcomers.isEmpty() ? NONE : new PendingVoters(term, newcomers);
  }

  public PendingVoters and(PendingVoters other) {
    return of(
        Math.max(term, other.term), Stream.concat(newcomers.stream(), other.newcomers.stream()));
  }

  public PendingVoters without(Collection<String> names) {
    return of(term, newcomers.stream().filter(name -> !names.contains(name)));
  }

  public void write(ByteBuf out) {
    Wire.writeList(out.writeLong(term), newcomers, Wire::writeString);
  }

  public static PendingVoters read(ByteBuf in) {
    return new PendingVoters(in.readLong(), Wire.readList(in, Wire::readString));
  }
}
