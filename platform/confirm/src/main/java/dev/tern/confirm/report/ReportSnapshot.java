package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;

/**
 * What one replica had reported at some moment. Confirmations are facts, so it stays true when the
 * replica is gone. Its maps never change, and any thread may read it.
 *
 * @param through the last group that both the replica and the reader's own log had reached
 * @param frontier see {@link Progress#frontier}; at most {@code through}
 * @param inFlight see {@link Progress#inFlight}
 */
public record ReportSnapshot(
    Shard shard,
    long through,
    long frontier,
    Int2LongMap inFlight,
    Int2ObjectMap<LaggingSwitch> lagging) {

  /** Whether only the lagging switches can lack the change. */
  public boolean decides(AwaitedChange change) {
    return Progress.promptSwitchesHave(change, through, frontier, inFlight);
  }

  public boolean vouchesFor(int switchKey, AwaitedChange change, Departures departures) {
    LaggingSwitch entry = lagging.get(switchKey);
    return shard.owns(switchKey)
        && decides(change)
        && (entry == null || !entry.holdsUp(change, departures));
  }

  /** The group through which the switch had confirmed every update, or 0. */
  public long confirmedThrough(int switchKey) {
    LaggingSwitch entry = lagging.get(switchKey);
    return !shard.owns(switchKey)
        ? 0
        : entry == null ? frontier : Math.clamp(entry.firstLacking() - 1, 0, frontier);
  }

  /** Whether it tells at least as much as the other, of every switch. */
  public boolean supersedes(ReportSnapshot other) {
    return shard.equals(other.shard)
        && frontier >= other.through
        && lagging.values().stream()
            .allMatch(
                entry ->
                    Math.min(entry.blindThrough(), other.through)
                        <= other.blindThrough(entry.key()));
  }

  private long blindThrough(int switchKey) {
    return lagging.containsKey(switchKey) ? lagging.get(switchKey).blindThrough() : 0;
  }

  /** Whether there is a switch of which the replica could not tell what it lacks. */
  public boolean anyBlind() {
    return lagging.values().stream().anyMatch(entry -> entry.blindThrough() > 0);
  }

  public void write(ByteBuf out) {
    out.writeInt(shard.index()).writeInt(shard.count()).writeLong(through).writeLong(frontier);
    Wire.writeList(
        out,
        inFlight.int2LongEntrySet(),
        (to, each) -> to.writeInt(each.getIntKey()).writeLong(each.getLongValue()));
    Wire.writeList(out, lagging.values(), (to, entry) -> entry.writeStored(to));
  }

  public static ReportSnapshot read(ByteBuf in) {
    var read =
        new ReportSnapshot(
            new Shard(in.readInt(), in.readInt()),
            in.readLong(),
            in.readLong(),
            new Int2LongOpenHashMap(),
            new Int2ObjectOpenHashMap<>());
    Wire.readList(in, from -> Map.entry(from.readInt(), from.readLong()))
        .forEach(each -> read.inFlight.put((int) each.getKey(), (long) each.getValue()));
    Wire.readList(in, LaggingSwitch::readStored)
        .forEach(entry -> read.lagging.put(entry.key(), entry));
    return read;
  }
}
