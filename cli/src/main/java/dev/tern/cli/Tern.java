package dev.tern.cli;

import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code tern} command: the list of its subcommands, and what they all share. */
@Command(
    name = "tern",
    description = "The control cluster of a virtual network.",
    version = "tern 0.1.0",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:success",
      "1:refused, or failed",
      "2:invalid command line or file",
      "3:the cluster is unavailable; nothing was applied",
      "4:the change may or may not have been applied",
      "5:saved, but not yet installed when the wait ran out"
    },
    subcommands = {
      // Trying it on one machine.
      DemoCommand.class,
      UpCommand.class,
      DownCommand.class,
      ResizeCommand.class,

      // The client.
      ApplyCommand.class,
      GetCommand.class,
      DeleteCommand.class,
      DrainCommand.class,
      RulesCommand.class,
      TokenCommand.class,
      QuotaCommand.class,
      AdoptCommand.class,
      StatusCommand.class,
      TraceCommand.class,

      // Testing.
      ChaosCommand.class,
      BenchCommand.class,
      LoadCommand.class,
      CheckCommand.class,

      // Deploying.
      InitCommand.class,
      CertsCommand.class,
      ControllerCommand.Input.class,
      ControllerCommand.Logical.class,
      ControllerCommand.Chassis.class,
      SwitchesCommand.class,
      CompletionCommand.class,
    })
public final class Tern {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  /** The command, ready to execute; tests give it their own output writers. */
  public static CommandLine commandLine() {
    return new CommandLine(new Tern())
        .registerConverter(Duration.class, Durations::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(Failures::reportUsage)
        .setExecutionExceptionHandler(Failures::report);
  }

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }
}
