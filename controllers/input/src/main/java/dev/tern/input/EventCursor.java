package dev.tern.input;

import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A follower's place in the event feed. It is all in the text that the follower holds, and names
 * only places in the committed order, so any input controller can go on from it:
 *
 * <pre>
 * "1" . cluster . group-index [ . groups before that, a {@link Debt}'s sign, index [ _ sort ] ]...
 * </pre>
 *
 * @param next the first change not yet looked at
 * @param awaited earlier changes that were not installed when last looked at
 */
record EventCursor(long cluster, Place next, List<Awaited> awaited) {
  /** Of those that have had no event, of those that have had one, and of runs of such. */
  static final int MOST_AWAITED = 200;

  /** Of runs that hold one sort of change each, beside those. */
  static final int MOST_SORTED = 100;

  static final int ANY_SORT = -1;

  private static final Pattern HEAD =
      Pattern.compile("1\\.(\\p{XDigit}{16})\\.(\\d{1,18})-(\\d{1,9})");
  private static final Pattern AWAITED =
      Pattern.compile("\\.(\\d{1,18})([-tfus])(\\d{1,9})(?:_(\\d{1,9}))?");

  /** One change, by its group and its index there. */
  record Place(long group, int index) implements Comparable<Place> {
    static final int LAST_INDEX = 999_999_999;

    static Place of(SavedChange change) {
      return new Place(change.reach().group(), change.index());
    }

    @Override
    public int compareTo(Place other) {
      return group == other.group
          ? Integer.compare(index, other.index)
          : Long.compare(group, other.group);
    }
  }

  /** What the follower is owed. Release 0.3.0 knows only the first. */
  enum Debt {
    /** A first event. */
    UNTOLD('-'),
    /** A second event, since the first said that the change was not installed. */
    TOLD('t'),
    /**
     * A second event for every change of a sort from this one on, as too many were told to list.
     */
    FROM('f'),
    /** The last of those. */
    UNTIL('u'),
    /** One event that says that all groups through this one are installed. */
    SUMMED('s');

    private final char sign;

    Debt(char sign) {
      this.sign = sign;
    }

    private static Debt of(char sign) {
      return Stream.of(values()).filter(debt -> debt.sign == sign).findAny().orElseThrow();
    }
  }

  record Awaited(Place place, Debt debt, int sort) {
    Awaited(Place place, Debt debt) {
      this(place, debt, ANY_SORT);
    }
  }

  /** The same for changes that reach the same tenants and switches, and seldom for others. */
  static int sortOf(SavedChange change) {
    Reach reach = change.reach();
    return (reach.tenants().hashCode() + 65_599 * (reach.switches().hashCode() - 1)) & 0xff_ffff;
  }

  /** For a follower who has seen everything through a group. */
  static EventCursor after(Position seen) {
    return new EventCursor(seen.cluster(), new Place(seen.group() + 1, 0), List.of());
  }

  static EventCursor parse(String text) {
    Matcher part = HEAD.matcher(text);
    if (part.lookingAt()) {
      long cluster = HexFormat.fromHexDigitsToLong(part.group(1));
      var next = new Place(Long.parseLong(part.group(2)), Integer.parseInt(part.group(3)));
      List<Awaited> awaited = new ArrayList<>();
      int end = part.end();
      for (part.usePattern(AWAITED);
          part.region(end, text.length()).lookingAt();
          end = part.end()) {
        var place =
            new Place(next.group - Long.parseLong(part.group(1)), Integer.parseInt(part.group(3)));
        int sort = part.group(4) == null ? ANY_SORT : Integer.parseInt(part.group(4));
        awaited.add(new Awaited(place, Debt.of(part.group(2).charAt(0)), sort));
      }
      var cursor = new EventCursor(cluster, next, awaited);
      int runs = cursor.owed(Debt.FROM).size();
      if (end == text.length()
          && cursor.owed(Debt.UNTOLD).size() <= MOST_AWAITED
          && cursor.owed(Debt.TOLD).size() <= MOST_AWAITED
          && runs <= MOST_AWAITED + MOST_SORTED
          && runs == cursor.owed(Debt.UNTIL).size()) {
        return cursor;
      }
    }
    throw Call.invalid("cursor", "the cursor of an earlier answer", text);
  }

  List<Place> owed(Debt debt) {
    return awaited.stream().filter(each -> each.debt == debt).map(Awaited::place).toList();
  }

  @Override
  public String toString() {
    var text = new StringBuilder("1.").append(HexFormat.of().toHexDigits(cluster));
    text.append('.').append(next.group).append('-').append(next.index);
    for (Awaited each : awaited) {
      text.append('.')
          .append(next.group - each.place.group)
          .append(each.debt.sign)
          .append(each.place.index)
          .append(each.sort == ANY_SORT ? "" : "_" + each.sort);
    }
    return text.toString();
  }
}
