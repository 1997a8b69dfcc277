package dev.tern.input.trail;

import dev.tern.config.command.TokenAct;
import dev.tern.config.field.ResourceName;
import dev.tern.config.state.GroupTimes;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.SavedChange;
import dev.tern.model.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of the {@link AuditTrail}, oldest first. It ends when it is full or has read enough. */
public final class AuditSearch {
  private static final long READ_BYTES = 64 << 20;
  private static final int PAGE_BYTES = 1 << 20;

  /** What a block costs besides its bytes. */
  private static final int SEEK_BYTES = 1024;

  /**
   * What is sought. An empty text matches everything.
   *
   * @param tenant the resources' owner
   * @param caller as {@link Access#who} gives it, or its part before the colon or the slash
   */
  public record Query(
      String tenant,
      @Nullable Kind kind,
      String name,
      String caller,
      long since,
      long until,
      ChangePlace after,
      int limit) {
    public boolean takes(ResourceName target) {
      return (tenant.isEmpty() || tenant.equals(target.owner()))
          && (kind == null || kind == target.kind())
          && (name.isEmpty() || name.equals(target.name()));
    }

    private boolean takes(SavedChange change) {
      SavedChange.Origin origin = change.origin();
      String who = origin.who();
      return origin.timeMillis() >= since
          && origin.timeMillis() <= until
          && ChangePlace.of(change).compareTo(after) > 0
          && (caller.isEmpty()
              || who.equals(caller)
              || who.startsWith(caller + ":")
              || who.startsWith(caller + "/"))
          && (takes(change.tokenAct())
              || change.altered().steps(change.change().ops()).stream()
                  .anyMatch(step -> takes(step.target())));
    }

    private boolean takes(@Nullable TokenAct act) {
      return act != null
          && kind == null
          && name.isEmpty()
          && (tenant.isEmpty() || tenant.equals(act.holder().tenant()));
    }

    /** What a block's filter must hold, if anything. */
    private String key() {
      return kind == null || name.isEmpty() || (kind.inTenant() && tenant.isEmpty())
          ? tenant
          : new ResourceName(kind, kind.inTenant() ? tenant : "", name).toString();
    }
  }

  /** Changes between these times may be missing. */
  public record Gap(long from, long until) {}

  /** The end of a group, and its time. */
  record Point(long group, long millis) {
    static Point before(AuditFile file) {
      return new Point(file.firstGroup() - 1, file.firstMillis());
    }
  }

  public final List<SavedChange> found = new ArrayList<>();
  public final List<Gap> gaps = new ArrayList<>();

  /** Where to go on, or null at the end. */
  public @Nullable ChangePlace next;

  private final Query query;
  private final GroupTimes times;
  private long read;
  private long foundBytes;

  /** The end of the last block that was met. Any groups that the next one skips are a gap. */
  private Point reached = new Point(0, 0);

  /**
   * Fills the page.
   *
   * @param end how far the trail has written
   */
  AuditSearch(Query query, List<AuditFile> files, Point end, GroupTimes times) throws IOException {
    this.query = query;
    this.times = times;
    if (!files.isEmpty()) {
      reached = Point.before(files.getFirst());
      if (reached.group > 0) {
        gap(0, reached.millis);
      }
    }
    for (int i = 0; i < files.size() && next == null; i++) {
      AuditFile following = i + 1 < files.size() ? files.get(i + 1) : null;
      if (following == null
          || (following.firstGroup() > query.after.group()
              && times.between(0, following.firstMillis()).until() >= query.since)) {
        search(files.get(i), end);
      } else {
        reached = Point.before(following);
      }
    }
    if (next == null && reached.group < end.group) {
      gap(reached.millis, end.millis);
    }
  }

  private void search(AuditFile file, Point end) throws IOException {
    try (var reader = new AuditFile.Reader(file)) {
      long size = Files.size(file.path());
      for (AuditBlock block = reader.next(); block != null && next == null; block = reader.next()) {
        if (block.last() > end.group && reader.end() > size) {
          return; // It is being written.
        }
        if (block.last() >= query.after.group()) {
          if (block.first() > reached.group + 1) {
            gap(reached.millis, block.earliest());
          }
          search(block, reader);
        }
        reached = new Point(block.last(), block.latest());
      }
    } catch (NoSuchFileException _) {
      // It has just expired, and the next block shows the gap.
    }
  }

  private void search(AuditBlock block, AuditFile.Reader reader) throws IOException {
    if (block.gapFrom() != AuditBlock.NO_GAP) {
      gap(block.gapFrom(), block.earliest());
    }
    read += SEEK_BYTES;
    if (block.latest() >= query.since && block.earliest() <= query.until) {
      read += block.filterBytes() / 8;
      if (query.key().isEmpty() || AuditBlock.mayHold(reader.filter(block), query.key())) {
        read += 4L * block.bodyBytes();
        take(block, reader.changes(block));
      }
    }
    if (next == null && read >= READ_BYTES && block.last() > query.after.group()) {
      next = new ChangePlace(block.last(), ChangePlace.LAST_INDEX);
    }
  }

  private void take(AuditBlock block, @Nullable List<SavedChange> changes) {
    if (changes == null) {
      gap(block.earliest(), block.latest());
      return;
    }
    for (SavedChange change : changes) {
      if (next == null && query.takes(change)) {
        found.add(change);
        foundBytes += change.encoded().readableBytes();
        next =
            found.size() == query.limit || foundBytes >= PAGE_BYTES ? ChangePlace.of(change) : null;
      }
    }
  }

  /** Takes the times on both sides of what is missing. */
  private void gap(long one, long other) {
    GroupTimes.Span span = times.between(one, other);
    var gap = new Gap(span.from(), span.until());
    if (gap.until >= query.since && gap.from <= query.until && !gaps.contains(gap)) {
      gaps.add(gap);
    }
  }
}
