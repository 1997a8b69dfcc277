package dev.tern.input;

import static dev.tern.input.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real input controllers, and buckets that hardly refill. */
class SharedBudgetTest {
  @Test
  void whatOneControllerServesATenantIsChargedAtAll(@TempDir Path dir) throws IOException {
    var tuning = Map.of("election_timeout_ms", 1000L, "tenant_rate", 1L, "tenant_burst", 100L);
    try (var inputs = new Inputs(dir, 3, tuning)) {
      CheckedApi operator = inputs.api(0);
      for (String tenant : List.of("reader", "mover")) {
        operator.addTenant(tenant);
        String[] ports =
            IntStream.range(0, 2000)
                .mapToObj(i -> put("port", tenant + "/p" + i, "'subnet': 'web'"))
                .toArray(String[]::new);
        operator.change("", ports).ok();
      }

      String reader = operator.issueToken("reader");
      int pages = 0;
      while (operator.as(reader).get("/v1/tenants/reader/ports").status() == 200) {
        assertThat(++pages).as("a page is charged by its size").isLessThan(12);
      }

      // It costs the same though the range stays, since a controller may not know it to.
      String mover = operator.issueToken("mover");
      String web = "/v1/tenants/mover/subnets/web";
      String same = "{'cidr': '" + operator.get(web).ok().get("cidr").asString() + "'}";
      operator.as(mover).send("PATCH", web, same).ok();

      CheckedApi other = inputs.api(1);
      assertThat(triesUntilRefused(() -> other.as(reader).get("/v1/tenants/reader")))
          .isLessThan(30);
      assertThat(triesUntilRefused(() -> other.as(mover).send("PATCH", web, same))).isZero();
      other.as(mover).send("PUT", "/v1/tenants/mover/ports/more", "{'subnet': 'web'}").ok();
    }
  }

  /** Word of what was spent takes a tick and a commit to arrive. */
  private static int triesUntilRefused(Supplier<CheckedApi.Reply> request) {
    int served = 0;
    for (; served < 30; served++) {
      Pause.sleep(Duration.ofMillis(500));
      if (request.get().status() == 429) {
        break;
      }
    }
    return served;
  }
}
