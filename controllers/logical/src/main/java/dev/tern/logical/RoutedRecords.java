package dev.tern.logical;

import static dev.tern.universal.ChassisRecord.WHOLE_SPAN;

import dev.tern.node.Shards;
import dev.tern.stream.Feed;
import dev.tern.stream.GroupOutput;
import dev.tern.universal.ChassisRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Encoded records in order, each with a test for the feeds that get it. It names no feed, so a
 * sender's history also serves those that nobody had asked for when the group was compiled.
 */
final class RoutedRecords implements GroupOutput {
  /** What a record takes besides its bytes. */
  private static final int RECORD_BYTES = 56;

  private static final int SECTION_BYTES = 128;

  private sealed interface Piece {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Single(int switchKey, byte[] record) implements Piece {}

  private record Section(Predicate<Shards> audience, Supplier<RoutedRecords> records)
      implements Piece {}

  private record Built(Predicate<Shards> audience, RoutedRecords records) implements Piece {}

  /** Singles in a row: each one's switch key, length and bytes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Run(byte[] singles) implements Piece {}

  private final List<Piece> pieces = new ArrayList<>();
  private long bytes = SECTION_BYTES;

  void add(ChassisRecord record) {
    add(record.switchKey(), record.encode());
  }

  /** For the feeds that have the switch, or for all. */
  void add(int switchKey, byte[] record) {
    pieces.add(new Single(switchKey, record));
    bytes += RECORD_BYTES + record.length;
  }

  /** Only for the feeds whose shards pass the test. */
  void add(Predicate<Shards> audience, RoutedRecords records) {
    if (!records.pieces.isEmpty()) {
      pieces.add(new Built(audience, records));
      bytes += records.bytes;
    }
  }

  /** The same for records that are fetched each time that such a feed asks. */
  void addUnbuilt(Predicate<Shards> audience, Supplier<RoutedRecords> records, long keptBytes) {
    pieces.add(new Section(audience, records));
    bytes += SECTION_BYTES + keptBytes;
  }

  void addAll(RoutedRecords more) {
    pieces.addAll(more.pieces);
    bytes += more.bytes - SECTION_BYTES;
  }

  /**
   * The same records in a few arrays. A history holds millions, and the collector would visit and
   * move each of them again and again.
   */
  RoutedRecords packed() {
    var packed = new RoutedRecords();
    packed.bytes = bytes;
    for (int from = 0; from < pieces.size(); ) {
      int to = from;
      int length = 0;
      for (; to < pieces.size() && pieces.get(to) instanceof Single single; to++) {
        length += 2 * Integer.BYTES + single.record.length;
      }
      if (to > from) {
        var run = ByteBuffer.allocate(length);
        while (from < to) {
          var single = (Single) pieces.get(from++);
          run.putInt(single.switchKey).putInt(single.record.length).put(single.record);
        }
        packed.pieces.add(new Run(run.array()));
      } else {
        Piece piece = pieces.get(from++);
        packed.pieces.add(
            piece instanceof Built built
                ? new Built(built.audience, built.records.packed())
                : piece);
      }
    }
    return packed;
  }

  @Override
  public List<byte[]> recordsFor(Feed feed) {
    List<byte[]> records = recordsFor(feed.switches());
    LogicalMetrics.RECORDS_OUT.inc(records.size());
    return records;
  }

  List<byte[]> recordsFor(Shards switches) {
    var found = new ArrayList<byte[]>();
    collect(switches, found);
    return found;
  }

  private void collect(Shards switches, List<byte[]> found) {
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      if (piece instanceof Single single) {
        if (single.switchKey == WHOLE_SPAN || switches.own(single.switchKey)) {
          found.add(single.record);
        }
      } else if (piece instanceof Run run) {
        unpack(run.singles, switches, found);
      } else if (piece instanceof Built built && built.audience.test(switches)) {
        built.records.collect(switches, found);
      } else if (piece instanceof Section section && section.audience.test(switches)) {
        section.records.get().collect(switches, found);
      }
    }
  }

  private static void unpack(byte[] run, Shards switches, List<byte[]> found) {
    var singles = ByteBuffer.wrap(run);
    while (singles.hasRemaining()) {
      int switchKey = singles.getInt();
      int end = singles.getInt() + singles.position();
      if (switchKey == WHOLE_SPAN || switches.own(switchKey)) {
        found.add(Arrays.copyOfRange(run, singles.position(), end));
      }
      singles.position(end);
    }
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
