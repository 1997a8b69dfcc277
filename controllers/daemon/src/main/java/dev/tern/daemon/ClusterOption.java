package dev.tern.daemon;

import dev.tern.node.ClusterFile;
import dev.tern.node.Suggestions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;

/** The {@code --cluster} option. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  public Path file = Path.of(ClusterFile.USUAL_NAME);

  /** The file, with a relative {@code tls} folder taken from the file's own. */
  public ClusterFile read() {
    if (Files.isDirectory(file) || Files.notExists(file)) {
      throw new IllegalArgumentException(
          file
              + " is not a file; --cluster takes the "
              + ClusterFile.USUAL_NAME
              + " from 'tern init'");
    }
    ClusterFile saved;
    try {
      saved = ClusterFile.read(file);
    } catch (UnrecognizedPropertyException e) {
      String name = e.getPropertyName();
      List<String> known = e.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
      throw new IllegalArgumentException(
          file
              + ": "
              + Suggestions.quote(name)
              + " is not a field here"
              + Suggestions.choices(name, known),
          e);
    } catch (ValueInstantiationException e) {
      // The parser has read on by then, so its line would mislead.
      throw new IllegalArgumentException(file + ": " + Failures.describe(e), e);
    } catch (JacksonException e) {
      var place = e.getLocation();
      String line = place == null || place.getLineNr() < 1 ? "" : ":" + place.getLineNr();
      throw new IllegalArgumentException(file + line + ": " + Failures.describe(e), e);
    }
    saved.requireDistinctPorts();
    String tls = saved.tls();
    return new ClusterFile(
        saved.format(),
        saved.operatorTokenSha256(),
        tls == null ? null : file.toAbsolutePath().resolveSibling(tls).toString(),
        saved.plaintext(),
        saved.inputs(),
        saved.logical(),
        saved.chassis(),
        saved.tuning());
  }
}
