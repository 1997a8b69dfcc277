package dev.tern.config.command;

import dev.tern.config.schema.Access;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * Writes a group's changes as the history keeps them, each while it is still in the processor's
 * cache. The input layer's {@code SavedChange} reads them. The audit trail stores the part from the
 * second length on, so its form cannot change.
 *
 * <pre>
 * tenants | switches | flags | placed | length | length | change | altered | time | caller | act
 * </pre>
 */
public final class SavedForm {
  public static final int IDLE = 1;
  public static final int PLACED = 2;
  public static final int TAKES_AWAY = 4;

  private final ByteBuf out;
  private final long timeMillis;

  public SavedForm(ByteBuf out, long timeMillis) {
    this.out = out;
    this.timeMillis = timeMillis;
  }

  /** Takes the change as {@link Change#encode} writes it, from a place to the array's end. */
  public void add(
      byte[] change, int from, Result.Accepted answer, Altered altered, int flags, Access caller) {
    Wire.writeNumbers(out, answer.tenants());
    Wire.writeNumbers(out, answer.switches());
    writePlaced(out.writeByte(flags | PLACED), altered.placed());
    int start = begin(change, from, altered, caller);
    out.setInt(start - Integer.BYTES, out.writerIndex() - start);
  }

  /** Writes an idle change with no operations, which is all that an older release sees of it. */
  public void add(TokenAct act) {
    out.writeByte(0).writeByte(0).writeByte(IDLE);
    byte[] change = Wire.toBytes(to -> Change.encode(to, new Change(List.of(), null)));
    int start = begin(change, 0, new Altered(0, List.of(), List.of()), act.caller());
    act.write(out);
    out.setInt(start - Integer.BYTES, out.writerIndex() - start);
  }

  private int begin(byte[] change, int from, Altered altered, Access caller) {
    int start = out.writeInt(0).writerIndex();
    altered.write(
        out.writeInt(change.length - from).writeBytes(change, from, change.length - from));
    Wire.writeVarLong(out, timeMillis);
    caller.write(out);
    return start;
  }

  /** As sorted pairs of a switch and a step. */
  private static void writePlaced(ByteBuf out, List<Altered.Placed> placed) {
    long[] sorted = new long[placed.size()];
    for (int i = 0; i < sorted.length; i++) {
      sorted[i] = (long) placed.get(i).switchKey() << Integer.SIZE | placed.get(i).step();
    }
    LongArrays.unstableSort(sorted);
    Wire.writeVarLong(out, sorted.length);
    for (long pair : sorted) {
      out.writeLong(pair);
    }
  }
}
