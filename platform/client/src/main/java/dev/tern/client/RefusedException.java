package dev.tern.client;

import dev.tern.node.Json;
import dev.tern.node.Suggestions;
import tools.jackson.databind.JsonNode;

/** The cluster refused a request, and would refuse it again. */
public final class RefusedException extends RuntimeException {
  private final transient Answer answer;

  RefusedException(Answer answer) {
    super(Suggestions.printable(answer.detail()));
    this.answer = answer;
  }

  /** A refusal that the client foresees. */
  public RefusedException(JsonNode problem) {
    this(new Answer(problem.path("status").asInt(), Json.MAPPER.writeValueAsBytes(problem)));
  }

  public int status() {
    return answer.status();
  }

  /** Whether Tern says that a resource does not exist. A proxy's 404 says nothing of that. */
  public boolean missing() {
    return answer.hasType("not-found");
  }

  /** The RFC 9457 problem document, or a missing node if the answer is none. */
  public JsonNode problem() {
    return answer.problem();
  }
}
