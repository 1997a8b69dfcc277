package dev.tern.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.node.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A controller's final answer to a request, and what a success must hold to be believed. */
public record Answer(int status, byte[] body, Proof proof) {
  public Answer(int status, byte[] body) {
    this(status, body, Proof.NONE);
  }

  public boolean ok() {
    return status / 100 == 2;
  }

  /** Throws if the body is no JSON object, or a success without its proof, as a proxy's own is. */
  public JsonNode json() {
    JsonNode object = object();
    if (!(ok() ? proof : Proof.NONE).isIn(object)) {
      throw new IllegalStateException("the answer is not Tern's; its HTTP status is " + status);
    }
    return object;
  }

  public String text() {
    return new String(body, UTF_8);
  }

  /** This answer if it is a success; otherwise throws its problem. */
  public Answer orThrow() {
    if (!ok()) {
      throw new RefusedException(this);
    }
    return this;
  }

  /** The problem document of a refusal, or a missing node. */
  public JsonNode problem() {
    return ok() ? MissingNode.getInstance() : object();
  }

  /** Whether it has the form in which Tern answers a write. A proxy may answer in Tern's place. */
  boolean isTerns() {
    JsonNode object = object();
    return ok()
        ? proof.isIn(object)
        : object.path("status").asInt(0) == status && object.has("title") && object.has("detail");
  }

  boolean hasType(String type) {
    return problem().path("type").asString("").equals("urn:tern:problem:" + type);
  }

  /**
   * Whether the controller could not read a parameter or a field, and so never looked at the key.
   * During an upgrade, one of a newer release may have saved the same request.
   */
  boolean isUnread() {
    JsonNode problem = problem();
    return status == 400
        && (problem.path("type").asString("").equals("about:blank")
            || problem.path("cause").asString("").startsWith("is not a field here"));
  }

  private JsonNode object() {
    try {
      JsonNode tree = Json.MAPPER.readTree(body);
      return tree.isObject() ? tree : MissingNode.getInstance();
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  /** The cause that a problem document gives, or else the status. */
  String detail() {
    return problem().path("detail").asString("HTTP status " + status);
  }
}
