package dev.tern.cli.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DiffTest {
  @Test
  void aNetworkThatOpensToAllDoesNotReadAsOneThatCloses() {
    assertThat(lines("'tenants': ['bank']", "")).containsExactly("tenants: bank -> (all)");
    assertThat(lines("'tenants': []", "")).containsExactly("tenants: - -> (all)");
    assertThat(lines("", "'tenants': ['bank']")).containsExactly("tenants: (all) -> bank");
    assertThat(lines("'tenants': ['bank']", "'tenants': []")).containsExactly("tenants: - bank");
  }

  @Test
  void aRuleShowsItsFamily() {
    String ssh =
        "'rules': [{'direction': 'ingress', 'protocol': 'tcp', 'port_min': 22, 'port_max': 22";
    assertThat(lines(ssh + "}]", ssh + ", 'family': 'ipv6'}]"))
        .containsExactly("rules: - ingress tcp/22", "rules: + ingress ipv6 tcp/22");
  }

  @Test
  void noShortFormHidesAMemberThatItDoesNotKnow() {
    assertThat(
            lines(
                "",
                """
                'rules': [{'direction': 'egress', 'novel': 1}],
                'routes': [{'destination': '::/0', 'nexthop': 'fd00::5', 'novel': 2}],
                'listeners': [{'protocol': 'tcp', 'port': 80, 'target_port': 81, 'novel': 3}]
                """))
        .containsExactly(
            "rules: + egress all novel=1",
            "routes: + ::/0 via fd00::5 novel=2",
            "listeners: + tcp/80 to 81 novel=3");
  }

  private static List<String> lines(String before, String after) {
    var out = new StringWriter();
    new Diff(resource(before), resource(after)).print(new PrintWriter(out));
    return out.toString().lines().skip(1).map(String::strip).toList();
  }

  private static JsonNode resource(String fields) {
    String text = "{'kind': 'external_network', 'name': 'corp'" + (fields.isEmpty() ? "" : ", ");
    return Json.MAPPER.readTree((text + fields + "}").replace('\'', '"'));
  }
}
