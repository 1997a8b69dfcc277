package dev.tern.config.field;

import dev.tern.node.Json;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Why a request was refused. Nothing of it was applied.
 *
 * @param reason the cause alone, as a sentence without its full stop
 * @param op the index of the operation at fault, or {@link #NO_OP}
 * @param subject that operation's resource, such as {@code port acme/web-1}
 * @param field the path of the field at fault, such as {@code rules[2].port_min}
 * @param missing a name that stands for nothing, until {@code Catalog.explain} has looked for the
 *     nearest one
 * @param more further members of its JSON. No problem that is kept for a retry has any
 * @param awaited the key of the switch whose confirmation would end a refusal of the type {@link
 *     Code#UNSETTLED}, or {@link #EVERY_SWITCH}. It is 0 if that is not known, and is not shown
 */
public record Problem(
    Code code,
    String reason,
    int op,
    @Nullable String subject,
    @Nullable String field,
    @Nullable ResourceName missing,
    Map<String, Object> more,
    int awaited) {
  public static final int NO_OP = -1;
  public static final int EVERY_SWITCH = -1;

  public Problem(
      Code code,
      String reason,
      int op,
      @Nullable String subject,
      @Nullable String field,
      @Nullable ResourceName missing) {
    this(code, reason, op, subject, field, missing, Map.of(), 0);
  }

  public Problem(
      Code code, String reason, int op, @Nullable String subject, @Nullable String field) {
    this(code, reason, op, subject, field, null);
  }

  /** The kinds of refusal. */
  public enum Code {
    INVALID(400, "Invalid request"),
    UNAUTHENTICATED(401, "No valid token"),
    FORBIDDEN(403, "Not allowed"),
    NOT_FOUND(404, "No such resource"),
    CONFLICT(409, "Conflict"),
    IN_USE(409, "Still referred to"),
    EXHAUSTED(409, "Nothing left to allocate"),
    KEY_REUSED(409, "Idempotency key used for another request"),
    RUNNING(409, "It would cut off running guests"),
    /** It needs a higher feature level than the cluster has reached. */
    UPGRADING(409, "The upgrade is not finished"),
    /** This member does not have the time that was asked for. Another may. */
    GONE(410, "Not in the history"),
    REVISION(412, "Revision does not match"),
    TOO_LARGE(413, "Past a size limit"),
    QUOTA(413, "Past a quota"),
    OVERLOADED(429, "Overloaded"),
    /** A fault in Tern. Nothing was applied, and the input controllers have logged the cause. */
    INTERNAL(500, "Internal error"),
    LATE(503, "Delayed for too long"),
    /** A revert was worked out for a state that another change has just replaced. */
    OVERTAKEN(503, "The tenant keeps changing"),
    /** A number cannot be reused until a {@code Command.Settle} covers its release. */
    UNSETTLED(503, "Waiting for a switch to catch up");

    private final int status;
    private final String title;

    Code(int status, String title) {
      this.status = status;
      this.title = title;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public int status() {
    return code.status;
  }

  /** Whether the same request may succeed later, so that its idempotency key must stay unused. */
  public boolean temporary() {
    return code == Code.OVERLOADED
        || code == Code.UNSETTLED
        || code == Code.LATE
        || code == Code.OVERTAKEN;
  }

  /**
   * Whether a retry must get the same. A mended release may accept what failed in this one, and a
   * caller may send again what would cut guests off, to do it anyway.
   */
  public boolean lasts() {
    return !temporary() && code != Code.INTERNAL && code != Code.RUNNING && missing == null;
  }

  public Problem with(String member, Object value) {
    return new Problem(code, reason, op, subject, field, missing, Map.of(member, value), awaited);
  }

  Problem placed(int index, @Nullable String resource, @Nullable String path) {
    return new Problem(code, reason, index, resource, path, missing, more, awaited);
  }

  Problem awaiting(int switchKey) {
    return new Problem(code, reason, op, subject, field, missing, more, switchKey);
  }

  public Problem explained(String hint) {
    return new Problem(code, reason + hint, op, subject, field);
  }

  /** The operation, the field and the cause in one line. */
  public String detail() {
    String where =
        op == NO_OP ? "" : "ops[" + op + "]" + (subject == null ? "" : " (" + subject + ")") + ": ";
    return where + (field == null ? "" : field + ": ") + reason;
  }

  /** An RFC 9457 document. */
  public ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode();
    json.put("type", "urn:tern:problem:" + code).put("title", code.title).put("status", status());
    json.put("detail", detail());
    if (op != NO_OP) {
      json.put("op", op);
    }
    if (subject != null) {
      json.put("resource", subject);
    }
    if (field != null) {
      json.put("field", field);
    }
    more.forEach((name, value) -> json.set(name, Json.MAPPER.valueToTree(value)));
    return json.put("cause", reason);
  }
}
