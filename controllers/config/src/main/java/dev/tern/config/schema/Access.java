package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.StoredId;
import dev.tern.model.StoredIds;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Locale;

/**
 * What an authenticated caller may see and do. A tenant is refused before anything is looked up, so
 * a refusal never shows whether another's resource exists.
 *
 * @param key the caller's tenant, or the system tenant for an operator or a compute service
 * @param name of an operator's or a compute service's token, or the id of a tenant's. It is empty
 *     for the token in the cluster file
 */
public record Access(int key, String tenant, Role role, String name) {
  public static final Access OPERATOR = named(Role.OPERATOR, "");

  /** Shown as the caller of the controllers' own changes. No token can have this name. */
  public static final Access TERN = named(Role.OPERATOR, "(tern)");

  /** What a token is for. */
  public enum Role implements StoredId {
    TENANT(0),
    OPERATOR(1),
    /** It reads ports and events, and patches where ports are bound. */
    COMPUTE(2);

    public static final StoredIds<Role> BY_ID = new StoredIds<>("role", List.of(values()));

    private final int id;

    Role(int id) {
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

  public static Access named(Role role, String name) {
    return new Access(Resource.SYSTEM_TENANT, "", role, name);
  }

  public void write(ByteBuf out) {
    Wire.writeString(out.writeInt(key), tenant);
    Wire.writeString(out.writeByte(role.id()), name);
  }

  public static Access read(ByteBuf in) {
    return new Access(in.readInt(), Wire.readString(in), Role.BY_ID.read(in), Wire.readString(in));
  }

  /** Such as {@code operator:alice} or {@code tenant:acme/5c0ffee5a1b2c3d4}. */
  public String who() {
    return role == Role.TENANT
        ? "tenant:" + tenant + "/" + name
        : name.isEmpty() ? "operator" : role + ":" + name;
  }

  /** Callers with the same scope share their idempotency keys. */
  public String keyScope() {
    return role == Role.TENANT || name.isEmpty() ? Integer.toString(key) : who();
  }

  /** Whether it works across tenants and sees placement, as a compute service does too. */
  public boolean isOperator() {
    return key == Resource.SYSTEM_TENANT;
  }

  /** Whether it may see more than the names of such resources. */
  public boolean seesFieldsOf(Kind kind) {
    return role != Role.COMPUTE || kind == Kind.PORT;
  }

  /** Throws a {@link Refusal} unless the resource is the caller's to see. */
  public void checkRead(ResourceName name) {
    if (!isOperator() && !name.owner().equals(tenant)) {
      throw new Refusal(
          Code.FORBIDDEN,
          name.kind().forOperators()
              ? name.kind().collection().replace('-', ' ') + " are for operators only"
              : "this token is for tenant " + tenant + " only");
    }
  }

  /** Throws the {@link Refusal} for the first operation that this caller may never make. */
  public void checkWrites(List<Operation> ops) {
    for (int i = 0; role != Role.OPERATOR && i < ops.size(); i++) {
      try {
        checkWrite(ops.get(i));
      } catch (Refusal refusal) {
        throw refusal.at(i, ops.get(i).target());
      }
    }
  }

  public void checkWrite(Operation op) {
    if (role == Role.COMPUTE) {
      checkBinds(op);
    }
    if (isOperator()) {
      return;
    }
    checkRead(op.target());
    if (op.target().kind() == Kind.TENANT && op.verb() == Verb.DELETE) {
      throw new Refusal(Code.FORBIDDEN, "only operators may delete a tenant");
    }
    for (Field<?> field : Schema.of(op.target().kind()).fields.members()) {
      if (field.operatorsOnly && op.fields().mentions(field)) {
        throw operatorsOnly(field);
      }
    }
  }

  private static void checkBinds(Operation op) {
    var refusal =
        new Refusal(Code.FORBIDDEN, "a compute service may only patch where a port is bound");
    if (op.target().kind() != Kind.PORT || op.verb() != Verb.PATCH) {
      throw refusal;
    }
    for (Field<?> field : PortSchema.INSTANCE.fields.members()) {
      if (!field.operatorsOnly && !field.readOnly && op.fields().mentions(field)) {
        throw refusal.in(field);
      }
    }
  }

  public static Refusal unknownToken() {
    return new Refusal(Code.UNAUTHENTICATED, "the token is not valid, or was revoked");
  }

  public static Refusal operatorsOnly(Field<?> field) {
    return new Refusal(Code.FORBIDDEN, "only operators may set this").in(field);
  }

  public Fields visible(Kind kind, Fields fields) {
    if (isOperator()) {
      return fields;
    }
    Fields visible = fields;
    for (Field<?> field : Schema.of(kind).fields.members()) {
      visible = field.operatorsOnly ? visible.with(field, null) : visible;
    }
    return visible;
  }
}
