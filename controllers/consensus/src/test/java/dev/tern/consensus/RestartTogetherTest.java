package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a member that is not ready may offer its state. Its snapshot is kept from loading. */
class RestartTogetherTest {
  @Test
  void onlyOneThatHearsAMajorityAndIsAsFarAsThatMayOfferItsState(@TempDir Path root)
      throws IOException {
    try (var members =
        new Members(root, Map.of("snapshot_after_bytes", 1024L), "a", "b", "c").found()) {
      members.await(
          "snapshots",
          () -> {
            members.save("a", "x".repeat(500));
            return List.of("a", "b", "c").stream()
                .allMatch(
                    name -> members.part(name, "applier", Applier.class).snapshotEnd().index() > 1);
          });
      members.stop("c");
      members.awaitReady();
      for (int i = 0; i < 100; i++) {
        members.save("a", "y");
      }
      List<String> rest = members.followers();
      members.stop(rest.getFirst());
      members.stop(members.running.keySet().toArray(String[]::new));

      members.mayLoad = new CompletableFuture<>();
      try {
        members.start("a");
        members.awaitWaiting("a", "majority");
        assertThat(members.log("a").restartsWithAll()).isFalse();

        members.start("b", "c");
        members.await("the offer", () -> members.log("a").restartsWithAll());
        assertThat(members.log("a").ready()).isFalse();
        members.await("c's links", () -> members.log("c").voters().size() == 3);
        assertThat(members.log("c").restartsWithAll()).isFalse();
      } finally {
        members.mayLoad.complete(null);
      }
      members.awaitReady();
      assertThat(members.log("a").restartsWithAll()).isFalse();
    }
  }
}
