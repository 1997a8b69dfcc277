package dev.tern.config.schema;

import dev.tern.config.field.Fields;
import dev.tern.config.field.JsonWritable;
import dev.tern.config.field.ResourceName;
import tools.jackson.core.JsonGenerator;

/** A resource as one caller may see it, with names for its references. Any thread may print it. */
public record View(ResourceName id, long revision, Fields fields) implements JsonWritable {
  /** For a port. */
  public View withUp(boolean up) {
    return new View(id, revision, fields.with(PortSchema.UP, up));
  }

  /** Whether it shows a port as up, and not as stale. */
  public boolean isUp() {
    return fields.getOr(PortSchema.UP, false) && !fields.getOr(PortSchema.UP_STALE, false);
  }

  /** For a port that was up when it was last heard of. */
  public View withStaleUp() {
    return new View(id, revision, fields.with(PortSchema.UP, true).with(PortSchema.UP_STALE, true));
  }

  @Override
  public void writeTo(JsonGenerator json) {
    writeName(json.writeStartObject(), id);
    fields.writeProperties(json, Schema.of(id.kind()).fields.members());
    json.writeNumberProperty("revision", revision).writeEndObject();
  }

  /** One, and one more for each entry of its lists. What it costs to print follows from this. */
  public int items() {
    return 1 + fields.listEntries();
  }

  /** Writes the members that name a resource. */
  public static void writeName(JsonGenerator json, ResourceName id) {
    json.writeStringProperty("kind", id.kind().toString());
    if (id.kind().inTenant()) {
      json.writeStringProperty("tenant", id.tenant());
    }
    json.writeStringProperty("name", id.name());
  }
}
