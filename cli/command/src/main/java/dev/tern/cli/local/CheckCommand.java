package dev.tern.cli.local;

import dev.tern.check.Check;
import dev.tern.check.CheckOptions;
import dev.tern.check.CheckReport;
import dev.tern.check.Forecast;
import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.LocalCluster;
import dev.tern.load.CommittedOrder;
import dev.tern.load.RecordFolder;
import dev.tern.node.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** {@code tern check}. */
@Command(
    name = "check",
    sortOptions = false,
    description = {
      "Check the switches' logs and the record of 'tern load' against the promises.",
      "Run it once the load has ended. It exits with 1 if a promise was broken."
    })
public final class CheckCommand implements Callable<Integer> {
  private static final String LOG_SUFFIX = ".jsonl";

  @Mixin CheckOptions options = new CheckOptions();
  @Mixin RecordOption record = new RecordOption();

  @Option(
      names = "--logs",
      paramLabel = "FOLDER",
      description = "Check the switches whose NAME.jsonl logs are here (default: those of D).")
  @Nullable Path logs;

  @Option(names = "--fetch", description = "First complete the committed order from the API.")
  boolean fetch;

  @Option(names = "--fetch-only", description = "Do only that, for a check without the cluster.")
  boolean fetchOnly;

  @Option(
      names = "--forecast",
      paramLabel = "FOLDER",
      description =
          "Write here what each switch should log. With --logs, judge by what is here: every part's"
              + " files, those of one name joined.")
  @Nullable Path forecast;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "How many machines share the writing (default: 1).")
  int parts = 1;

  @Option(
      names = "--part",
      paramLabel = "N",
      description = "Which of them this is, from 0 (default: 0).")
  int part;

  @Option(
      names = "--merge",
      paramLabel = "REPORT",
      arity = "1..*",
      description = "Check nothing, but join reports that several machines wrote with -o json.")
  List<Path> reports = List.of();

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (fetch || fetchOnly) {
      var folder = new RecordFolder(record.path(client.dir));
      try (var order = new CommittedOrder(client.access(), folder)) {
        order.catchUp();
      }
    }
    if (fetchOnly) {
      return 0;
    }
    CheckReport report = reports.isEmpty() ? check() : merge();
    output.print(report, out -> out.print(report.text()));
    return report.passed() ? 0 : ExitCode.FAILED;
  }

  private CheckReport check() throws IOException {
    if (forecast != null && logs != null) {
      return Forecast.judge(forecast, switchLogs(), options);
    }
    Path folder = record.path(client.dir);
    return forecast != null
        ? Forecast.write(folder, part, parts, forecast, output.err()::println)
        : Check.run(folder, switchLogs(), options, output.err()::println);
  }

  private CheckReport merge() {
    return CheckReport.merge(reports.stream().map(CheckCommand::read).toList());
  }

  private static CheckReport read(Path file) {
    try {
      return Json.MAPPER.readValue(file, CheckReport.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          file + " is not a report of 'tern check -o json': " + e.getOriginalMessage(), e);
    }
  }

  private Map<String, Path> switchLogs() throws IOException {
    if (logs == null) {
      Path dir = client.dir.path();
      return LocalCluster.exists(dir) ? LocalCluster.open(dir).switchLogs() : Map.of();
    }
    try (Stream<Path> files = Files.list(logs)) {
      Map<String, Path> found =
          files
              .filter(file -> file.toString().endsWith(LOG_SUFFIX))
              .collect(Collectors.toMap(CheckCommand::switchName, file -> file));
      if (found.isEmpty()) {
        throw new IllegalArgumentException(logs + " holds no switch logs (NAME.jsonl)");
      }
      return found;
    }
  }

  private static String switchName(Path log) {
    String name = log.getFileName().toString();
    return name.substring(0, name.length() - LOG_SUFFIX.length());
  }
}
