package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.input.InputController;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Ports;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The data folder is 0.1.0's, from experiments/wide-tenants/upgrade.py. It has no snapshot. Its log
 * creates 12,000 ports on 1,000 switches and moves their subnet, each past the limit on a change
 * that came later.
 */
class WideChangeTest {
  private static final Path FOLDER =
      Cli.ROOT.resolve("testing/system-tests/src/test/resources/wide-0.1.0.zip");
  private static final String DELETE = "/v1/tenants/wide?cascade=true";
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Test
  void whatAnOlderReleaseSavedStaysAndCanBeDeleted(@TempDir Path data) throws IOException {
    try (var zip = FileSystems.newFileSystem(FOLDER);
        Ports ports = Ports.reserve(SoleInput.PORTS)) {
      PathUtils.copyDirectory(zip.getPath("/"), data);
      var cluster = SoleInput.cluster(ports);
      var input = cluster.inputs().getFirst();
      Files.deleteIfExists(NoteFile.pathOf(input));

      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, input.name(), data, false);
          var client = new TernClient(Deployment.access(cluster, SoleInput.TOKEN), PATIENCE)) {
        assertThat(client.get("/v1/tenants/wide/ports/p11999").path("ip").asString())
            .startsWith("10.9.");
        SoleInput.finishUpgrade(cluster, client);
        client.call("DELETE", DELETE, null);
        assertThat(client.get("/v1/tenants").path("items")).isEmpty();
      }
    }
  }
}
