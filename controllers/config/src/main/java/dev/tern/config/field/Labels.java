package dev.tern.config.field;

import static dev.tern.config.field.Refusal.invalid;
import static dev.tern.node.Suggestions.quote;

import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A resource's labels, or a merge patch of them.
 *
 * @param values never changed. In a patch, null removes a label
 */
public record Labels(SortedMap<String, @Nullable String> values) {
  public static final Labels NONE = new Labels(new TreeMap<>());

  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_./-]{0,127}");

  public static final ValueType<Labels> TYPE =
      new ValueType<>(
          Labels::parse,
          Labels::print,
          Labels::encode,
          Labels::decode,
          Labels::describe,
          _ -> FeatureLevel.FIRST);

  /** Reads {@code key=value} or {@code key}, or several with commas, of which all must hold. */
  public static Predicate<Labels> selector(String text) {
    Predicate<Labels> all = _ -> true;
    for (String term : text.split(",", -1)) {
      String[] parts = term.split("=", 2);
      String key = key(parts[0].strip());
      String value = parts.length == 1 ? null : parts[1].strip();
      all =
          all.and(
              value == null
                  ? labels -> labels.values.containsKey(key)
                  : labels -> value.equals(labels.values.get(key)));
    }
    return all;
  }

  /** The result shares what stays, so a run of patches takes time for their own labels only. */
  Labels patched(Labels patch) {
    TreePMap<String, String> merged =
        values instanceof TreePMap<String, String> shared ? shared : TreePMap.fromSortedMap(values);
    for (var label : patch.values.entrySet()) {
      merged =
          label.getValue() == null
              ? merged.minus(label.getKey())
              : merged.plus(label.getKey(), label.getValue());
    }
    return new Labels(merged);
  }

  public int length() {
    int length = 0;
    for (var label : values.entrySet()) {
      length += label.getKey().length() + Objects.toString(label.getValue(), "").length();
    }
    return length;
  }

  public void checkSize() {
    if (values.size() > Limits.LABELS || length() > Limits.LABELS_LENGTH) {
      throw new Refusal(
          Problem.Code.TOO_LARGE,
          "a resource has at most "
              + Limits.LABELS
              + " labels, of "
              + Limits.LABELS_LENGTH
              + " characters in all");
    }
  }

  private static String key(String text) {
    if (!KEY.matcher(text).matches()) {
      throw invalid(
          quote(text)
              + " is not a label's key: use up to 128 ASCII letters, digits, '_', '.', '/' and '-', and start with a letter or a digit");
    }
    return text;
  }

  private static Labels parse(JsonNode node) {
    if (!node.isObject()) {
      throw ValueType.mismatch("an object such as {\"app\": \"shop\"}", node);
    }
    SortedMap<String, @Nullable String> values = new TreeMap<>();
    for (var label : node.properties()) {
      String key = key(label.getKey());
      try {
        values.put(key, label.getValue().isNull() ? null : value(label.getValue()));
      } catch (Refusal refusal) {
        throw refusal.in(key);
      }
    }
    var labels = new Labels(values);
    labels.checkSize();
    return labels;
  }

  private static String value(JsonNode node) {
    String value = ValueType.string(node).strip();
    if (value
        .codePoints()
        .anyMatch(
            c ->
                c == ','
                    || Character.isISOControl(c)
                    || Character.getType(c) == Character.SURROGATE)) {
      throw invalid("a label's value has no commas or control characters");
    }
    return value;
  }

  private static void print(JsonGenerator json, Labels labels) {
    json.writeStartObject();
    labels.values.forEach(json::writeStringProperty);
    json.writeEndObject();
  }

  private static void encode(ByteBuf out, Labels labels) {
    Wire.writeList(
        out,
        labels.values.entrySet(),
        (to, label) -> {
          Wire.writeString(to, label.getKey());
          String value = label.getValue();
          to.writeBoolean(value != null);
          if (value != null) {
            Wire.writeString(to, value);
          }
        });
  }

  private static Labels decode(ByteBuf in) {
    SortedMap<String, @Nullable String> values = new TreeMap<>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      values.put(Wire.readString(in), in.readBoolean() ? Wire.readString(in) : null);
    }
    return new Labels(values);
  }

  private static ObjectNode describe(Form form) {
    ObjectNode schema = Json.MAPPER.createObjectNode().put("type", "object");
    schema.put("maxProperties", Limits.LABELS);
    schema.putObject("propertyNames").put("pattern", "^" + KEY + "$");
    ObjectNode value = schema.putObject("additionalProperties");
    value.put("maxLength", Limits.LABELS_LENGTH - 1).put("pattern", "^[^,]*$");
    if (form == Form.SAVED) {
      value.put("type", "string");
    } else {
      value.putArray("type").add("string").add("null");
    }
    return schema;
  }
}
