package dev.tern.cli;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tern help}. The library's own declares {@code -h}, which every command here inherits. */
@Command(name = "help", description = "Show a command's help.")
final class HelpCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "COMMAND", description = "Default: the list of commands.")
  List<String> words = List.of();

  @Override
  public Integer call() {
    String[] args = Stream.concat(words.stream(), Stream.of("--help")).toArray(String[]::new);
    return Tern.commandLine(args)
        .setOut(spec.commandLine().getOut())
        .setErr(spec.commandLine().getErr())
        .execute(args);
  }
}
