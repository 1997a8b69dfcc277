package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/**
 * One step of a change, well formed but not yet checked against the state.
 *
 * @param ifRevision the revision that the resource must have, 0 if it must not exist, or {@link
 *     #ANY_REVISION}
 */
public record Operation(
    Verb verb, ResourceName target, long ifRevision, boolean cascade, Fields fields)
    implements JsonWritable {
  public static final long ANY_REVISION = -1;

  static final List<Verb> VERBS = List.of(Verb.values());
  static final List<Kind> KINDS = List.of(Kind.values());

  /** What to do. The order is stored. */
  public enum Verb {
    PUT,
    PATCH,
    DELETE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Override
  public void writeTo(JsonGenerator json) {
    View.writeName(json.writeStartObject().writeStringProperty("op", verb.toString()), target);
    fields.writeProperties(json, Field.of(target.kind()));
    if (ifRevision != ANY_REVISION) {
      json.writeNumberProperty("if_revision", ifRevision);
    }
    if (cascade) {
      json.writeBooleanProperty("cascade", true);
    }
    json.writeEndObject();
  }

  Operation withFields(Fields replacement) {
    return new Operation(verb, target, ifRevision, cascade, replacement);
  }

  static void encode(ByteBuf out, Operation op) {
    out.writeByte(VERBS.indexOf(op.verb)).writeByte(KINDS.indexOf(op.target.kind()));
    Wire.writeString(out, op.target.tenant());
    Wire.writeString(out, op.target.name());
    Wire.writeVarLong(out, op.ifRevision + 1);
    op.fields.encode(out.writeBoolean(op.cascade));
  }

  static Operation decode(ByteBuf in) {
    return new Operation(
        VERBS.get(in.readByte()),
        new ResourceName(KINDS.get(in.readByte()), Wire.readString(in), Wire.readString(in)),
        Wire.readVarLong(in) - 1,
        in.readBoolean(),
        Fields.decode(in));
  }
}
