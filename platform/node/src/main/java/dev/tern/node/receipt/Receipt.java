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
    LogLineage lineage) {
  public static Receipt of(
      long cluster, String giver, boolean alone, long term, long index, long content, long group) {
    var open =
        new Receipt(cluster, giver, alone, term, index, content, group, 0, LogLineage.UNKNOWN);
    long seal = Digests.of(Wire.toBytes(open::write));
    return new Receipt(
        cluster, giver, alone, term, index, content, group, seal, LogLineage.UNKNOWN);
  }

  public Receipt in(LogLineage known) {
    return new Receipt(cluster, giver, alone, term, index, content, group, seal, known);
  }

  boolean follows(Receipt other) {
    return term > other.term || (term == other.term && index > other.index);
  }

  /** Without the lineage, which goes where an older release skips it. */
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

  void writeLineage(ByteBuf out) {
    out.writeLong(lineage.opening()).writeLong(lineage.membersSince()).writeLong(lineageSeal());
  }

  Receipt readLineage(ByteBuf in) {
    if (!in.isReadable()) {
      return this;
    }
    Receipt whole = in(new LogLineage(in.readLong(), in.readLong()));
    if (in.readLong() != whole.lineageSeal()) {
      throw new ProtocolException("a receipt's lineage is damaged");
    }
    return whole;
  }

  void writeWhole(ByteBuf out) {
    write(out);
    writeLineage(out);
  }

  static Receipt readWhole(ByteBuf in) {
    return read(in).readLineage(in);
  }

  private long lineageSeal() {
    return Digests.HASH.hashLongLongLongToLong(seal, lineage.opening(), lineage.membersSince());
  }
}
