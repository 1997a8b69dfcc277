package dev.tern.input;

import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A follower's place in the event feed. It is all in the text that the follower holds, and names
 * only places in the committed order, so any input controller can go on from it:
 *
 * <pre>
 * "1" . cluster . group-index [ . groups before that-index ]...
 * </pre>
 *
 * @param next the first change not yet looked at
 * @param awaited earlier changes that were not installed when last looked at, oldest first
 */
record EventCursor(long cluster, Place next, List<Place> awaited) {
  static final int MOST_AWAITED = 200;

  private static final Pattern SHAPE =
      Pattern.compile("1\\.\\p{XDigit}{16}(\\.\\d{1,18}-\\d{1,9}){1," + (MOST_AWAITED + 1) + "}");

  /** One change, by its group and its index there. */
  record Place(long group, int index) {}

  /** For a follower who has seen everything through a group. */
  static EventCursor after(Position seen) {
    return new EventCursor(seen.cluster(), new Place(seen.group() + 1, 0), List.of());
  }

  static EventCursor parse(String text) {
    if (!SHAPE.matcher(text).matches()) {
      throw Call.invalid("cursor", "the cursor of an earlier answer", text);
    }
    String[] parts = text.split("[.-]", -1);
    var next = new Place(Long.parseLong(parts[2]), Integer.parseInt(parts[3]));
    List<Place> awaited = new ArrayList<>();
    for (int i = 4; i < parts.length; i += 2) {
      awaited.add(new Place(next.group - Long.parseLong(parts[i]), Integer.parseInt(parts[i + 1])));
    }
    return new EventCursor(HexFormat.fromHexDigitsToLong(parts[1]), next, awaited);
  }

  @Override
  public String toString() {
    var text = new StringBuilder("1.").append(HexFormat.of().toHexDigits(cluster));
    text.append('.').append(next.group).append('-').append(next.index);
    for (Place place : awaited) {
      text.append('.').append(next.group - place.group).append('-').append(place.index);
    }
    return text.toString();
  }
}
