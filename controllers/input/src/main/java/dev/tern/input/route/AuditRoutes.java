package dev.tern.input.route;

import dev.tern.config.command.Altered;
import dev.tern.config.command.TokenAct;
import dev.tern.config.field.Literals;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.trail.AuditSearch;
import dev.tern.input.trail.AuditSearch.Query;
import dev.tern.input.trail.AuditTrail;
import dev.tern.model.Kind;
import dev.tern.node.http.Response;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Lets operators search the answering controller's {@link AuditTrail}. */
public record AuditRoutes(Configuration configuration, AuditTrail trail, Workers workers) {
  private static final ChangePlace FIRST = new ChangePlace(0, 0);
  private static final int LONGEST_PAGE = 1000;

  public void addTo(Routes routes) {
    routes.forOperators(
        "GET /v1/audit?tenant&kind&name&caller&since&until&after&limit", this::search);
  }

  private CompletableFuture<Response> search(Call call) {
    var query =
        new Query(
            call.parameter("tenant", Literals::name, ""),
            kind(call),
            call.parameter("name", Literals::name, ""),
            call.parameter("caller", Literals::composed, ""),
            call.parameter("since", text -> millis("since", text), 0L),
            call.parameter("until", text -> millis("until", text), Long.MAX_VALUE),
            call.parameter("after", AuditRoutes::place, FIRST),
            (int) Math.min(LONGEST_PAGE, call.number("limit", LONGEST_PAGE, 1, Long.MAX_VALUE)));
    return configuration
        .caughtUp(call)
        .thenCompose(
            _ ->
                Workers.ifWanted(
                    call,
                    workers.compiler(call),
                    () -> {
                      try {
                        return print(query, trail.search(query));
                      } catch (IOException e) {
                        throw new ApiException(
                            503, "this controller cannot use its audit trail: " + e.getMessage());
                      }
                    }));
  }

  private static Response print(Query query, AuditSearch page) {
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("items");
          page.found.forEach(change -> write(json, change, query));
          json.writeEndArray().writeArrayPropertyStart("gaps");
          for (AuditSearch.Gap gap : page.gaps) {
            json.writeStartObject()
                .writeStringProperty("from", Instant.ofEpochMilli(gap.from()).toString())
                .writeStringProperty("until", Instant.ofEpochMilli(gap.until()).toString())
                .writeEndObject();
          }
          json.writeEndArray();
          if (page.next != null) {
            json.writeStringProperty("next", page.next.group() + "-" + page.next.index());
          }
        });
  }

  private static void write(JsonGenerator json, SavedChange change, Query query) {
    json.writeStartObject()
        .writeNumberProperty("group", change.reach().group())
        .writeNumberProperty("index", change.index());
    change.origin().writeTo(json, Access.OPERATOR);
    Altered altered = change.altered();
    Set<Integer> idle = new HashSet<>(altered.idle());
    List<Operation> ops = change.change().ops();
    List<Altered.Step> others =
        altered.others().stream().filter(step -> query.takes(step.target())).toList();
    // What was altered without being named is explained by all the operations.
    Responses.writeList(
        json,
        "ops",
        IntStream.range(0, ops.size())
            .filter(i -> !idle.contains(i))
            .mapToObj(ops::get)
            .filter(op -> query.takes(op.target()) || !others.isEmpty())
            .toList());
    json.writeArrayPropertyStart("also");
    for (Altered.Step step : others) {
      View.writeName(
          json.writeStartObject().writeStringProperty("op", step.verb().toString()), step.target());
      json.writeEndObject();
    }
    json.writeEndArray();
    TokenAct act = change.tokenAct();
    if (act != null) {
      json.writeObjectPropertyStart("token")
          .writeStringProperty("op", act.issued() ? "issue" : "revoke")
          .writeStringProperty("id", act.id())
          .writeStringProperty("holder", act.holder().who())
          .writeEndObject();
    }
    json.writeEndObject();
  }

  private static @Nullable Kind kind(Call call) {
    String given = call.request().parameter("kind");
    return given == null
        ? null
        : Stream.of(Kind.values())
            .filter(kind -> kind.toString().equals(given))
            .findAny()
            .orElseThrow(() -> Call.invalid("kind", "one of " + List.of(Kind.values()), given));
  }

  /** An unescaped plus sign arrives as a space. */
  private static long millis(String name, String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw Call.invalid(name, "a time such as 2027-01-31T09:00:00Z", text);
    }
  }

  private static ChangePlace place(String text) {
    if (text.isEmpty()) {
      return FIRST;
    }
    if (!text.matches("[0-9]{1,18}-[0-9]{1,9}")) {
      throw Call.invalid("after", "the \"next\" of an earlier answer", text);
    }
    String[] parts = text.split("-", 2);
    return new ChangePlace(Long.parseLong(parts[0]), Integer.parseInt(parts[1]));
  }
}
