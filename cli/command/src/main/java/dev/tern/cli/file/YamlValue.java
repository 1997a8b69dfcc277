package dev.tern.cli.file;

import dev.tern.cli.common.KindName;
import dev.tern.config.field.Form;
import dev.tern.config.field.Limits;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Avoided;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.node.Suggestions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A value in a YAML or JSON file, with its place. A scalar takes its type from its field and not
 * from its looks, so {@code name: 007} and {@code datapath_id: 0000000000000010} stay text.
 *
 * @param line of the value's key if it has one, counted from 1
 */
public record YamlValue(String file, int line, Node node, int depth) {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final Map<Kind, JsonNode> OPERATIONS =
      Arrays.stream(Kind.values()).collect(Collectors.toMap(kind -> kind, YamlValue::operation));
  private static final Pattern COMMENT = Pattern.compile("(^|[\\s,\\[{])/[/*]");
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\x7F-\\x9F\\uFFFE\\uFFFF]");
  private static final Set<String> FREE_TEXT = Set.of("description", "labels");
  private static final Set<String> YES = Set.of("true", "yes", "on");
  private static final Set<String> NO = Set.of("false", "no", "off");

  static List<YamlValue> documents(String file, InputStream in) throws IOException {
    List<YamlValue> documents = new ArrayList<>();
    String text = "";
    try {
      text = new YamlUnicodeReader(in).readAllAsString();
      boolean json = text.stripLeading().startsWith("{") || text.stripLeading().startsWith("[");
      String yaml = json ? asYaml(text) : text;
      MergeKeys.repeated(yaml, settings(yaml))
          .ifPresent(
              line -> {
                throw new IllegalArgumentException(
                    file
                        + ":"
                        + line
                        + ": '<<' was given already; is a '-' missing? To merge two, write <<: [*a, *b]");
              });
      new Compose(settings(yaml))
          .composeAllFromString(yaml)
          .forEach(node -> documents.add(new YamlValue(file, lineOf(node), node, 0)));
    } catch (MarkedYamlEngineException e) {
      List<String> lines = text.lines().toList();
      int last = e.getProblemMark().map(Mark::getLine).orElse(0);
      int first = e.getContextMark().map(Mark::getLine).orElse(last);
      for (int i = 0; i <= last && i < lines.size(); i++) {
        String slip = slip(lines.get(i).replaceAll("\"[^\"]*\"|'[^']*'|(^| )#.*", ""));
        if (slip != null && (i >= first - 1 || lines.get(i).strip().startsWith("/"))) {
          throw new IllegalArgumentException(file + ":" + (i + 1) + ": " + slip, e);
        }
      }
      String line = e.getProblemMark().map(mark -> ":" + (mark.getLine() + 1)).orElse("");
      String context =
          e.getContextMark()
              .map(mark -> " (" + e.getContext() + " from line " + (mark.getLine() + 1) + ")")
              .orElse("");
      String snippet = e.getProblemMark().map(mark -> "\n" + mark.createSnippet()).orElse("");
      throw new IllegalArgumentException(
          file + line + ": not valid YAML or JSON: " + e.getProblem() + context + snippet, e);
    } catch (YamlEngineException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + ": it is not UTF-8 text; save it as UTF-8", e);
    }
    return documents;
  }

  /** The library overruns a buffer that ends within a surrogate pair, so one holds all the text. */
  private static LoadSettings settings(String text) {
    return LoadSettings.builder()
        .setSchema(new CoreSchema())
        .setCodePointLimit(Integer.MAX_VALUE)
        .setMaxAliasesForCollections(Limits.RESOURCES_PER_CHANGE)
        .setBufferSize(text.length() + 1)
        .build();
  }

  /** JSON is YAML, except that it may be indented with tabs, and need not escape as much. */
  private static String asYaml(String json) {
    return UNPRINTABLE
        .matcher(json.replace('\t', ' '))
        .replaceAll(found -> "\\\\u%04X".formatted((int) found.group().charAt(0)));
  }

  /** What is wrong with unquoted text that looks right to its writer, if anything is. */
  private static @Nullable String slip(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c > ' ' && Character.isSpaceChar(c)) {
        return "this line has a no-break space or the like (U+%04X); type a plain space instead"
            .formatted((int) c);
      }
    }
    return text.contains("/") && COMMENT.matcher(text).find()
        ? "'//' and '/*' start no comment in YAML or JSON; remove it, or use '#'"
        : null;
  }

  private void checkSlip() {
    String slip =
        node instanceof ScalarNode scalar && scalar.isPlain() ? slip(scalar.getValue()) : null;
    if (slip != null) {
      throw error(slip);
    }
  }

  boolean isList() {
    return node instanceof SequenceNode;
  }

  boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  String text() {
    if (!(node instanceof ScalarNode scalar)) {
      throw error("expected text, not a list or an object");
    }
    return scalar.getValue();
  }

  /** Empty unless this is a list. */
  List<YamlValue> items() {
    return node instanceof SequenceNode list
        ? list.getValue().stream().map(item -> child(item, item)).toList()
        : List.of();
  }

  /** Empty unless this is an object. */
  Map<String, YamlValue> members() {
    Map<String, YamlValue> members = new LinkedHashMap<>();
    for (NodeTuple member :
        node instanceof MappingNode object ? object.getValue() : List.<NodeTuple>of()) {
      YamlValue key = child(member.getKeyNode(), member.getKeyNode());
      key.checkSlip();
      YamlValue first = members.put(key.text(), child(member.getKeyNode(), member.getValueNode()));
      if (first != null) {
        throw key.error(
            Suggestions.quote(key.text())
                + " was given already on line "
                + first.line
                + "; is a '-' or '---' missing before a new resource?");
      }
    }
    return members;
  }

  /** Follows a path such as {@code rules[2].port_min} as far as it was written. */
  YamlValue nearest(String path) {
    YamlValue at = this;
    for (String step : path.split("[.\\[\\]]+", -1)) {
      boolean index = step.matches("[0-9]{1,9}") && Integer.parseInt(step) < at.items().size();
      at = index ? at.items().get(Integer.parseInt(step)) : at.members().getOrDefault(step, at);
    }
    return at;
  }

  /** Takes this for an operation, whose kind tells the types of its fields. */
  JsonNode toJson() {
    YamlValue kind = members().get("kind");
    String typed = kind != null && kind.node instanceof ScalarNode ? kind.text() : "";
    return toJson(KindName.find(typed).map(OPERATIONS::get).orElse(JSON.missingNode()), "");
  }

  public String place() {
    return file + ":" + line;
  }

  IllegalArgumentException error(String cause) {
    return new IllegalArgumentException(place() + ": " + cause);
  }

  private static JsonNode operation(Kind kind) {
    ObjectNode schema = Schema.of(kind).describe(Form.SAVED);
    ObjectNode properties = schema.withObjectProperty("properties");
    if (properties.has("rules")) {
      properties
          .set("add_rules", properties.get("rules"))
          .set("remove_rules", properties.get("rules"));
    }
    if (properties.has("members")) {
      properties
          .set("add_members", properties.get("members"))
          .set("remove_members", properties.get("members"));
    }
    // An address among them is no number, and stays text.
    properties.putObject(Avoided.MEMBER).putObject("items").put("type", "integer");
    properties.putObject("if_revision").put("type", "integer");
    properties.putObject("revision").put("type", "integer");
    properties.putObject("cascade").put("type", "boolean");
    return schema;
  }

  /** The path is such as {@code rules[].protocol}. */
  private JsonNode toJson(JsonNode schema, String path) {
    if (node instanceof MappingNode) {
      ObjectNode object = JSON.objectNode();
      members()
          .forEach(
              (key, value) ->
                  object.set(
                      key,
                      value.toJson(
                          schema.path("properties").path(key),
                          path.isEmpty() ? key : path + "." + key)));
      return object;
    }
    if (isList()) {
      return JSON.arrayNode()
          .addAll(
              items().stream()
                  .map(item -> item.toJson(schema.path("items"), path + "[]"))
                  .toList());
    }
    int dot = path.indexOf('.');
    if (!FREE_TEXT.contains(dot < 0 ? path : path.substring(0, dot))) {
      checkSlip();
    }
    if (isNull()) {
      checkMeant(schema, path);
      return text().isEmpty() && schema.has("items") ? JSON.arrayNode() : JSON.nullNode();
    }
    String word = text().strip().toLowerCase(Locale.ROOT);
    String type = schema.path("type").asString("");
    if (type.equals("integer") && word.matches("[1-9][0-9]{0,2}\\.000")) {
      throw error(
          "%s may mean %s or %s; write it without the dot"
              .formatted(word, word.replace(".000", ""), word.replace(".", "")));
    }
    if (type.equals("integer") && word.matches("[-+]?[0-9]{1,18}(\\.0+)?")) {
      return JSON.numberNode(Long.parseLong(word.replaceFirst("\\..*", "")));
    }
    return type.equals("boolean") && (YES.contains(word) || NO.contains(word))
        ? JSON.booleanNode(YES.contains(word))
        : JSON.stringNode(text());
  }

  /**
   * A template whose variable is unset leaves a blank, or in JSON a null. Read as "left out", that
   * would mean any address, any port or no limit. Only an empty list or note is harmless, and a
   * blank list is sent as an empty one, since a null one may stand for everyone.
   */
  private void checkMeant(JsonNode schema, String path) {
    if (OperationParser.GUARDS.contains(path)) {
      throw error(path + " has no value; give one, or leave it out");
    }
    boolean inList = path.contains("[]");
    if (inList || (text().isEmpty() && !schema.has("items") && !FREE_TEXT.contains(path))) {
      throw error(
          path.replace("[]", "")
              + " has no value; give one, or "
              + (inList
                  ? "leave it out. In a rule, what is left out matches everything"
                  : "leave it out, or write null"));
    }
  }

  private YamlValue child(Node placedAt, Node value) {
    if (depth >= Limits.JSON_DEPTH) {
      throw error("this nests too deeply, or an alias refers to itself");
    }
    return new YamlValue(file, lineOf(placedAt), value, depth + 1);
  }

  private static int lineOf(Node node) {
    return node.getStartMark().map(Mark::getLine).orElse(0) + 1;
  }
}
