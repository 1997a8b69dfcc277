package dev.tern.chassis.drive;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Where the switches of one {@link SwitchPartition} stood at a tick.
 *
 * @param whole the group through which it had been given every update
 * @param drivenThrough every switch that it drives and that does not lag has confirmed this group
 * @param covers those that have changed since the last survey
 * @param oldestInLine the oldest group that waits only for its turn, or {@link Long#MAX_VALUE}
 * @param unwritten the oldest group of each switch that has one to write, and could
 * @param answering the same, of those alone that answer
 */
public record PartitionProgress(
    long whole,
    long drivenThrough,
    Int2ObjectMap<TwinSwitchState> covers,
    long oldestInLine,
    LongList unwritten,
    LongList answering,
    int connected) {}
