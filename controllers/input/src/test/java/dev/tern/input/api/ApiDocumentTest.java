package dev.tern.input.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Form;
import dev.tern.config.field.Refusal;
import dev.tern.config.parse.NullsInRules;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/** What the document lets a generated client send. {@link CheckedApi} checks the answers. */
class ApiDocumentTest {
  private static final List<JsonNode> SAMPLES =
      Json.MAPPER
          .readTree(
              """
              [null, true, false, -1, 0, 1, 1.5, 256, 1500, 70000, "", "x", "-x", "a/b", "\u00e9", "%s",
               "10.0.0.1", "10.0.0.0/24", "02:00:00:00:00:01", "00000000000000aa", "tcp:host:1",
               [], {}, {"a": "b"}, {"a": null}, {"a": 1}, {"-": "b"}, {"a": "b,c"}]"""
                  .formatted("x".repeat(9000)))
          .valueStream()
          .toList();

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
          false | patch  | security_group | 'rules':[{'direction':'egress','protocol':null}]
          false | put    | security_group | 'rules':[{'direction':'egress','protocol':'icmp','port_min':1}]
          true  | put    | security_group | 'rules':[{'direction':'egress','protocol':6,'port_min':1}]
          false | put    | security_group | 'rules':[{'direction':'egress','protocol':1,'icmp_code':1}]
          false | put    | security_group | 'rules':[{'direction':'egress','remote_group':'g','remote_cidr':'10.0.0.0/8'}]
          true  | patch  | port           | 'clear':['switch']
          false | patch  | port           | 'clear':['subnet']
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
    assertThat(isTaken(op)).isEqualTo(valid);
    assertThat(CheckedApi.fits("Operation", op)).isEqualTo(valid);
  }

  private static boolean isTaken(String op) {
    byte[] body = ("{'ops':[" + op + "]}").replace('\'', '"').getBytes(UTF_8);
    try {
      return NullsInRules.widening(OperationParser.change(body)).isEmpty();
    } catch (Refusal _) {
      return false;
    }
  }

  /** Each member at any depth gets each sample, and is left out. */
  @ParameterizedTest
  @EnumSource(Kind.class)
  void soItIsForEveryMemberOfEveryOperation(Kind kind) {
    List<String> differing = new ArrayList<>();
    for (JsonNode choice : CheckedApi.DOCUMENT.at("/components/schemas/Operation/oneOf")) {
      String name = choice.get("$ref").asString().replaceFirst(".*/", "");
      JsonNode schema = CheckedApi.DOCUMENT.at("/components/schemas/" + name);
      if (schema.at("/properties/kind/enum/0").asString().equals(kind.toString())) {
        List<JsonNode> ops = variants(schema);
        assertThat(ops).anyMatch(op -> isTaken(op.toString()));
        for (JsonNode op : ops) {
          boolean fits = CheckedApi.fits(name, op.toString());
          if (fits != isTaken(op.toString()) && (fits || !isForgiven(op))) {
            differing.add((fits ? "refused: " : "taken: ") + op);
          }
        }
      }
    }
    assertThat(differing).isEmpty();
  }

  /** The parser also takes a null in a list's entry, where it cannot widen a rule. */
  private static boolean isForgiven(JsonNode op) {
    return op.valueStream()
        .filter(JsonNode::isArray)
        .flatMap(JsonNode::valueStream)
        .flatMap(JsonNode::valueStream)
        .anyMatch(JsonNode::isNull);
  }

  private static List<JsonNode> variants(JsonNode schema) {
    List<JsonNode> all = new ArrayList<>(SAMPLES);
    if (schema.has("items")) {
      variants(schema.get("items"))
          .forEach(item -> all.add(Json.MAPPER.createArrayNode().add(item)));
    }
    schema.path("enum").forEach(all::add);
    if (schema.has("properties")) {
      ObjectNode least = Json.MAPPER.createObjectNode();
      schema
          .path("required")
          .forEach(
              name ->
                  least.set(name.asString(), valid(schema.get("properties").get(name.asString()))));
      all.add(least.deepCopy().put("unknown", 1));
      schema
          .get("properties")
          .forEachEntry(
              (name, member) -> {
                all.add(least.deepCopy().without(name));
                variants(member).forEach(value -> all.add(least.deepCopy().set(name, value)));
              });
    }
    return all;
  }

  private static JsonNode valid(JsonNode schema) {
    return variants(schema).stream()
        .filter(value -> CheckedApi.fits(schema, value))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aPatchIsTyped() {
    assertThat(CheckedApi.fits("SubnetPatch", "{'router':null}")).isTrue();
    assertThat(CheckedApi.fits("SubnetPatch", "{'router':7}")).isFalse();
    assertThat(CheckedApi.fits("SubnetPatch", "{'cidr':null}")).isFalse();
    assertThat(CheckedApi.fits("SubnetPatch", "{'ruoter':'r'}")).isFalse();
    assertThat(CheckedApi.fits("SubnetPatch", "{'name':'s','revision':3}")).isTrue();
  }

  /** A generated client that fills in a null for one member then does so for this one too. */
  @Test
  void anObjectThatTakesANullTakesOneForItsListToClear() {
    List<JsonNode> onlyAnswered =
        CheckedApi.DOCUMENT
            .at("/components/schemas/Resource/discriminator/mapping")
            .valueStream()
            .map(ref -> CheckedApi.DOCUMENT.at(ref.asString().substring(1) + "/properties"))
            .toList();
    assertThat(CheckedApi.DOCUMENT.findValues("properties"))
        .filteredOn(members -> !onlyAnswered.contains(members))
        .filteredOn(
            members ->
                members
                    .valueStream()
                    .anyMatch(member -> CheckedApi.fits(member, NullNode.instance)))
        .isNotEmpty()
        .allMatch(
            members ->
                members.has("clear") && CheckedApi.fits(members.get("clear"), NullNode.instance));
  }

  /** Otherwise a generated Java client sends an empty one unasked. */
  @ParameterizedTest
  @EnumSource(Kind.class)
  void everyListInAPatchMayBeNull(Kind kind) {
    assertThat(Schema.of(kind).describe(Form.PATCH).get("properties"))
        .allMatch(member -> !member.has("items") || CheckedApi.fits(member, NullNode.instance));
  }

  /** Otherwise it reads a missing list as an empty one, and writes that back. */
  @ParameterizedTest
  @ValueSource(strings = {"ExternalNetwork/properties/tenants", "Port/properties/earlier_sources"})
  void soMayAListThatAnAnswerCanLack(String list) {
    assertThat(CheckedApi.DOCUMENT.at("/components/schemas/" + list + "/type"))
        .map(JsonNode::asString)
        .containsExactly("array", "null");
  }

  @Test
  void everyReferenceResolves() {
    assertThat(CheckedApi.DOCUMENT.findValuesAsString("$ref"))
        .isNotEmpty()
        .noneMatch(ref -> CheckedApi.DOCUMENT.at(ref.substring(1)).isMissingNode());
  }
}
