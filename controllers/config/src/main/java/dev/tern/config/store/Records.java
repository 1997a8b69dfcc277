package dev.tern.config.store;

import dev.tern.config.table.SharedTable;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.IntConsumer;

/**
 * One tenant's resources as {@link ResourceCodec} writes them. Each has a row, which stays the same
 * until it is removed. Most tenants fit in one page. Copies share the pages that neither has
 * written to, so a write after a read costs a large tenant little more than a small one.
 */
public final class Records {
  public static final int NONE = -1;

  static final int PAGE_ROWS = 512;

  private static final RecordPage[] NO_PAGES = {};

  /** Takes the bytes of one resource. */
  public interface Sink {
    void accept(byte[] bytes, int start, int length);
  }

  private long edition = SharedTable.newEdition();
  private RecordPage first;
  private RecordPage[] later;
  private int size;

  /** The pages before this one are full. */
  private int roomy;

  Records() {
    first = new RecordPage(edition);
    later = NO_PAGES;
  }

  private Records(Records other) {
    first = other.first;
    later = other.later.length == 0 ? NO_PAGES : other.later.clone();
    size = other.size;
    roomy = other.roomy;
  }

  Records copy() {
    edition = SharedTable.newEdition();
    return new Records(this);
  }

  int size() {
    return size;
  }

  int pages() {
    return 1 + later.length;
  }

  RecordPage page(int number) {
    return number == 0 ? first : later[number - 1];
  }

  private RecordPage toWrite(int number) {
    RecordPage page = page(number);
    if (page.edition != edition) {
      page = page.copy(edition);
      if (number == 0) {
        first = page;
      } else {
        later[number - 1] = page;
      }
    }
    return page;
  }

  private RecordPage pageOf(int row) {
    return page(row / PAGE_ROWS);
  }

  int add(byte[] record, int start, int length) {
    while (page(roomy).size() == PAGE_ROWS) {
      if (++roomy == pages()) {
        later = Arrays.copyOf(later, roomy);
        later[roomy - 1] = new RecordPage(edition);
      }
    }
    size++;
    return roomy * PAGE_ROWS + toWrite(roomy).add(record, start, length);
  }

  /** The resource must keep its kind and name. */
  void set(int row, byte[] record, int start, int length) {
    toWrite(row / PAGE_ROWS).set(row % PAGE_ROWS, record, start, length);
  }

  void remove(int row) {
    toWrite(row / PAGE_ROWS).remove(row % PAGE_ROWS);
    size--;
    while (later.length > 0 && page(later.length).size() == 0) {
      later = Arrays.copyOf(later, later.length - 1);
    }
    roomy = Math.min(Math.min(roomy, row / PAGE_ROWS), later.length);
  }

  /** The bytes that its arrays take. */
  int footprint() {
    return first.footprint() + Arrays.stream(later).mapToInt(RecordPage::footprint).sum();
  }

  /** For a {@code LookAhead}. */
  long touch(boolean content) {
    return first.touch(content);
  }

  /** Makes room for so many more records, of so many bytes in all, if they fit in one page. */
  void reserve(int count, int length) {
    if (size + count <= PAGE_ROWS) {
      toWrite(0).reserve(count, length);
    }
  }

  public void forEach(IntConsumer action) {
    for (int number = 0; number < pages(); number++) {
      int start = number * PAGE_ROWS;
      page(number).forEach(row -> action.accept(start + row));
    }
  }

  void pass(int row, Sink sink) {
    pageOf(row).pass(row % PAGE_ROWS, sink);
  }

  public Resource resource(int row) {
    return pageOf(row).resource(row % PAGE_ROWS);
  }

  boolean isOf(int row, Kind kind) {
    return pageOf(row).isOf(row % PAGE_ROWS, kind);
  }

  Kind kind(int row) {
    return pageOf(row).kind(row % PAGE_ROWS);
  }

  public int key(int row) {
    return pageOf(row).key(row % PAGE_ROWS);
  }

  String name(int row) {
    return pageOf(row).name(row % PAGE_ROWS);
  }

  /** The highest of all, or 0. */
  long newestRevision() {
    var revisions = new LongSummaryStatistics();
    forEach(row -> revisions.accept(pageOf(row).revision(row % PAGE_ROWS)));
    return Math.max(0, revisions.getMax());
  }

  long hashOfName(int row) {
    return pageOf(row).hashOfName(row % PAGE_ROWS);
  }

  boolean isCalled(int row, byte[] name) {
    return pageOf(row).isCalled(row % PAGE_ROWS, name);
  }
}
