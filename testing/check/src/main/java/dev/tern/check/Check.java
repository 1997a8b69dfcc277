package dev.tern.check;

import dev.tern.load.RecordFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Judges a run against the promises. It takes the committed order a window at a time: it replays
 * the window, compiles what each switch should hold, and reads each log that far. So it keeps one
 * hash for each installed rule and a small entry for each change, but nothing for each bundle.
 */
public final class Check {
  private static final int GROUPS_PER_WINDOW = 10_000;
  private static final int CHARACTERS_PER_WINDOW = 16 << 20;

  private Check() {}

  /**
   * Checks a {@link RecordFolder} and the logs of any share of the switches, given by name. The
   * client record may be missing; if it is there, its clock must be that of the logs.
   */
  public static CheckReport run(
      Path record, Map<String, Path> switchLogs, CheckOptions options, Consumer<String> progress)
      throws IOException {
    var folder = new RecordFolder(record);
    Path groups = groupsOf(record);
    var findings = new Findings();
    var shared = SharedRules.of(switchLogs.values(), findings);
    var audits = new TreeMap<String, SwitchAudit>();
    switchLogs.forEach(
        (name, log) ->
            audits.put(name, new SwitchAudit(name, log, shared.apply(log), options, findings)));
    List<SwitchAudit> switches = List.copyOf(audits.values());
    var history = new ClientHistory(folder.clients(), findings);
    progress.accept("read " + history.changes().size() + " changes of the client record");
    var changes = new ChangeAudit(history, findings);
    var expectations = new Expectations(audits::get);
    var replay = new Replay(history, changes::committed, expectations, findings);

    try (Stream<String> lines = RecordFolder.lines(groups)) {
      for (Iterator<String> unread = lines.iterator(); unread.hasNext(); ) {
        nextWindow(unread).parallelStream().map(ListedGroup::parse).toList().forEach(replay::group);
        changes.compareAnswers();
        expectations.complete();
        switches.parallelStream().forEach(audit -> audit.readThrough(replay.lastGroup()));
        progress.accept("checked " + replay.lastGroup() + " groups");
      }
    }

    CheckReport.Totals totals =
        switches.parallelStream()
            .map(audit -> audit.finish(replay.lastGroup()))
            .reduce(CheckReport.Totals.NONE, CheckReport.Totals::plus);
    boolean allLogs = audits.keySet().containsAll(expectations.registered());
    CheckReport.Clients clients = changes.finish(options, replay.finishReads(), allLogs);
    return CheckReport.of(
        findings.all(),
        replay.lastGroup(),
        expectations.registered().size(),
        totals,
        clients,
        changes.sizes(),
        changes.timings(allLogs, options));
  }

  static Path groupsOf(Path record) {
    Path groups = new RecordFolder(record).groups();
    if (!Files.exists(groups)) {
      throw new IllegalArgumentException(groups + " does not exist: run 'tern load' first");
    }
    return groups;
  }

  static List<String> nextWindow(Iterator<String> lines) {
    var window = new ArrayList<String>();
    long characters = 0;
    while (window.size() < GROUPS_PER_WINDOW
        && characters < CHARACTERS_PER_WINDOW
        && lines.hasNext()) {
      window.add(lines.next());
      characters += window.getLast().length();
    }
    return window;
  }
}
