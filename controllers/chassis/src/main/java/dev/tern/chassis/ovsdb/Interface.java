package dev.tern.chassis.ovsdb;

import dev.tern.universal.Seat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A row of the Interface table.
 *
 * @param mark that of its {@link #label}
 * @param ofport its number; 0 until the switch has looked at it, and -1 if it found no device
 * @param present whether it has a number, and the device that its label was written for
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
    boolean present,
    int request,
    String error) {
  static final String LABEL = "iface-id";

  static Interface read(String uuid, JsonNode row) {
    Map<String, String> ids = Datum.readMap(row.path("external_ids"));
    String label = ids.get(LABEL);
    String type = Datum.readString(row.path("type"));
    int ofport = Datum.readInt(row.path("ofport"));
    return new Interface(
        uuid,
        Datum.readString(row.path("name")),
        type,
        Datum.readMap(row.path("options")),
        ids,
        label == null ? Seat.UNMARKED : Seat.mark(label),
        ofport,
        ofport > 0 && (madeBySwitch(type) || !lostDevice(row, ids)),
        Datum.readInt(row.path("ofport_request")),
        Datum.readString(row.path("error")));
  }

  /** The stamp, BOOT/IFINDEX/LABEL, is that of tern-guard, which may not have caught up yet. */
  private static boolean lostDevice(JsonNode row, Map<String, String> ids) {
    if (!row.path("ifindex").isNumber()) {
      return false; // A row that replaced its namesake is blank until its device next changes.
    }
    int index = row.path("ifindex").asInt();
    if (index == 0) {
      return Datum.readString(row.path("mac_in_use")).isEmpty();
    }
    String[] stamp = ids.getOrDefault("tern-device", "").split("/", 3);
    return stamp.length == 3
        && stamp[2].equals(ids.get(LABEL))
        && !stamp[1].equals("0")
        && !stamp[1].equals(Integer.toString(index));
  }

  /** The id of the port that the hypervisor has named on it. */
  public @Nullable String label() {
    return externalIds.get(LABEL);
  }

  /** Such a device cannot vanish, but looks gone and down once it is in another namespace. */
  public boolean madeBySwitch() {
    return madeBySwitch(type);
  }

  private static boolean madeBySwitch(String type) {
    return type.equals("internal") || type.equals("tap");
  }
}
