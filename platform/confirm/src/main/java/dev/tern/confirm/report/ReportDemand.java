package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Which reports an input controller wants at once. It can make an answer late, but never wrong.
 *
 * @param newest nobody waits for a later group
 * @param through it wants every step towards this group
 * @param change it also wants to hear when a shard has finished with this
 */
public record ReportDemand(long newest, long through, @Nullable AwaitedChange change) {
  private static final int MOST_KEYS = 16;

  public static boolean canName(AwaitedChange change) {
    return change.tenants().length + change.switches().length <= MOST_KEYS;
  }

  public void write(ByteBuf out) {
    out.writeLong(newest).writeLong(through);
    if (change != null) {
      out.writeLong(change.group());
      Wire.<Integer>writeList(out, IntList.of(change.tenants()), Wire::writeVarLong);
      Wire.<Integer>writeList(out, IntList.of(change.switches()), Wire::writeVarLong);
    }
  }

  public static ReportDemand read(ByteBuf in) {
    return new ReportDemand(
        in.readLong(),
        in.readLong(),
        in.isReadable() ? new AwaitedChange(in.readLong(), readKeys(in), readKeys(in)) : null);
  }

  private static int[] readKeys(ByteBuf in) {
    return Wire.readList(in, Wire::readVarInt).stream().mapToInt(Integer::intValue).toArray();
  }
}
