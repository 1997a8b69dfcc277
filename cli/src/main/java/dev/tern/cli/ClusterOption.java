package dev.tern.cli;

import dev.tern.launcher.Deployment;
import dev.tern.node.ClusterFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** The {@code --cluster} option. */
final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  Path file = Path.of(Deployment.FILE);

  /** The file, with a relative {@code tls} folder taken from the file's own. */
  ClusterFile read() {
    ClusterFile saved;
    try {
      saved = ClusterFile.read(file);
    } catch (JacksonException e) {
      var place = e.getLocation();
      String where = place == null ? "" : file + ":" + place.getLineNr() + ": ";
      throw new IllegalArgumentException(where + Failures.describe(e), e);
    }
    Deployment.requireDistinctPorts(saved);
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
