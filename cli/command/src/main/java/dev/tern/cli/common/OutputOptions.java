package dev.tern.cli.common;

import dev.tern.node.Json;
import dev.tern.node.Suggestions;
import java.io.PrintWriter;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** The {@code -o} option. Results go to standard output, and progress to standard error. */
public final class OutputOptions {
  enum Format {
    TEXT,
    JSON,
    YAML
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FORMAT",
      description = "text (default), json or yaml.")
  Format format = Format.TEXT;

  public PrintWriter out() {
    return command.commandLine().getOut();
  }

  public PrintWriter err() {
    return command.commandLine().getErr();
  }

  /** One line on standard error. */
  public void warn(String text) {
    err().println("tern: " + Suggestions.printable(text));
    err().flush();
  }

  /** Prints a result as JSON or YAML, or lets {@code asText} print it for people. */
  public void print(Object result, Consumer<PrintWriter> asText) {
    switch (format) {
      case TEXT -> asText.accept(out());
      case JSON ->
          out().println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(result));
      case YAML -> {
        JsonNode tree = Json.MAPPER.valueToTree(result);
        var yaml = YAMLMapper.builder().disable(YAMLWriteFeature.WRITE_DOC_START_MARKER).build();
        out().print(yaml.writeValueAsString(tree));
      }
    }
    out().flush();
  }
}
