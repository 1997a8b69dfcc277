package dev.tern.config.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Problem;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NullsInRulesTest {
  private static Optional<Problem> patch(String list, String rule) {
    String body =
        "{'ops':[{'op':'patch','kind':'security_group','tenant':'t','name':'g','%s':[{'direction':'ingress',%s}]}]}"
            .formatted(list, rule);
    return NullsInRules.widening(OperationParser.change(body.replace('\'', '"').getBytes(UTF_8)));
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
      Problem problem = patch(list, rule).orElseThrow();
      assertThat(problem.reason()).startsWith("null would allow");
      assertThat(problem.field()).startsWith(list + "[0].");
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
    assertThat(patch("rules", rule)).isEmpty();
  }
}
