package dev.tern.cli;

import dev.tern.cli.change.AdoptCommand;
import dev.tern.cli.change.ApplyCommand;
import dev.tern.cli.change.DeleteCommand;
import dev.tern.cli.change.DrainCommand;
import dev.tern.cli.change.RevertCommand;
import dev.tern.cli.common.BlankArguments;
import dev.tern.cli.local.BenchCommand;
import dev.tern.cli.local.ChaosCommand;
import dev.tern.cli.local.CheckCommand;
import dev.tern.cli.local.DemoCommand;
import dev.tern.cli.local.DownCommand;
import dev.tern.cli.local.LoadCommand;
import dev.tern.cli.local.ResizeCommand;
import dev.tern.cli.local.SwitchesCommand;
import dev.tern.cli.local.UpCommand;
import dev.tern.cli.local.UpgradeCommand;
import dev.tern.cli.operate.BackupCommand;
import dev.tern.cli.operate.CertsCommand;
import dev.tern.cli.operate.ForgetCommand;
import dev.tern.cli.operate.InitCommand;
import dev.tern.cli.operate.MembersCommand;
import dev.tern.cli.operate.NodeCommand;
import dev.tern.cli.operate.RestoreCommand;
import dev.tern.cli.operate.RolloutCommand;
import dev.tern.cli.operate.TokenCommand;
import dev.tern.cli.read.AddressesCommand;
import dev.tern.cli.read.AuditCommand;
import dev.tern.cli.read.GetCommand;
import dev.tern.cli.read.QuotaCommand;
import dev.tern.cli.read.RulesCommand;
import dev.tern.cli.read.StatusCommand;
import dev.tern.cli.read.TraceCommand;
import dev.tern.client.RefusedException;
import dev.tern.client.UnavailableException;
import dev.tern.daemon.ControllerCommand;
import dev.tern.daemon.Daemon;
import dev.tern.daemon.ExitCode;
import dev.tern.daemon.Failures;
import dev.tern.launcher.Cleanup;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code tern} command: the list of its subcommands, and what they all share. */
@Command(
    name = "tern",
    description = "The control cluster of a virtual network.",
    version = "tern 0.8.0",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:success",
      "1:refused, or failed",
      "2:invalid command line or file",
      "3:the cluster is unavailable; nothing was applied",
      "4:the change may or may not have been applied",
      "5:saved, but not yet installed, up or adopted when the wait ran out"
    })
public final class Tern {
  private static final List<Class<?>> COMMANDS =
      List.of(
          // Trying it on one machine.
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          ResizeCommand.class,
          UpgradeCommand.class,

          // The client.
          ApplyCommand.class,
          GetCommand.class,
          DeleteCommand.class,
          RevertCommand.class,
          DrainCommand.class,
          RulesCommand.class,
          TokenCommand.class,
          QuotaCommand.class,
          AddressesCommand.class,
          AdoptCommand.class,
          ForgetCommand.class,
          StatusCommand.class,
          AuditCommand.class,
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
          NodeCommand.class,
          RolloutCommand.class,
          MembersCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          CompletionCommand.class,
          HelpCommand.class);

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
    return commandLine(COMMANDS);
  }

  /** Only what these arguments need: reading every command's options takes longer than most do. */
  public static CommandLine commandLine(String[] args) {
    if (args.length == 0 || args[0].equals("completion")) {
      return commandLine();
    }
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    return commandLine(named.isEmpty() && !args[0].equals("--version") ? COMMANDS : named);
  }

  private static CommandLine commandLine(List<Class<?>> commands) {
    return Daemon.commandLine(new Tern(), commands)
        .setExecutionStrategy(Tern::run)
        .setExecutionExceptionHandler(Tern::report);
  }

  private static int run(ParseResult parsed) {
    parsed.asCommandLineList().forEach(BlankArguments::refuse);
    int code = new CommandLine.RunLast().execute(parsed);
    CommandLine command = parsed.asCommandLineList().getLast();
    if (!command.getOut().checkError()) {
      return code;
    }
    command
        .getErr()
        .println("tern: the output could not be written; whatever was saved stays saved");
    return code == 0 ? ExitCode.FAILED : code;
  }

  private static int report(Exception failure, CommandLine command, ParseResult parsed) {
    if (Cleanup.exiting()) {
      return ExitCode.FAILED;
    }
    if (failure instanceof UnavailableException unavailable) {
      Failures.tell(failure, command);
      if (unavailable.outcomeUnknown()) {
        return ExitCode.OUTCOME_UNKNOWN;
      }
      return unavailable.savedEarlier() ? ExitCode.FAILED : ExitCode.UNAVAILABLE;
    }
    if (failure instanceof RefusedException) {
      Failures.tell(failure, command);
      return ExitCode.FAILED;
    }
    return Failures.report(failure, command, parsed);
  }

  public static void main(String[] args) {
    // System.out would hide a failed write from a writer around it.
    var out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, System.out.charset());
    System.exit(commandLine(args).setOut(out).execute(args));
  }
}
