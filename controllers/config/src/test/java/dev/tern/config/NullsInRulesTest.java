package dev.tern.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NullsInRulesTest {
  private static Operation patch(String list, String rule) {
    String body =
        "{'ops':[{'op':'patch','kind':'security_group','tenant':'t','name':'g','%s':[{'direction':'ingress',%s}]}]}"
            .formatted(list, rule);
    return OperationParser.change(body.replace('\'', '"').getBytes(UTF_8)).getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'remote_cidr':null",
        "'remote_group':null",
        "'remote_cidr':null,'remote_group':null",
        "'protocol':null",
        "'protocol':'tcp','port_min':null",
        "'protocol':'udp','port_max':null",
        "'protocol':'icmp','icmp_type':null",
        "'protocol':'icmp','icmp_type':3,'icmp_code':null"
      })
  void aNullThatWouldWidenARuleIsRefused(String rule) {
    for (String list : List.of("rules", "add_rules")) {
      assertThatThrownBy(() -> patch(list, rule))
          .isInstanceOfSatisfying(
              Refusal.class,
              refusal -> assertThat(refusal.problem().reason()).startsWith("null would allow"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'remote_cidr':'10.0.0.0/8','remote_group':null",
        "'remote_cidr':null,'remote_group':'g'",
        "'protocol':'tcp','port_min':22,'port_max':null,'icmp_type':null,'icmp_code':null",
        "'protocol':'gre','port_min':null"
      })
  void anyOtherNullCountsAsLeftOut(String rule) {
    assertThat(patch("rules", rule).toJson()).contains("ingress").doesNotContain("null");
  }
}
