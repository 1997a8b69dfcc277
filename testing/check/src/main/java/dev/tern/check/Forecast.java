package dev.tern.check;

import dev.tern.load.RecordFolder;
import it.unimi.dsi.fastutil.io.BinIO;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The check of switches in two steps, so that many machines can share the compiling, which is most
 * of its cost. Each writes what one stretch of the committed order should do to every switch. A
 * switch's files of all stretches, joined end to end, then judge its log with no replay.
 */
public final class Forecast {
  private static final String SUFFIX = ".steps";

  /** In the last stretch's folder: the last group, and how many switches there have been. */
  private static final String END = "end";

  /**
   * Four numbers for each step: its group, and how it changes the digest, the uses and the size.
   */
  private static final class Steps implements Expecting {
    private final LongArrayList numbers = new LongArrayList();

    @Override
    public synchronized void expect(
        Effect effect, long digestChange, long usesChange, int sizeChange) {
      numbers.add(effect.group);
      numbers.add(digestChange);
      numbers.add(usesChange);
      numbers.add(sizeChange);
    }
  }

  private Forecast() {}

  /** Writes one of so many stretches, from 0. The report has only what the replay found. */
  public static CheckReport write(
      Path record, int stretch, int stretches, Path folder, Consumer<String> progress)
      throws IOException {
    if (stretch < 0 || stretch >= stretches) {
      throw new IllegalArgumentException("--part must be from 0 to one less than --parts");
    }
    Path groups = Check.groupsOf(record);
    boolean last = stretch == stretches - 1;
    long from = Files.size(groups) * stretch / stretches;
    long to = last ? Long.MAX_VALUE : Files.size(groups) * (stretch + 1) / stretches;
    var findings = new Findings();
    var steps = new HashMap<String, Steps>();
    var expectations = new Expectations(name -> steps.computeIfAbsent(name, _ -> new Steps()));
    var nobody = new ClientHistory(List.of(), findings);
    var replay = new Replay(nobody, (_, _, _) -> {}, expectations, findings);
    try (Stream<String> lines = RecordFolder.lines(groups)) {
      long position = 0;
      for (Iterator<String> unread = lines.iterator(); position < to && unread.hasNext(); ) {
        List<String> window = Check.nextWindow(unread);
        List<ListedGroup> parsed = window.parallelStream().map(ListedGroup::parse).toList();
        for (int i = 0; position < to && i < parsed.size(); i++) {
          expectations.skipping = position < from;
          replay.group(parsed.get(i));
          position += window.get(i).length();
        }
        expectations.complete();
        progress.accept("replayed " + replay.lastGroup() + " groups");
      }
    }
    Files.createDirectories(folder);
    for (Map.Entry<String, Steps> each : steps.entrySet()) {
      BinIO.storeLongs(
          each.getValue().numbers.toLongArray(), folder.resolve(each.getKey() + SUFFIX).toFile());
    }
    if (last) {
      BinIO.storeLongs(new long[] {replay.lastGroup(), steps.size()}, folder.resolve(END).toFile());
    }
    return report(findings, replay.lastGroup(), steps.size(), CheckReport.Totals.NONE);
  }

  /** Judges logs, given by their switches' names, against the joined stretches in a folder. */
  public static CheckReport judge(Path folder, Map<String, Path> switchLogs, CheckOptions options)
      throws IOException {
    if (!Files.exists(folder.resolve(END))) {
      throw new IllegalArgumentException(folder + " lacks the forecast's last part");
    }
    long[] end = BinIO.loadLongs(folder.resolve(END).toFile());
    var findings = new Findings();
    var shared = SharedRules.of(switchLogs.values(), findings);
    CheckReport.Totals totals =
        switchLogs.entrySet().parallelStream()
            .map(
                log -> {
                  var audit =
                      new SwitchAudit(
                          log.getKey(),
                          log.getValue(),
                          shared.apply(log.getValue()),
                          options,
                          findings);
                  read(folder.resolve(log.getKey() + SUFFIX), audit);
                  audit.readThrough(end[0]);
                  return audit.finish(end[0]);
                })
            .reduce(CheckReport.Totals.NONE, CheckReport.Totals::plus);
    return report(findings, end[0], (int) end[1], totals);
  }

  private static void read(Path file, Expecting audit) {
    try {
      long[] numbers = BinIO.loadLongs(file.toFile());
      for (int i = 0; i < numbers.length; i += 4) {
        audit.expect(new Effect(numbers[i]), numbers[i + 1], numbers[i + 2], (int) numbers[i + 3]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the forecast " + file, e);
    }
  }

  private static CheckReport report(
      Findings findings, long groups, int switches, CheckReport.Totals totals) {
    var nobody = new CheckReport.Clients(0, 0, 0, 0);
    return CheckReport.of(
        findings.all(), groups, switches, totals, nobody, Map.of(), new Timings());
  }
}
