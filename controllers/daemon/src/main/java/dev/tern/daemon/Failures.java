package dev.tern.daemon;

import dev.tern.node.Suggestions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;
import tools.jackson.core.JacksonException;

/**
 * Turns a command's exception into one message and an exit code. Commands throw {@link
 * IllegalArgumentException} for bad input and {@link IllegalStateException} for work that could not
 * be done. Unforeseen exceptions, and all with {@code TERN_DEBUG} set, also print their stack.
 */
public final class Failures {
  private Failures() {}

  static int reportUsage(ParameterException failure, String[] args) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("tern: " + Suggestions.printable(describe(failure)));
    UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    if (args.length == 0) {
      command.usage(command.getErr());
      return ExitCode.USAGE;
    }
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  public static void tell(Exception failure, CommandLine command) {
    command
        .getErr()
        .println(
            "tern: "
                + Stream.of(describe(failure).split("\n", -1))
                    .map(Suggestions::printable)
                    .collect(Collectors.joining("\n")));
    if (System.getenv("TERN_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
  }

  public static int report(Exception failure, CommandLine command, ParseResult parsed) {
    tell(failure, command);
    return switch (failure) {
      case IllegalArgumentException _, JacksonException _ -> ExitCode.USAGE;
      case IllegalStateException _, IOException _, UncheckedIOException _ -> ExitCode.FAILED;
      default -> {
        failure.printStackTrace(command.getErr());
        yield ExitCode.FAILED;
      }
    };
  }

  static String describe(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case UncheckedIOException e when e.getCause() != null -> describe(e.getCause());
      case JacksonException e when e.getCause() != null -> describe(e.getCause());
      case JacksonException e -> e.getOriginalMessage();
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
