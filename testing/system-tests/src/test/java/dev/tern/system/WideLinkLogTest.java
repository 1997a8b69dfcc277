package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.input.InputController;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.6.0 ran out of memory at this log's last entry: a fifth subnet with {@code auto}. */
class WideLinkLogTest {
  @Test
  void itOpensAndGoesOn(@TempDir Path data) throws IOException {
    PathUtils.copyDirectory(
        Cli.ROOT.resolve("testing/system-tests/src/test/resources/stopped-0.6.0"), data);
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports);
      var input = cluster.inputs().getFirst();
      Files.deleteIfExists(NoteFile.pathOf(input));
      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, input.name(), data, false);
          var client =
              new TernClient(Deployment.access(cluster, SoleInput.TOKEN), Duration.ofSeconds(60))) {
        assertThat(client.get("/v1/tenants/shop/subnets").findValuesAsString("cidr6"))
            .containsExactly(
                "2001:db8:e8aa:a56f::/64",
                "2001:db8:94b9:31ae::/64",
                "2001:db8:bbc7:1d83::/64",
                "2001:db8:d525:9513::/64",
                "2001:db8:8000::/64");
        client.change(List.of(Ledger.create("newer")));
      }
    }
  }
}
