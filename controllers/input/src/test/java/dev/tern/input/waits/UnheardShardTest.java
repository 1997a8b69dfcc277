package dev.tern.input.waits;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.Inputs;
import dev.tern.input.api.CheckedApi;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No chassis controller runs, so only the log tells which switches may lack a change. */
class UnheardShardTest {
  private static final String SWITCH =
      "'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000a1', 'tunnel_ip': '192.0.2.1'";

  @Test
  void aSwitchThatIsRegisteredAgainIsNeverOverlooked(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of())) {
      CheckedApi api = inputs.api(0);
      api.change("", put("switch", "hv", SWITCH)).ok();
      api.addTenant("t");
      api.change("", put("port", "t/p", "'subnet': 'web', 'switch': 'hv'")).ok();
      String left =
          "/v1/groups/" + api.send("DELETE", "/v1/tenants/t/ports/p", "").ok().get("group");
      var over = new CountDownLatch(1);
      Runnable read =
          () -> {
            while (over.getCount() > 0) {
              assertThat(api.get(left).ok().get("installed").asBoolean()).isFalse();
            }
          };
      List<CompletableFuture<Void>> readers =
          Stream.generate(() -> CompletableFuture.runAsync(read, Thread::startVirtualThread))
              .limit(8)
              .toList();
      try {
        for (int round = 0; round < 150; round++) {
          api.send("DELETE", "/v1/switches/hv", "").ok();
          api.change("", put("switch", "hv", SWITCH)).ok();
        }
      } finally {
        over.countDown();
      }
      readers.forEach(CompletableFuture::join);
    }
  }
}
