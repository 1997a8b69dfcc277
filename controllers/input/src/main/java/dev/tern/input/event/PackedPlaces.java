package dev.tern.input.event;

import dev.tern.input.history.ChangePlace;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;

/**
 * Many places of the feed as a short text, at a few bits each if they lie close together. From the
 * newest on, each is its distance in groups from the one before, and then its index, or its
 * distance within the same group. The numbers are in a {@link GammaCode}.
 */
final class PackedPlaces {
  /** About 6,000 letters, which leaves a request line room for the rest of a cursor. */
  static final int MOST_BITS = 36_000;

  /** With the distance to the newest place, which {@link #fitting} does not know. */
  static final int MOST_LETTERS = (MOST_BITS + 4 * Long.SIZE) / 6;

  private PackedPlaces() {}

  /** How many of the newest take no more than so many bits. The places are in rising order. */
  static int fitting(SequencedCollection<ChangePlace> places, int mostBits) {
    var out = new GammaCode();
    ChangePlace later = top(places.getLast().group());
    int count = 0;
    for (ChangePlace place : places.reversed()) {
      write(out, later, place);
      if (out.written() > mostBits) {
        break;
      }
      later = place;
      count++;
    }
    return count;
  }

  /** The places are in rising order, and none is past the group. */
  static String pack(List<ChangePlace> places, long group) {
    var out = new GammaCode();
    ChangePlace later = top(group);
    for (ChangePlace place : places.reversed()) {
      write(out, later, place);
      later = place;
    }
    return out.toString();
  }

  /** Throws an {@link IllegalArgumentException} for a text that {@link #pack} cannot have made. */
  static List<ChangePlace> unpack(String text, long group) {
    var in = new GammaCode(text);
    List<ChangePlace> places = new ArrayList<>();
    for (ChangePlace later = top(group); in.hasMore(); later = places.getLast()) {
      long groups = in.read() - 1;
      long index = groups == 0 ? later.index() - in.read() : in.read() - 1;
      if (groups >= later.group() || index < 0 || index > ChangePlace.LAST_INDEX) {
        throw new IllegalArgumentException("not a place");
      }
      places.add(new ChangePlace(later.group() - groups, (int) index));
    }
    return places.reversed();
  }

  private static ChangePlace top(long group) {
    return new ChangePlace(group + 1, 0);
  }

  private static void write(GammaCode out, ChangePlace later, ChangePlace place) {
    long groups = later.group() - place.group();
    out.write(groups + 1);
    out.write(groups == 0 ? later.index() - place.index() : place.index() + 1L);
  }
}
