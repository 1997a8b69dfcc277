package dev.tern.cli;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.daemon.ExitCode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends a change whose operations stand, one for one, for those in files, and places its refusal.
 */
record FileChange(OperationFiles manifest, ChangeOptions change, OutputOptions output) {
  int submit(List<ObjectNode> ops, @Nullable String key) {
    try (TernClient client = change.connect()) {
      return change.report(output, ops, change.submit(client, ops, key));
    } catch (RefusedException refused) {
      JsonNode problem = refused.problem();
      YamlValue source = manifest.sourceOf(problem);
      if (source == null) {
        throw refused;
      }
      output.print(
          ((ObjectNode) problem).put("file", source.file()).put("line", source.line()), _ -> {});
      output
          .err()
          .println(
              "tern: "
                  + source.place()
                  + ": "
                  + part(problem, "resource")
                  + part(problem, "field")
                  + problem.path("cause").asString(""));
      return refused.status() == 400 ? ExitCode.USAGE : ExitCode.FAILED;
    }
  }

  private static String part(JsonNode problem, String name) {
    return problem.has(name) ? problem.get(name).asString() + ": " : "";
  }
}
