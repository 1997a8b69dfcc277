package dev.tern.config.state;

import dev.tern.config.table.Section;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The spans over which the groups' times have gone back, as leaders' clocks differed. With these,
 * the times of two groups bound those of all between them. Nothing in the state machine depends on
 * this. Any thread may read it.
 */
public final class GroupTimes implements Section {
  /** Beyond this, the two earliest are joined. */
  private static final int MOST_SPANS = 1000;

  /** Both ends count. */
  public record Span(long from, long until) {
    private boolean meets(Span other) {
      return from <= other.until && other.from <= until;
    }

    private Span with(Span other) {
      return new Span(Math.min(from, other.from), Math.max(until, other.until));
    }
  }

  /** In order, and no two meet. */
  private volatile List<Span> goneBack = List.of();

  private volatile long lastMillis;

  GroupTimes() {}

  /** Takes the next group's time. */
  public void add(long millis) {
    if (millis < lastMillis) {
      Span joined = between(millis, lastMillis);
      List<Span> spans = new ArrayList<>(goneBack);
      spans.removeIf(joined::meets);
      spans.add(joined);
      spans.sort(Comparator.comparingLong(Span::from));
      if (spans.size() > MOST_SPANS) {
        spans.addFirst(spans.removeFirst().with(spans.removeFirst()));
      }
      goneBack = List.copyOf(spans);
    }
    lastMillis = millis;
  }

  /** That of the latest group, or 0. */
  public long lastMillis() {
    return lastMillis;
  }

  /** Holds the time of every group that came between two with these times, in either order. */
  public Span between(long one, long other) {
    var direct = new Span(Math.min(one, other), Math.max(one, other));
    return goneBack.stream().filter(direct::meets).reduce(direct, Span::with);
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    List<Span> spans = goneBack;
    long last = lastMillis;
    return List.of(
        out ->
            Wire.writeList(
                out.writeLong(last), spans, (to, it) -> to.writeLong(it.from).writeLong(it.until)));
  }

  @Override
  public void read(ByteBuf in) {
    lastMillis = in.readLong();
    goneBack = List.copyOf(Wire.readList(in, from -> new Span(from.readLong(), from.readLong())));
  }
}
