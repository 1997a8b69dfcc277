package dev.tern.input.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tern.config.parse.OperationParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the document lets a generated client send. {@link CheckedApi} checks the answers. */
class ApiDocumentTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | put    | port           | 'subnet':'s','switch':null,'security_groups':['g']
          false | put    | port           | 'switch':'hv'
          false | put    | port           | 'subnet':'s','cidr':'10.0.0.0/24'
          true  | patch  | port           | 'switch':null,'if_revision':3
          false | patch  | port           | 'subnet':null
          false | patch  | port           | 'enabled':'yes'
          false | patch  | port           | 'ofport':0
          true  | patch  | security_group | 'rules':[{'direction':'egress','protocol':null}]
          false | patch  | security_group | 'rules':[{'protocol':'tcp'}]
          false | put    | router         | 'routes':[{'destination':'0.0.0.0/0'}]
          true  | patch  | tenant         | 'quota':{'ports':null,'networks':3}
          false | patch  | tenant         | 'quota':{'switches':3}
          true  | delete | tenant         | 'cascade':true
          false | delete | network        | 'cascade':true
          false | delete | port           | 'subnet':'s'
          """)
  void anOperationFitsIfTheParserTakesIt(boolean valid, String verb, String kind, String fields) {
    String tenant = kind.equals("tenant") ? "" : "'tenant':'t',";
    String op = "{'op':'%s','kind':'%s',%s'name':'n',%s}".formatted(verb, kind, tenant, fields);
    byte[] body = ("{'ops':[" + op + "]}").replace('\'', '"').getBytes(UTF_8);
    assertThat(catchThrowable(() -> OperationParser.change(body)) == null).isEqualTo(valid);
    assertThat(CheckedApi.fits("Operation", op)).isEqualTo(valid);
  }

  @Test
  void aPatchIsTyped() {
    assertThat(CheckedApi.fits("SubnetPatch", "{'router':null}")).isTrue();
    assertThat(CheckedApi.fits("SubnetPatch", "{'router':7}")).isFalse();
    assertThat(CheckedApi.fits("SubnetPatch", "{'cidr':null}")).isFalse();
  }

  @Test
  void everyReferenceResolves() {
    assertThat(CheckedApi.DOCUMENT.findValuesAsString("$ref"))
        .isNotEmpty()
        .noneMatch(ref -> CheckedApi.DOCUMENT.at(ref.substring(1)).isMissingNode());
  }
}
