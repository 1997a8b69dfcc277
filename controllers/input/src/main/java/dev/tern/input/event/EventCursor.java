package dev.tern.input.event;

import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A follower's place in the event feed. It is all in the text that the follower holds, and names
 * only places in the committed order, so any input controller can go on from it:
 *
 * <pre>
 * "1" . cluster . group-index [ . groups before that, a {@link Debt}'s sign, index [ _ number ] ]...
 *     [ .p {@link PackedPlaces} ]
 * </pre>
 *
 * The last part stands for the changes that are {@link Debt#TOLD}, if they are many. Release 0.7.0
 * reads {@link Debt#DATED} in another way. So a cursor with that has the complement of the cluster,
 * and each release answers the other's with a 410.
 *
 * @param next the first change not yet looked at
 * @param awaited earlier changes that were not installed when last looked at
 */
public record EventCursor(long cluster, ChangePlace next, List<Awaited> awaited) {
  /** Of those that have had no event, and of those that have had one and are not packed. */
  static final int MOST_AWAITED = 200;

  /** Of runs that hold one sort of change each, and as many of those that hold all. */
  static final int MOST_RUNS = 100;

  static final int ANY_SORT = -1;

  private static final Pattern HEAD =
      Pattern.compile("1\\.(\\p{XDigit}{16})\\.(\\d{1,18})-(\\d{1,9})");
  private static final Pattern AWAITED =
      Pattern.compile("\\.(\\d{1,18})([-tfusrw])(\\d{1,9})(?:_(\\d{1,18}))?");
  private static final Pattern PACKED =
      Pattern.compile("(?:\\.p([-\\w]{1,%d}))?".formatted(PackedPlaces.MOST_LETTERS));

  /** Release 0.7.0 named tenants this way. */
  private static final Pattern FORMER = Pattern.compile("\\.\\d+o\\d.*\\.q");

  /** What the follower is owed. */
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
    /**
     * One event that says that all groups through this one are installed. If there are two, the
     * first is worth an event of its own.
     */
    SUMMED('s'),
    /** Nothing: the next look at those that are {@link #TOLD} begins here. */
    RESUME('r'),
    /** Three places of an {@link OwedStretch}, and its two dates. */
    DATED('w');

    private final char sign;

    Debt(char sign) {
      this.sign = sign;
    }

    private static Debt of(char sign) {
      return Stream.of(values()).filter(debt -> debt.sign == sign).findAny().orElseThrow();
    }
  }

  /** The number is the sort of a run, or a date. */
  record Awaited(ChangePlace place, Debt debt, long number) {
    Awaited(ChangePlace place, Debt debt) {
      this(place, debt, ANY_SORT);
    }
  }

  /** The same for changes that reach the same tenants and switches, and seldom for others. */
  static int sortOf(SavedChange change) {
    ChangeScope reach = change.reach();
    return (reach.tenants().hashCode() + 65_599 * (reach.switches().hashCode() - 1)) & 0xff_ffff;
  }

  boolean owesSecondEvents() {
    return awaited.stream().anyMatch(each -> each.debt != Debt.UNTOLD);
  }

  /** For a follower who has seen everything through a group. */
  public static EventCursor after(Position seen) {
    return new EventCursor(seen.cluster(), new ChangePlace(seen.group() + 1, 0), List.of());
  }

  /** The group as of which a list was read, from its {@code cursor}. */
  public static long groupOfList(String cursor) {
    Matcher head = HEAD.matcher(cursor);
    if (!head.lookingAt()) {
      throw new IllegalArgumentException("not a cursor: " + cursor);
    }
    return Long.parseLong(head.group(2)) - 1;
  }

  static EventCursor parse(String text) {
    Matcher part = HEAD.matcher(text);
    if (part.lookingAt()) {
      if (FORMER.matcher(text).find()) {
        throw new ApiException(410, "the cursor is of an older release");
      }
      long cluster = HexFormat.fromHexDigitsToLong(part.group(1));
      var next = new ChangePlace(Long.parseLong(part.group(2)), Integer.parseInt(part.group(3)));
      List<Awaited> awaited = new ArrayList<>();
      int end = part.end();
      for (part.usePattern(AWAITED);
          part.region(end, text.length()).lookingAt();
          end = part.end()) {
        var place =
            new ChangePlace(
                next.group() - Long.parseLong(part.group(1)), Integer.parseInt(part.group(3)));
        long number = part.group(4) == null ? ANY_SORT : Long.parseLong(part.group(4));
        awaited.add(new Awaited(place, Debt.of(part.group(2).charAt(0)), number));
      }
      var cursor = new EventCursor(asWritten(cluster, awaited), next, awaited);
      int runs = cursor.owed(Debt.FROM).size();
      if (part.usePattern(PACKED).region(end, text.length()).matches()
          && cursor.owed(Debt.UNTOLD).size() <= MOST_AWAITED
          && cursor.owed(Debt.TOLD).size() <= MOST_AWAITED
          && List.of(0, 3).contains(cursor.owed(Debt.DATED).size())
          && runs <= 2 * MOST_RUNS
          && runs == cursor.owed(Debt.UNTIL).size()) {
        return cursor.with(part.group(1), text);
      }
    }
    throw invalid(text);
  }

  private static long asWritten(long cluster, List<Awaited> awaited) {
    return awaited.stream().anyMatch(each -> each.debt == Debt.DATED) ? ~cluster : cluster;
  }

  private EventCursor with(@Nullable String packed, String text) {
    try {
      List<ChangePlace> places =
          packed == null ? List.of() : PackedPlaces.unpack(packed, next.group());
      Stream<Awaited> told = places.stream().map(at -> new Awaited(at, Debt.TOLD));
      return new EventCursor(cluster, next, Stream.concat(awaited.stream(), told).toList());
    } catch (IllegalArgumentException _) {
      throw invalid(text);
    }
  }

  private static ApiException invalid(String text) {
    return Call.invalid("cursor", "the cursor of an earlier answer", text);
  }

  List<ChangePlace> owed(Debt debt) {
    return awaited.stream().filter(each -> each.debt == debt).map(Awaited::place).toList();
  }

  @Override
  public String toString() {
    var text =
        new StringBuilder("1.").append(HexFormat.of().toHexDigits(asWritten(cluster, awaited)));
    text.append('.').append(next.group()).append('-').append(next.index());
    List<ChangePlace> told = owed(Debt.TOLD);
    boolean packs = told.size() > MOST_AWAITED;
    for (Awaited each : awaited) {
      if (packs && each.debt == Debt.TOLD) {
        continue;
      }
      text.append('.')
          .append(next.group() - each.place.group())
          .append(each.debt.sign)
          .append(each.place.index())
          .append(each.number == ANY_SORT ? "" : "_" + each.number);
    }
    return packs ? text + ".p" + PackedPlaces.pack(told, next.group()) : text.toString();
  }
}
