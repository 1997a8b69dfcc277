package dev.tern.config.field;

import dev.tern.node.Json;
import java.io.StringWriter;
import tools.jackson.core.JsonGenerator;

/** An immutable value that the API shows as one JSON object. */
public interface JsonWritable {
  void writeTo(JsonGenerator json);

  default String toJson() {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      writeTo(json);
    }
    return text.toString();
  }
}
