package dev.tern.input.status;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tern.input.status.ControllerLayout.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether changes would still be saved and installed, if one more controller, host or zone were
 * lost now.
 *
 * @param majorityZone the zone that holds most of the voters, if one does
 * @param summary the same in words
 */
record SurvivalForecast(
    boolean controller,
    boolean host,
    boolean zone,
    @Nullable String majorityZone,
    List<Fatal> fatal,
    String summary) {
  private static final int MOST_NAMED = 4;

  /** Only the map's nodes are asked, so nothing is promised of another tier. */
  static final SurvivalForecast UNKNOWN =
      new SurvivalForecast(
          false,
          false,
          false,
          null,
          List.of(),
          "What it would survive is not known until the input controllers have the new tier's cluster file.");

  /** What can be lost. */
  enum Kind {
    CONTROLLER,
    HOST,
    ZONE;

    Map<String, Set<String>> divide(ControllerLayout spread) {
      return spread.places().stream()
          .collect(groupingBy(this::of, TreeMap::new, mapping(Place::name, toSet())));
    }

    private String of(Place place) {
      return switch (this) {
        case CONTROLLER -> place.name();
        case HOST -> place.host();
        case ZONE -> place.zone();
      };
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A loss that it would not survive, and whether that stops "saving" or only "installing". */
  record Fatal(Kind kind, String name, String stops) {}

  static SurvivalForecast of(ControllerLayout spread) {
    var fatal = new ArrayList<Fatal>();
    for (Kind kind : Kind.values()) {
      kind.divide(spread)
          .forEach(
              (name, lost) -> {
                Predicate<String> left = node -> !lost.contains(node);
                boolean saves = spread.saves(left.and(node -> !spread.hasUnfitDisk(node)));
                if (!saves || !spread.installs(left)) {
                  fatal.add(new Fatal(kind, name, saves ? "installing" : "saving"));
                }
              });
    }
    List<Kind> survived =
        Stream.of(Kind.values())
            .filter(kind -> fatal.stream().noneMatch(loss -> loss.kind == kind))
            .toList();
    boolean works = spread.saves(_ -> true) && spread.installs(_ -> true);
    return new SurvivalForecast(
        survived.contains(Kind.CONTROLLER),
        survived.contains(Kind.HOST),
        survived.contains(Kind.ZONE),
        majorityZone(spread),
        fatal,
        works ? summary(survived, fatal) : "Too few of its controllers serve as it is.");
  }

  private static @Nullable String majorityZone(ControllerLayout spread) {
    List<String> voters = spread.voters();
    return Kind.ZONE.divide(spread).entrySet().stream()
        .filter(
            zone -> 2 * voters.stream().filter(zone.getValue()::contains).count() > voters.size())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** It names only the smallest kind of fatal loss, since the larger ones follow from those. */
  private static String summary(List<Kind> survived, List<Fatal> fatal) {
    var sentences = new ArrayList<String>();
    if (!survived.isEmpty()) {
      sentences.add(
          "It would survive the loss of any one "
              + anyOf(survived.stream().map(Kind::toString).toList())
              + ".");
    }
    if (!fatal.isEmpty()) {
      Kind kind = fatal.getFirst().kind;
      List<String> names =
          fatal.stream().filter(loss -> loss.kind == kind).map(Fatal::name).toList();
      sentences.add(
          "It would not survive the loss of "
              + (kind == Kind.CONTROLLER ? "" : kind + " ")
              + anyOf(names)
              + ".");
    }
    return String.join(" ", sentences);
  }

  private static String anyOf(List<String> names) {
    int before = Math.min(names.size() - 1, MOST_NAMED);
    String last =
        names.size() > before + 1 ? "any of " + (names.size() - before) + " more" : names.getLast();
    return before == 0 ? last : names.stream().limit(before).collect(joining(", ")) + " or " + last;
  }

  long fatal(Kind kind) {
    return fatal.stream().filter(loss -> loss.kind == kind).count();
  }
}
