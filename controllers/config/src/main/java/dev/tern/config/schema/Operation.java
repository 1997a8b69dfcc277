package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.JsonWritable;
import dev.tern.config.field.ResourceName;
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
 * @param readAt the revision of the read that this writes back, or 0. It may not change a resource
 *     that has another by now
 * @param avoid outside addresses, and for a port also ofports of its switch, that the change may
 *     not allocate to anything, since a later one will name them
 */
public record Operation(
    Verb verb,
    ResourceName target,
    long ifRevision,
    long readAt,
    boolean cascade,
    Fields fields,
    List<Integer> avoid)
    implements JsonWritable {
  public static final long ANY_REVISION = -1;

  /** A {@code readAt} that is never stale. It only says that the fields are those of some read. */
  public static final long ANY_READ = (1L << 53) - 1;

  public static final List<Verb> VERBS = List.of(Verb.values());
  public static final List<Kind> KINDS = List.of(Kind.values());

  private static final int CASCADES = 1;
  private static final int WAS_READ = 2;
  private static final int AVOIDS = 4;

  public Operation(
      Verb verb,
      ResourceName target,
      long ifRevision,
      long readAt,
      boolean cascade,
      Fields fields) {
    this(verb, target, ifRevision, readAt, cascade, fields, List.of());
  }

  /** What to do. */
  public enum Verb implements StoredId {
    PUT(0),
    PATCH(1),
    DELETE(2);

    public static final StoredIds<Verb> BY_ID = new StoredIds<>("verb", List.of(values()));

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
    if (readAt != 0) {
      json.writeNumberProperty("revision", readAt);
    }
    if (cascade) {
      json.writeBooleanProperty("cascade", true);
    }
    if (!avoid.isEmpty()) {
      Avoided.typeFor(target.kind()).print().accept(json.writeName(Avoided.MEMBER), avoid);
    }
    json.writeEndObject();
  }

  /** Whether its form alone shows that it does nothing but take access away, if anything. */
  public boolean plainlyRevokes() {
    return verb == Verb.PATCH
        && switch (target.kind()) {
          case PORT ->
              !fields.getOr(PortSchema.ENABLED, true)
                  && (fields.getOr(PortSchema.LOCKED, false)
                          ? fields.with(PortSchema.LOCKED, null)
                          : fields)
                      .with(PortSchema.ENABLED, null)
                      .isEmpty();
          case SECURITY_GROUP -> onlyRemoves(SecurityGroupSchema.REMOVE_RULES);
          case LOAD_BALANCER -> onlyRemoves(LoadBalancerSchema.REMOVE_MEMBERS);
          default -> false;
        };
  }

  private <E> boolean onlyRemoves(Field<List<E>> edit) {
    return !fields.getOr(edit, List.of()).isEmpty() && fields.with(edit, null).isEmpty();
  }

  public Operation withFields(Fields replacement) {
    return new Operation(verb, target, ifRevision, readAt, cascade, replacement, avoid);
  }

  public Operation unread() {
    return new Operation(verb, target, ifRevision, 0, cascade, fields, avoid);
  }

  public static void encode(ByteBuf out, Operation op) {
    out.writeByte(op.verb.id()).writeByte(op.target.kind().id());
    Wire.writeString(out, op.target.tenant());
    Wire.writeString(out, op.target.name());
    Wire.writeVarLong(out, op.ifRevision + 1);
    out.writeByte(
        (op.cascade ? CASCADES : 0)
            | (op.readAt == 0 ? 0 : WAS_READ)
            | (op.avoid.isEmpty() ? 0 : AVOIDS));
    if (op.readAt != 0) {
      Wire.writeVarLong(out, op.readAt);
    }
    op.fields.encode(out);
    if (!op.avoid.isEmpty()) {
      Avoided.typeFor(op.target.kind()).encode().accept(out, op.avoid);
    }
  }

  public static Operation decode(ByteBuf in) {
    Verb verb = Verb.BY_ID.read(in);
    Kind kind = Kind.read(in);
    var target = new ResourceName(kind, Wire.readString(in), Wire.readString(in));
    long ifRevision = Wire.readVarLong(in) - 1;
    int flags = in.readByte();
    return new Operation(
        verb,
        target,
        ifRevision,
        (flags & WAS_READ) == 0 ? 0 : Wire.readVarLong(in),
        (flags & CASCADES) != 0,
        Fields.decode(in, Schema.of(kind).fields),
        (flags & AVOIDS) == 0 ? List.of() : Avoided.typeFor(kind).decode().apply(in));
  }
}
