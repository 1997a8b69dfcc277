package dev.tern.config.state;

import dev.tern.config.table.Section;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The latest new histories, from {@link FeatureLevel#MENDED} on. Each skips numbers, so whoever
 * replays the groups must know of them all. Nothing in the state machine depends on this.
 */
public final class HistoryStarts implements Section {
  private static final int KEPT = 1000;

  /**
   * One new history.
   *
   * @param group the one to which the numbers skipped
   * @param after the last one before it
   * @param restored whether a backup was restored, which also makes another cluster
   */
  public record Start(long group, long after, boolean restored) {}

  private volatile List<Start> starts = List.of();

  HistoryStarts() {}

  public void add(Start start) {
    starts =
        Stream.concat(starts.stream().skip(starts.size() < KEPT ? 0 : 1), Stream.of(start))
            .toList();
  }

  /** Oldest first. Any thread may call this. */
  public List<Start> all() {
    return starts;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    List<Start> now = starts;
    return now.isEmpty()
        ? List.of()
        : List.of(out -> Wire.writeList(out, now, HistoryStarts::write));
  }

  private static void write(ByteBuf out, Start start) {
    out.writeLong(start.group).writeLong(start.after).writeBoolean(start.restored);
  }

  @Override
  public void read(ByteBuf in) {
    starts =
        List.copyOf(
            Wire.readList(
                in, from -> new Start(from.readLong(), from.readLong(), from.readBoolean())));
  }
}
