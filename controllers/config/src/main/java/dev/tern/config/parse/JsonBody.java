package dev.tern.config.parse;

import static dev.tern.config.field.Refusal.invalid;

import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * A request's body, read a part at a time. A tree takes up to fifty times the memory of its text,
 * so none may be larger than one operation can be.
 */
final class JsonBody extends JsonParserDelegate {
  /** Several times what the longest list of the largest items has. */
  private static final int MOST_VALUES = 30 * Limits.RULES_PER_GROUP;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(Limits.JSON_DEPTH)
                          .maxNumberLength(32)
                          .build())
                  .build())
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private int values;

  private JsonBody(byte[] bytes) {
    super(MAPPER.createParser(bytes));
  }

  /** Has the reader take one whole value, from its first token on. Throws {@link Refusal}. */
  static <T> T read(byte[] bytes, Function<JsonBody, T> reader) {
    try (var body = new JsonBody(bytes)) {
      body.nextToken();
      T value;
      try {
        value = reader.apply(body);
      } catch (Refusal refusal) {
        body.checkRest();
        throw refusal;
      }
      body.checkRest();
      return value;
    } catch (StreamConstraintsException e) {
      throw invalid(
          "the body nests more than "
              + Limits.JSON_DEPTH
              + " levels deep, or has an overlong value");
    } catch (JacksonException e) {
      throw malformed(
          e.getLocation(),
          String.valueOf(e.getOriginalMessage())
              .replaceFirst("(?s) \\((start marker|for \\w+ starting|bound as).*", ""));
    }
  }

  /** Bad JSON, if it follows soon, explains more than a refusal of what came before it. */
  private void checkRest() {
    for (int left = MOST_VALUES; left > 0 && !streamReadContext().inRoot(); left--) {
      delegate.nextToken();
    }
    if (streamReadContext().inRoot() && delegate.nextToken() != null) {
      throw malformed(currentTokenLocation(), "there is more after its end");
    }
  }

  private static Refusal malformed(@Nullable TokenStreamLocation at, String why) {
    String where = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
    return invalid("the body is not valid JSON" + where + ": " + why);
  }

  /** The value that begins at the current token, or a missing node at the end. */
  JsonNode tree() {
    JsonNode tree = currentToken() == null ? MissingNode.getInstance() : MAPPER.readTree(this);
    values = 0;
    return tree;
  }

  @Override
  public @Nullable JsonToken nextToken() {
    if (++values > MOST_VALUES) {
      throw new Refusal(
          Code.TOO_LARGE,
          "one operation has over "
              + MOST_VALUES
              + " values; a list may have "
              + Limits.RULES_PER_GROUP
              + " entries at most");
    }
    return super.nextToken();
  }
}
