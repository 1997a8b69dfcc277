package dev.tern.input.health;

import dev.tern.confirm.Installs;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.MapDesk;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/**
 * The part of a controller's {@code /status} that input controllers act on. Each component is a
 * field of that JSON, which the last release reads and writes too, so none may be renamed. A field
 * that is missing reads as false, 0 or empty: logical and chassis controllers give only {@code
 * ready}, {@code group} and the level. {@link Monitor.Own} explains those that it shares.
 *
 * @param attendance of each logical and chassis controller that has ever called it
 * @param hearsChassis the chassis controllers that have reported to it within a second
 * @param wrongTables whether it knows that some switch has lost rules
 * @param topFeatureLevel the highest {@link FeatureLevel} of its release
 */
public record PeerStatus(
    boolean ready,
    @Nullable String state,
    long group,
    long installed,
    boolean deaf,
    boolean hearsPorts,
    long trustedHistory,
    Map<String, Attendance> attendance,
    Set<String> hearsChassis,
    boolean wrongTables,
    int topFeatureLevel) {
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(PeerStatus.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  public PeerStatus {
    attendance = Objects.requireNonNullElse(attendance, Map.of());
    hearsChassis = Objects.requireNonNullElse(hearsChassis, Set.of());
  }

  /** This input controller's. */
  public static PeerStatus of(Monitor.Own own, MapDesk desk, Installs installs) {
    return new PeerStatus(
        own.ready(),
        own.state(),
        own.group(),
        own.installed(),
        own.deaf(),
        own.hearsPorts(),
        own.trustedHistory(),
        desk.attendances(),
        installs.absences.heardHere(),
        installs.anySpoiled(),
        FeatureLevel.TOP);
  }

  /** Gives nothing for JSON that no controller would write, as if the peer were silent. */
  public static Optional<PeerStatus> read(JsonNode status) {
    try {
      return Optional.ofNullable(READER.readValue(status));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  /** Adds these fields to a status, and {@code last_heard_ms}, which only people read. */
  public ObjectNode writeTo(ObjectNode status) {
    ObjectNode silences = status.putObject("last_heard_ms");
    attendance.forEach((name, seen) -> silences.put(name, seen.silentNanos() / 1_000_000));
    return status.setAll(Json.MAPPER.<ObjectNode>valueToTree(this));
  }

  /** Whether this is no answer, but the stand-in for a peer whose certificate is out of date. */
  boolean unreachable() {
    return NodeProbes.UNREACHABLE.equals(state);
  }
}
