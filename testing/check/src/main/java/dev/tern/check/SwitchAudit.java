package dev.tern.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Rebuilds one switch's table from its log, and after every bundle compares it with the table that
 * the bundle's group calls for. Tables are compared by the sum of their rules' 64-bit hashes.
 */
final class SwitchAudit implements Expecting {
  /** One tenant's part in one group, on this switch. */
  private record Step(Effect effect, long digestChange, long usesChange, int sizeChange) {}

  private final String name;
  private final LogCursor cursor;
  private final Findings findings;
  private final CheckOptions options;

  private final List<Step> unsorted = new ArrayList<>();
  private final ArrayDeque<Step> due = new ArrayDeque<>();
  private boolean bullied;
  private long expectedDigest;
  private int expectedSize;
  private long uses;

  private final SharedRules shared;
  private final LoggedTable table;

  /** Whether the table may be another release's, as it has not yet been one of this release. */
  private boolean olderRules;

  /** What {@link CheckOptions#testRules} add to a table's digest. */
  private final long testRules;

  private long version;
  private long highestVersion;
  private long bundles;
  private long rulesWritten;
  private long boots;

  SwitchAudit(String name, Path log, SharedRules shared, CheckOptions options, Findings findings) {
    this.olderRules = options.upgraded;
    this.options = options;
    this.testRules =
        options.testRules.rules().stream()
            .mapToLong(it -> LogEntry.hash(it.rule().toString()))
            .sum();
    this.name = name;
    this.shared = shared;
    this.table = new LoggedTable(shared);
    this.cursor = new LogCursor(log);
    this.findings = findings;
  }

  /** Not during {@link #readThrough}. */
  @Override
  public synchronized void expect(
      Effect effect, long digestChange, long usesChange, int sizeChange) {
    unsorted.add(new Step(effect, digestChange, usesChange, sizeChange));
  }

  @Override
  public void carries(Effect effect) {
    for (int i = 0; i < options.absences.size(); i++) {
      if (options.absences.get(i).switches().contains(name)) {
        effect.needsAbsence(i);
      }
    }
  }

  /** Judges the bundles up to a group, all of whose steps must have been given. */
  synchronized void readThrough(long group) {
    unsorted.sort(Comparator.comparingLong(step -> step.effect().group));
    due.addAll(unsorted);
    unsorted.clear();
    var entry = new LogEntry(shared);
    try {
      cursor.read((bytes, start, stop) -> line(entry, bytes, start, stop, group));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Judges the end of the log, once {@link #readThrough} has had the last committed group. */
  synchronized CheckReport.Totals finish(long lastGroup) {
    try {
      cursor.read(
          (_, _, _) -> {
            report(Promise.PREFIX, "goes past group " + lastGroup + ", the last one recorded");
            return false;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!due.isEmpty()) {
      findings.add(
          Promise.DELIVERED,
          name + " ends at group " + version + " without group " + due.element().effect().group);
    } else if (table.isEmpty() && expectedSize > 0) {
      findings.add(Promise.DELIVERED, name + " restarted and was never filled again");
    } else if ((olderRules || (testRules != 0 && table.digest() == expectedDigest))
        && bundles > 0) {
      findings.add(Promise.DELIVERED, name + " ends with the rules of another release" + sizes());
    }
    return new CheckReport.Totals(1, bundles, rulesWritten, table.size(), Math.max(0, boots - 1));
  }

  private boolean line(LogEntry entry, byte[] bytes, int start, int stop, long throughGroup) {
    try {
      entry.parse(bytes, start, stop);
    } catch (IllegalArgumentException e) {
      report(Promise.EVIDENCE, "cannot be read: " + e.getMessage());
      return true;
    }
    if (entry.boot) {
      boots++;
      table.clear();
      version = 0;
    } else if (entry.to > throughGroup) {
      return false;
    } else {
      bundle(entry);
    }
    return true;
  }

  private void bundle(LogEntry entry) {
    int sizeBefore = table.size();
    table.apply(entry);
    bundles++;
    rulesWritten += entry.size();
    long digest = table.digest();
    while (!due.isEmpty() && due.element().effect().group <= entry.to) {
      Step step = due.remove();
      BaseTable before = BaseTable.of(uses);
      uses += step.usesChange();
      BaseTable after = BaseTable.of(uses);
      expectedDigest += step.digestChange() + after.digest() - before.digest();
      expectedSize += step.sizeChange() + after.size() - before.size();
      bullied |= step.effect().bullying;
      step.effect().installedAt(name, entry.timeUs, bullied, excused(entry.timeUs));
    }
    olderRules |= options.upgraded && turnsBack(entry.timeUs);
    olderRules &= digest != expectedDigest;
    if (entry.to < highestVersion) {
      report(Promise.FORWARD_ONLY, "goes back from group " + highestVersion + " to " + entry.to);
    } else if (entry.from < version) {
      report(Promise.ONCE, "applies the groups after " + entry.from + " again, at " + version);
    } else if (entry.from > version) {
      report(
          Promise.PREFIX, "starts from group " + entry.from + ", but the switch held " + version);
    } else if (!olderRules && digest != expectedDigest && digest != expectedDigest + testRules) {
      report(Promise.PREFIX, "does not hold the rules of group " + entry.to + sizes());
    }
    if (olderRules
        ? table.isEmpty() && expectedSize > 0
        : 2 * table.size() < Math.min(sizeBefore, expectedSize)) {
      report(Promise.NEVER_FLUSHED, "strips the table at group " + entry.to + sizes());
    }
    version = entry.to;
    highestVersion = Math.max(highestVersion, version);
  }

  private boolean turnsBack(long timeUs) {
    return options.turnsBack.stream().anyMatch(period -> period.overlaps(timeUs, timeUs));
  }

  private String sizes() {
    return " (" + table.size() + " rules, " + expectedSize + " expected)";
  }

  private void report(Promise promise, String what) {
    findings.add(promise, name + ", log line " + cursor.lineNumber() + ", " + what);
  }

  private boolean excused(long timeUs) {
    for (Absence absence : options.absences) {
      if (absence.excuses(name, timeUs, options.maxDelayUs())) {
        return true;
      }
    }
    return false;
  }
}
