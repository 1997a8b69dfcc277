package dev.tern.config;

import dev.tern.config.Operation.Verb;
import dev.tern.config.Problem.Code;
import dev.tern.model.Kind;
import dev.tern.model.Resource;

/**
 * What an authenticated caller may see and do. A tenant is refused before anything is looked up, so
 * a refusal never shows whether another's resource exists.
 *
 * @param key the caller's tenant, or the system tenant for an operator
 */
public record Access(int key, String tenant) {
  static final Access OPERATOR = new Access(Resource.SYSTEM_TENANT, "");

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
    for (Field<?> field : Schema.of(op.target().kind()).fields.members()) {
      if (field.operatorsOnly && op.fields().mentions(field)) {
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

  Fields visible(Kind kind, Fields fields) {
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
