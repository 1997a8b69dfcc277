package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Where the prompt switches of a shard stand; those that lag are reported one by one.
 *
 * @param cluster 0 while the replica is cold, and then nothing else here means anything
 * @param head the last group that the replica has computed
 * @param written the group before the oldest that waits for its turn on a sound switch, or that
 *     most switches have yet to write, or that many have owed for seconds. It measures overload,
 *     and promises nothing
 * @param inFlight for each tenant, its first group that some prompt switch has yet to confirm. It
 *     is never changed afterwards
 * @param forgotAt the last group that dropped a switch, or that the replica loaded. Whoever has not
 *     come this far may still count on a switch that the report leaves out
 * @param chain the hash of the history through the head, or 0 if it is not told
 * @param whole the group through which it holds no large part that has yet to reach the switches
 * @param held the highest group of this cluster that it has found on a switch beyond its head, or 0
 * @param cutOff it has no link to either replica of some logical shard, or only to one that gives
 *     it nothing while a twin gets groups. So its head cannot move
 */
public record Progress(
    long cluster,
    long head,
    long written,
    Int2LongMap inFlight,
    long forgotAt,
    long chain,
    long held,
    long whole,
    boolean cutOff) {
  public static final Progress COLD = new Progress(0, 0, 0, Int2LongMaps.EMPTY_MAP, 0);

  public Progress(long cluster, long head, long written, Int2LongMap inFlight, long forgotAt) {
    this(cluster, head, written, inFlight, forgotAt, 0, 0, head, false);
  }

  public Progress asCutOff() {
    return new Progress(cluster, head, written, inFlight, forgotAt, chain, held, whole, true);
  }

  /** The group through which every prompt switch has confirmed. */
  public long frontier() {
    long frontier = head;
    for (var groups = inFlight.values().iterator(); groups.hasNext(); ) {
      frontier = Math.min(frontier, groups.nextLong() - 1);
    }
    return frontier;
  }

  /** Whether only lagging switches can lack the change, where a shard stands like this. */
  static boolean promptSwitchesHave(
      AwaitedChange change, long head, long frontier, Int2LongMap inFlight) {
    long group = change.group();
    if (group <= frontier || group > head) {
      return group <= frontier;
    }
    for (int tenant : change.tenants()) {
      if (inFlight.getOrDefault(tenant, Long.MAX_VALUE) <= group) {
        return false;
      }
    }
    return change.switches().length == 0
        || inFlight.getOrDefault(AwaitedChange.SYSTEM_TENANT, Long.MAX_VALUE) > group;
  }

  /** Writes a {@link Frames#PROGRESS_CHANGE} frame's body. */
  void write(ByteBuf out, Progress before, List<Integer> recovered, long frontier) {
    var changed = new IntArrayList();
    for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(inFlight)) {
      if (before.inFlight.getOrDefault(entry.getIntKey(), -1) != entry.getLongValue()) {
        changed.add(entry.getIntKey());
      }
    }
    out.writeLong(cluster);
    Wire.writeVarLong(out, head);
    Wire.writeVarLong(out, head - written);
    Wire.writeVarLong(out, changed.size());
    for (int i = 0; i < changed.size(); i++) {
      Wire.writeVarLong(out, changed.getInt(i));
      Wire.writeVarLong(out, head - inFlight.get(changed.getInt(i)));
    }
    Wire.writeList(out, recovered, (to, key) -> Wire.writeVarLong(to, key));
    Wire.writeVarLong(out, forgotAt);
    Wire.writeList(out, doneSince(before.inFlight), (to, tenant) -> Wire.writeVarLong(to, tenant));
    Wire.writeVarLong(out, head - frontier);
    Wire.writeVarLong(out.writeLong(chain), held);
    Wire.writeVarLong(out, head - whole);
    out.writeBoolean(cutOff);
  }

  /** Reads the end of such a frame. */
  Progress withEnd(ByteBuf in) {
    return new Progress(
        cluster,
        head,
        written,
        inFlight,
        forgotAt,
        in.readLong(),
        Wire.readVarLong(in),
        head - Wire.readVarLong(in),
        in.readBoolean());
  }

  /** The tenants that were in flight, and no longer are. */
  List<Integer> doneSince(Int2LongMap before) {
    var done = new IntArrayList();
    for (var tenants = before.keySet().iterator(); tenants.hasNext(); ) {
      int tenant = tenants.nextInt();
      if (!inFlight.containsKey(tenant)) {
        done.add(tenant);
      }
    }
    return done;
  }

  /** Reads the start of a {@link Frames#PROGRESS_CHANGE} frame. */
  static Progress read(ByteBuf in, List<Integer> recovered) {
    long cluster = in.readLong();
    long head = Wire.readVarLong(in);
    long written = head - Wire.readVarLong(in);
    int count = Wire.readCount(in);
    var inFlight = new Int2LongOpenHashMap(count);
    for (int i = 0; i < count; i++) {
      inFlight.put(Wire.readVarInt(in), head - Wire.readVarLong(in));
    }
    recovered.addAll(Wire.readList(in, Wire::readVarInt));
    return new Progress(cluster, head, written, inFlight, Wire.readVarLong(in));
  }
}
