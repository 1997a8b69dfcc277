package dev.tern.chassis.ovsdb;

import dev.tern.universal.Seat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A row of the Interface table.
 *
 * @param mark that of its {@link #label}
 * @param ofport its number; 0 until the switch has looked at it, and -1 while it has no device
 * @param request the number that it asks for, or 0
 * @param error why it has no device, or empty
 */
public record Interface(
    String uuid,
    String name,
    String type,
    Map<String, String> options,
    Map<String, String> externalIds,
    long mark,
    int ofport,
    int request,
    String error) {
  static final String LABEL = "iface-id";

  static Interface read(String uuid, JsonNode row) {
    Map<String, String> ids = Datum.readMap(row.path("external_ids"));
    String label = ids.get(LABEL);
    return new Interface(
        uuid,
        Datum.readString(row.path("name")),
        Datum.readString(row.path("type")),
        Datum.readMap(row.path("options")),
        ids,
        label == null ? Seat.UNMARKED : Seat.mark(label),
        Datum.readInt(row.path("ofport")),
        Datum.readInt(row.path("ofport_request")),
        Datum.readString(row.path("error")));
  }

  /** The id of the port that the hypervisor has named on it. */
  public @Nullable String label() {
    return externalIds.get(LABEL);
  }

  public boolean present() {
    return ofport > 0;
  }
}
