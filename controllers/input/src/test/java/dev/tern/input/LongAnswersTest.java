package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.SmallHeap;
import dev.tern.input.api.CheckedApi;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Short requests that reach very much, at an input controller in a JVM with a small heap. */
@Timeout(300)
class LongAnswersTest {
  @Test
  void noneEndsTheController(@TempDir Path dir) throws IOException {
    assertThat(SmallHeap.run("400m", Child.class, dir.toString())).contains("all were answered");
  }

  static final class Child {
    /** Each letter takes four bytes. */
    private static final String LONG = "\ud801\udc28".repeat(120);

    private Child() {}

    public static void main(String[] args) throws IOException {
      try (var inputs = new Inputs(Path.of(args[0]), 1, Map.of())) {
        CheckedApi api = inputs.api(0);
        api.addTenant("t");
        api.change("", each(16, i -> put("security_group", "t/" + LONG + i, ""))).ok();
        touchManyRules(api);
        countManyRules(api);
        moveManyPorts(api);
      }
      System.out.println("all were answered");
    }

    private static void touchManyRules(CheckedApi api) {
      String rules =
          "'rules': "
              + Collections.nCopies(
                  1000, "{'direction': 'ingress', 'remote_group': '" + LONG + "0'}");
      for (int i = 0; i < 150; i++) {
        api.change("", put("security_group", "t/g" + i, rules)).ok();
      }
      String[] patches = each(150, i -> patch("security_group", "t/g" + i, "'description': 'x'"));
      api.change("?dry_run=true", patches).expect(413);
      assertThat(api.change("", patches).ok().get("resources")).isEmpty();
    }

    private static void countManyRules(CheckedApi api) {
      api.addTenant("wide");
      String[] rules =
          each(
              1000,
              i -> "{'direction': 'ingress', 'protocol': 'tcp', 'port_min': " + (1 + 2 * i) + "}");
      api.change("", put("security_group", "wide/g", "'rules': " + List.of(rules))).ok();
      api.change(
              "",
              each(
                  900,
                  i ->
                      put(
                          "switch",
                          "hv-" + i,
                          "'address': 'tcp:127.0.0.1:1', 'datapath_id': '%016x', 'tunnel_ip': '172.16.%d.%d'"
                              .formatted(1 + i, i / 250, 1 + i % 250))))
          .ok();
      api.change(
              "",
              each(
                  900,
                  i ->
                      put(
                          "port",
                          "wide/p" + i,
                          "'subnet': 'web', 'security_groups': ['g'], 'switch': 'hv-" + i + "'")))
          .ok();
      assertThat(
              api.send("DELETE", "/v1/tenants/wide?cascade=true&dry_run=true", "")
                  .ok()
                  .at("/dry_run/rules_removed")
                  .asLong())
          .isGreaterThan(900_000);
    }

    private static void moveManyPorts(CheckedApi api) {
      String fields =
          "'subnet': 'web', 'security_groups': " + List.of(each(16, i -> "'" + LONG + i + "'"));
      for (int first = 0; first < 10_000; first += 250) {
        int from = first;
        api.change("", each(250, i -> put("port", "t/p" + (from + i), fields))).ok();
      }
      api.change("?dry_run=true", patch("subnet", "t/web", "'cidr': '10.1.0.0/16'")).expect(413);
    }

    private static String patch(String kind, String name, String fields) {
      return put(kind, name, fields).replaceFirst("put", "patch");
    }

    private static String[] each(int count, IntFunction<String> text) {
      return IntStream.range(0, count).mapToObj(text).toArray(String[]::new);
    }
  }
}
