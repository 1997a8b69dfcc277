package dev.tern.node.receipt;

import dev.tern.node.Digests;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * An input controller's word that a log entry is committed. It is sealed where it is made, so a
 * witness that has gone wrong cannot give back another that would count.
 *
 * @param alone whether the giver was the only voter
 * @param content a digest of the entry
 * @param group the group that the entry formed, for the operator
 * @param opening the number that the leader drew as it opened the term, or 0. Release 0.6.0 neither
 *     gives nor keeps one, and a witness drops it if the giver's certificate was removed
 */
public record Receipt(
    long cluster,
    String giver,
    boolean alone,
    long term,
    long index,
    long content,
    long group,
    long seal,
    long opening) {
  public static Receipt of(
      long cluster, String giver, boolean alone, long term, long index, long content, long group) {
    var open = new Receipt(cluster, giver, alone, term, index, content, group, 0, 0);
    long seal = Digests.of(Wire.toBytes(open::write));
    return new Receipt(cluster, giver, alone, term, index, content, group, seal, 0);
  }

  public Receipt withOpening(long known) {
    return new Receipt(cluster, giver, alone, term, index, content, group, seal, known);
  }

  public boolean hasOpening() {
    return opening != 0;
  }

  boolean follows(Receipt other) {
    return term > other.term || (term == other.term && index > other.index);
  }

  /** Without the opening, which goes where an older release skips it. */
  void write(ByteBuf out) {
    Wire.writeString(out.writeLong(cluster), giver);
    out.writeBoolean(alone).writeLong(term).writeLong(index);
    out.writeLong(content).writeLong(group).writeLong(seal);
  }

  static Receipt read(ByteBuf in) {
    Receipt receipt =
        of(
            in.readLong(),
            Wire.readString(in),
            in.readBoolean(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readLong());
    if (in.readLong() != receipt.seal) {
      throw new ProtocolException("a receipt is damaged");
    }
    return receipt;
  }

  void writeOpening(ByteBuf out) {
    out.writeLong(opening).writeLong(openingSeal());
  }

  Receipt readOpening(ByteBuf in) {
    if (!in.isReadable()) {
      return this;
    }
    Receipt whole = withOpening(in.readLong());
    if (in.readLong() != whole.openingSeal()) {
      throw new ProtocolException("a receipt's opening is damaged");
    }
    return whole;
  }

  void writeWhole(ByteBuf out) {
    write(out);
    writeOpening(out);
  }

  static Receipt readWhole(ByteBuf in) {
    return read(in).readOpening(in);
  }

  private long openingSeal() {
    return Digests.HASH.hashLongLongToLong(seal, opening);
  }
}
