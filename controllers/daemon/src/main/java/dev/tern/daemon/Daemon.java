package dev.tern.daemon;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The three commands of {@code tern} that run a controller, without its clients and test tools. */
@Command(name = "tern")
public final class Daemon {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static CommandLine commandLine() {
    return commandLine(
        new Daemon(),
        List.of(
            ControllerCommand.Input.class,
            ControllerCommand.Logical.class,
            ControllerCommand.Chassis.class));
  }

  /** How every command reads its arguments and reports a failure. */
  public static CommandLine commandLine(Object root, List<Class<?>> commands) {
    var tern = new CommandLine(root);
    commands.forEach(tern::addSubcommand);
    return Converters.addTo(tern)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setOverwrittenOptionsAllowed(true)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(Failures::reportUsage)
        .setExecutionExceptionHandler(Failures::report);
  }

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }
}
