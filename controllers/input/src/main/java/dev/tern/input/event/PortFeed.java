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

  private static final int ROUNDS = 1024;
  private static final int AT_ONCE = 8;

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
  PortFeed look(UpPorts ports, EventIndex index, FollowerFilter interest, int limit) {
    List<UpPorts.Event> found = new ArrayList<>();
    long at = next;
    for (int round = 0; round < ROUNDS && found.size() < limit && at < ports.next(); round++) {
      at = index.nextPortEvent(interest, at);
      List<UpPorts.Event> some = ports.from(at, Math.min(AT_ONCE, limit - found.size()));
      if (some == null) {
        throw new ApiException(410, "the cursor's port events have left this controller's history");
      }
      some.stream().filter(interest::wants).forEach(found::add);
      at += some.size();
    }
    return new PortFeed(found, at);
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
