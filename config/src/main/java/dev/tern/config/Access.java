package dev.tern.config;

import dev.tern.config.Operation.Verb;
import dev.tern.config.Problem.Code;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.List;

/**
 * What an authenticated caller may see and do. A tenant is refused before anything is looked up, so
 * a refusal never shows whether another's resource exists.
 *
 * @param key the caller's tenant, or the system tenant for an operator
 */
public record Access(int key, String tenant) {
  static final Access OPERATOR = new Access(Resource.SYSTEM_TENANT, "");

  private static final List<Field<?>> PLACEMENT =
      List.of(Field.SWITCH, Field.OFPORT, Field.IFACE_ID);

  public boolean isOperator() {
    return key == Resource.SYSTEM_TENANT;
  }

  void checkRead(ResourceName name) {
    if (!isOperator() && !name.owner().equals(tenant)) {
      throw new Refusal(
          Code.FORBIDDEN,
          name.kind() == Kind.SWITCH
              ? "switches are for operators only"
              : "this token is for tenant " + tenant + " only");
    }
  }

  void checkWrite(Operation op) {
    if (isOperator()) {
      return;
    }
    checkRead(op.target());
    if (op.target().kind() == Kind.TENANT && op.verb() == Verb.DELETE) {
      throw new Refusal(Code.FORBIDDEN, "only operators may delete a tenant");
    }
    for (Field<?> field : PLACEMENT) {
      if (op.fields().mentions(field)) {
        throw operatorsOnly(field);
      }
    }
  }

  static Refusal unknownToken() {
    return new Refusal(Code.UNAUTHENTICATED, "the token is not valid, or was revoked");
  }

  static Refusal operatorsOnly(Field<?> field) {
    return new Refusal(Code.FORBIDDEN, "only operators may set this").in(field);
  }

  Fields visible(Fields fields) {
    Fields visible = fields;
    for (int i = 0; !isOperator() && i < PLACEMENT.size(); i++) {
      visible = visible.with(PLACEMENT.get(i), null);
    }
    return visible;
  }
}
