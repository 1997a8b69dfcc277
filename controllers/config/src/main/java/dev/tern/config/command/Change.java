package dev.tern.config.command;

import dev.tern.config.field.JsonWritable;
import dev.tern.config.schema.Operation;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Operations that are applied whole or not at all. */
public record Change(List<Operation> ops, @Nullable String idempotencyKey) implements JsonWritable {
  @Override
  public void writeTo(JsonGenerator json) {
    writeMembers(json.writeStartObject());
    json.writeEndObject();
  }

  public void writeMembers(JsonGenerator json) {
    json.writeArrayPropertyStart("ops");
    ops.forEach(op -> op.writeTo(json));
    json.writeEndArray();
    if (idempotencyKey != null) {
      json.writeStringProperty("idempotency_key", idempotencyKey);
    }
  }

  /** Writes a form several times smaller than the JSON or the objects. */
  public static void encode(ByteBuf out, Change change) {
    Wire.writeList(out, change.ops, Operation::encode);
    out.writeBoolean(change.idempotencyKey != null);
    if (change.idempotencyKey != null) {
      Wire.writeString(out, change.idempotencyKey);
    }
  }

  public static Change decode(ByteBuf in) {
    return decodeAfter(Wire.readList(in, Operation::decode), in);
  }

  /** Reads the rest of a change whose operations have been read. */
  static Change decodeAfter(List<Operation> ops, ByteBuf in) {
    return new Change(ops, in.readBoolean() ? Wire.readString(in) : null);
  }
}
