package dev.tern.input.event;

import dev.tern.config.command.UpPorts;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * A follower's share of the ports that went up or down.
 *
 * @param next the number of the first event not yet looked at, which is the same on every member
 */
public record PortFeed(List<UpPorts.Event> events, long next) {
  /** Comes before {@code next} at the end of an {@link EventCursor}. */
  public static final char MARK = '~';

  private static final int SCANNED = 8192;

  /** Where a cursor left off; or from now on, if it is empty or of release 0.2.0. */
  static PortFeed at(String cursor, UpPorts ports) {
    int mark = cursor.indexOf(MARK);
    if (mark >= 0 && !cursor.substring(mark + 1).matches("[0-9]{1,18}")) {
      throw Call.invalid("cursor", "the cursor of an earlier answer", cursor);
    }
    return new PortFeed(
        List.of(), mark < 0 ? ports.next() : Long.parseLong(cursor.substring(mark + 1)));
  }

  /** Up to {@code limit} further events that are of interest. */
  PortFeed look(UpPorts ports, Interest interest, int limit) {
    List<UpPorts.Event> scanned = ports.from(next, SCANNED);
    if (scanned == null) {
      throw new ApiException(410, "the cursor's port events have left this controller's history");
    }
    List<UpPorts.Event> found = new ArrayList<>();
    int seen = 0;
    while (seen < scanned.size() && found.size() < limit) {
      UpPorts.Event event = scanned.get(seen++);
      if (interest.wants(event)) {
        found.add(event);
      }
    }
    return new PortFeed(found, next + seen);
  }

  void writeTo(JsonGenerator json) {
    json.writeArrayPropertyStart("ports");
    for (UpPorts.Event event : events) {
      json.writeStartObject()
          .writeStringProperty("tenant", event.port().tenant())
          .writeStringProperty("name", event.port().name())
          .writeBooleanProperty("up", event.up())
          .writeEndObject();
    }
    json.writeEndArray();
  }
}
