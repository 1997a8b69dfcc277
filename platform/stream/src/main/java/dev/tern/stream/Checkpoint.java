package dev.tern.stream;

import dev.tern.node.Shard;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * A source's state at one position. With the groups after it, it makes a snapshot of any later one.
 *
 * @param records gives a destination's records, and is called on the {@code encoder}
 */
public record Checkpoint(
    Position position, Function<Shard, List<byte[]>> records, Executor encoder) {}
