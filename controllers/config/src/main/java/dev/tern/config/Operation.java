package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.model.StoredId;
import dev.tern.model.StoredIds;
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

  /** What to do. */
  public enum Verb implements StoredId {
    PUT(0),
    PATCH(1),
    DELETE(2);

    static final StoredIds<Verb> BY_ID = new StoredIds<>("verb", List.of(values()));

    private final int id;

    Verb(int id) {
      this.id = id;
    }

    @Override
    public int id() {
      return id;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Override
  public void writeTo(JsonGenerator json) {
    View.writeName(json.writeStartObject().writeStringProperty("op", verb.toString()), target);
    fields.writeProperties(json, Schema.of(target.kind()).fields.members());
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
    out.writeByte(op.verb.id()).writeByte(op.target.kind().id());
    Wire.writeString(out, op.target.tenant());
    Wire.writeString(out, op.target.name());
    Wire.writeVarLong(out, op.ifRevision + 1);
    op.fields.encode(out.writeBoolean(op.cascade));
  }

  static Operation decode(ByteBuf in) {
    Verb verb = Verb.BY_ID.read(in);
    Kind kind = Kind.read(in);
    return new Operation(
        verb,
        new ResourceName(kind, Wire.readString(in), Wire.readString(in)),
        Wire.readVarLong(in) - 1,
        in.readBoolean(),
        Fields.decode(in, Schema.of(kind).fields));
  }
}
