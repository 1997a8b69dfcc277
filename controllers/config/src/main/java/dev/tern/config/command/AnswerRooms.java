package dev.tern.config.command;

import dev.tern.config.table.Section;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The members whose heaps hold less than the usual room for {@link Answers}. All members keep the
 * same answers, so each tells the log what it can hold, and the least of that is the room.
 */
public final class AnswerRooms implements Section {
  /**
   * Revocations may take the room twice, and a member that loads a snapshot holds two states. That
   * leaves half of the heap.
   */
  private static final int ROOMS_PER_HEAP = 8;

  private final Answers answers;
  private volatile Map<String, Long> byMember = Map.of();

  public AnswerRooms(Answers answers) {
    this.answers = answers;
  }

  /** What a member should tell the log next, or null if that is up to date. Thread-safe. */
  public Command.@Nullable LimitAnswers due(String self, long heapBytes, List<String> members) {
    if (!members.contains(self)) {
      return null;
    }
    Map<String, Long> known = byMember;
    long own = Math.min(heapBytes / ROOMS_PER_HEAP, Answers.MOST_BYTES);
    if (own != known.getOrDefault(self, Answers.MOST_BYTES)) {
      return new Command.LimitAnswers(self, own);
    }
    return known.keySet().stream()
        .filter(name -> !members.contains(name))
        .findFirst()
        .map(gone -> new Command.LimitAnswers(gone, Answers.MOST_BYTES))
        .orElse(null);
  }

  public void set(String member, long bytes) {
    var next = new TreeMap<>(byMember); // A copy, since a captured image reads the old one.
    next.put(member, bytes);
    next.values().removeIf(room -> room >= Answers.MOST_BYTES);
    byMember = next;
    answers.limitTo(next.isEmpty() ? Answers.MOST_BYTES : Collections.min(next.values()));
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    return byMember.entrySet().stream()
        .<Consumer<ByteBuf>>map(
            room -> out -> Wire.writeString(out.writeLong(room.getValue()), room.getKey()))
        .toList();
  }

  @Override
  public void read(ByteBuf in) {
    long bytes = in.readLong();
    set(Wire.readString(in), bytes);
  }
}
