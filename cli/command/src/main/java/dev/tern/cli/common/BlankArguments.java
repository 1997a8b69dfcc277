package dev.tern.cli.common;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * An unset shell variable leaves an argument blank. That must not stand for the default, which may
 * be to save what was only to be tried, or to use every switch.
 */
public final class BlankArguments {
  private BlankArguments() {}

  /** Throws for the first that is blank, typed or from a variable. */
  public static void refuse(CommandLine command) {
    for (ArgSpec arg : command.getCommandSpec().args()) {
      boolean typed = command.getParseResult().matchedArgs().contains(arg);
      List<String> values =
          typed
              ? arg.originalStringValues()
              : List.of(Objects.toString(arg.defaultValue(), "none"));
      if (values.stream().anyMatch(value -> value.replace(',', ' ').isBlank())
          || (typed && endsInEqualsSign(arg, command))) {
        String name = arg instanceof OptionSpec option ? option.longestName() : arg.paramLabel();
        throw new ParameterException(
            command,
            typed
                ? name + " is blank; give a value, or leave it out"
                : "the variable for " + name + " is blank; give a value, or unset it");
      }
    }
  }

  /** The parser has turned such a flag's value into "false" already. */
  private static boolean endsInEqualsSign(ArgSpec arg, CommandLine command) {
    return arg instanceof OptionSpec option
        && Stream.of(option.names())
            .anyMatch(name -> command.getParseResult().originalArgs().contains(name + "="));
  }
}
