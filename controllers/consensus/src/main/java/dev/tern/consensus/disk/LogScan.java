package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a log folder holds at start: the longest good run of entries that carries on from the
 * snapshot, and whatever lies beyond it. Reading changes nothing on disk.
 */
final class LogScan {
  final List<Segment> segments = new ArrayList<>();
  final List<LogEntry> configurations = new ArrayList<>();

  /** Files that hold bytes which are not part of the good run, other than a torn last append. */
  final List<Path> damaged = new ArrayList<>();

  /** The last entry of the good run. */
  LogEnd end = LogEnd.EMPTY;

  /** What is wrong with the first of those. */
  @Nullable String damage;

  final EndMark.Found mark;

  private final Set<Path> superseded = new LinkedHashSet<>();
  private boolean torn;

  LogScan(Path folder, LogEnd snapshot) throws IOException {
    List<Path> files = files(folder);
    mark = EndMark.read(folder);
    for (int i = 0; i < files.size(); i++) {
      Path file = files.get(i);
      boolean last = i == files.size() - 1;
      try {
        if (damage == null) {
          Segment.Tail tail = add(file, snapshot.index());
          // The pages of an append reach the disk in any order, so it can leave any tail.
          boolean unacknowledged = mark.binding() && end.max(snapshot).reaches(mark.end());
          if (torn && !(last && (unacknowledged || tail == Segment.Tail.TORN))) {
            throw new DamagedException(
                file, "entry " + segments.getLast().nextIndex() + " cannot be read");
          }
        }
      } catch (DamagedException e) {
        if (!last && files.get(i + 1).compareTo(Segment.pathOf(file, snapshot.index() + 1)) <= 0) {
          supersedeAll();
          superseded.add(file);
        } else {
          damage = e.getMessage();
        }
      }
      if (damage != null) {
        damaged.add(file);
      }
    }
    LogEnd reached = mark.end();
    if (damage == null && !end.max(snapshot).reaches(reached)) {
      damage =
          "%s is damaged: it ends at entry %d, and once had entry %d"
              .formatted(folder, end.max(snapshot).index(), reached.index());
      if (!files.isEmpty()) {
        damaged.add(files.getLast());
      }
    }
  }

  /** The folder's segments, oldest first. */
  static List<Path> files(Path folder) throws IOException {
    try (var listing = Files.list(folder)) {
      return listing.filter(file -> file.toString().endsWith(Segment.SUFFIX)).sorted().toList();
    }
  }

  private Segment.Tail add(Path file, long snapshotIndex) throws IOException {
    Segment segment = Segment.open(file);
    if (segments.isEmpty() || segments.getLast().nextIndex() != segment.firstIndex) {
      if (segment.firstIndex > snapshotIndex + 1) {
        segment.close();
        throw new DamagedException(file, "the entries before it are missing");
      }
      supersedeAll();
    }
    segments.add(segment);
    Segment.Tail tail =
        segment.scan(
            entry -> {
              end = new LogEnd(entry.getId().getTerm(), entry.getId().getIndex());
              if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
                configurations.add(entry);
              }
            });
    torn = tail != Segment.Tail.CLEAN;
    return tail;
  }

  /** The snapshot has every entry so far. */
  private void supersedeAll() throws IOException {
    for (Segment segment : segments) {
      segment.close();
      superseded.add(segment.path);
    }
    segments.clear();
    configurations.clear();
    end = LogEnd.EMPTY;
    torn = false;
  }

  boolean endsBefore(long index) {
    return segments.isEmpty() || segments.getLast().nextIndex() <= index;
  }

  /** Removes all but the good run. Damaged files must have been copied elsewhere. */
  void repair() throws IOException {
    for (Path file : damaged.reversed()) {
      if (segments.isEmpty() || !file.equals(segments.getLast().path)) {
        Files.delete(file);
        Disk.syncParent(file);
      }
    }
    if (torn) {
      segments.getLast().cutAt(segments.getLast().nextIndex());
    }
    if (!segments.isEmpty() && segments.getLast().nextIndex() == segments.getLast().firstIndex) {
      segments.getLast().close();
      superseded.add(segments.removeLast().path);
    }
    for (Path file : superseded) {
      Files.delete(file);
      Disk.syncParent(file);
    }
  }
}
