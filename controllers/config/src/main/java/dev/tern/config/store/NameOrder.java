package dev.tern.config.store;

import dev.tern.model.Kind;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Goes through a tenant's records by name. Each page remembers its own order, so after a write only
 * one page is sorted again, and a short list reads few records.
 */
final class NameOrder {
  private final PriorityQueue<Cursor> cursors;
  private final int step;

  private static final class Cursor {
    final RecordPage page;
    final int firstRow;
    final IntList rows;
    int place;
    String name = "";

    Cursor(Records records, int number, Kind kind) {
      page = records.page(number);
      firstRow = number * Records.PAGE_ROWS;
      rows = page.inOrder(kind);
    }
  }

  /** The rows of one kind whose names come after this one, nearest first. */
  static IntStream after(Records records, Kind kind, String name) {
    return new NameOrder(records, kind, name, 1).rows();
  }

  /** The same for those before it. */
  static IntStream before(Records records, Kind kind, String name) {
    return new NameOrder(records, kind, name, -1).rows();
  }

  private NameOrder(Records records, Kind kind, String name, int step) {
    this.step = step;
    Comparator<Cursor> byName = Comparator.comparing(cursor -> cursor.name);
    cursors = new PriorityQueue<>(records.pages(), step > 0 ? byName : byName.reversed());
    for (int number = 0; number < records.pages(); number++) {
      var cursor = new Cursor(records, number, kind);
      moveTo(cursor, beyond(name, cursor));
    }
  }

  private int beyond(String name, Cursor cursor) {
    int low = 0;
    int high = cursor.rows.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = cursor.page.name(cursor.rows.getInt(middle)).compareTo(name);
      if (order == 0) {
        return middle + step;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return step > 0 ? low : high;
  }

  private void moveTo(Cursor cursor, int place) {
    if (place >= 0 && place < cursor.rows.size()) {
      cursor.place = place;
      cursor.name = cursor.page.name(cursor.rows.getInt(place));
      cursors.add(cursor);
    }
  }

  private IntStream rows() {
    return IntStream.iterate(next(), row -> row != Records.NONE, _ -> next());
  }

  private int next() {
    Cursor cursor = cursors.poll();
    if (cursor == null) {
      return Records.NONE;
    }
    int row = cursor.firstRow + cursor.rows.getInt(cursor.place);
    moveTo(cursor, cursor.place + step);
    return row;
  }
}
