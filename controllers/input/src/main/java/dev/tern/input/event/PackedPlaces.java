package dev.tern.input.event;

import dev.tern.input.history.Place;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.SequencedCollection;

/**
 * Many places of the feed as a short text, at a few bits each if they lie close together. From the
 * newest on, each is its distance in groups from the one before, and then its index, or its
 * distance within the same group. The numbers are in Elias's gamma code.
 */
final class PackedPlaces {
  /** About 6,000 letters, which leaves a request line room for the rest of a cursor. */
  static final int MOST_BITS = 36_000;

  /** With the distance to the newest place, which {@link #fitting} does not know. */
  static final int MOST_LETTERS = (MOST_BITS + 4 * Long.SIZE) / 6;

  private final BitSet bits;
  private int at;

  private PackedPlaces(BitSet bits) {
    this.bits = bits;
  }

  /** How many of the newest take no more than so many bits. The places are in rising order. */
  static int fitting(SequencedCollection<Place> places, int mostBits) {
    var out = new PackedPlaces(new BitSet());
    Place later = top(places.getLast().group());
    int count = 0;
    for (Place place : places.reversed()) {
      out.write(later, place);
      if (out.at > mostBits) {
        break;
      }
      later = place;
      count++;
    }
    return count;
  }

  /** The places are in rising order, and none is past the group. */
  static String pack(List<Place> places, long group) {
    var out = new PackedPlaces(new BitSet());
    Place later = top(group);
    for (Place place : places.reversed()) {
      out.write(later, place);
      later = place;
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.bits.toByteArray());
  }

  /** Throws an {@link IllegalArgumentException} for a text that {@link #pack} cannot have made. */
  static List<Place> unpack(String text, long group) {
    var in = new PackedPlaces(BitSet.valueOf(Base64.getUrlDecoder().decode(text)));
    List<Place> places = new ArrayList<>();
    for (Place later = top(group); in.at < in.bits.length(); later = places.getLast()) {
      long groups = in.read() - 1;
      long index = groups == 0 ? later.index() - in.read() : in.read() - 1;
      if (groups >= later.group() || index < 0 || index > Place.LAST_INDEX) {
        throw new IllegalArgumentException("not a place");
      }
      places.add(new Place(later.group() - groups, (int) index));
    }
    return places.reversed();
  }

  private static Place top(long group) {
    return new Place(group + 1, 0);
  }

  private void write(Place later, Place place) {
    long groups = later.group() - place.group();
    write(groups + 1);
    write(groups == 0 ? later.index() - place.index() : place.index() + 1L);
  }

  /** The number is at least 1. */
  private void write(long number) {
    int highest = Long.SIZE - 1 - Long.numberOfLeadingZeros(number);
    at += highest;
    for (int bit = highest; bit >= 0; bit--) {
      bits.set(at++, (number >>> bit & 1) != 0);
    }
  }

  private long read() {
    int highest = bits.nextSetBit(at) - at;
    if (highest < 0 || highest >= Long.SIZE - 1) {
      throw new IllegalArgumentException("not a number");
    }
    at += highest;
    long number = 0;
    for (int bit = highest; bit >= 0; bit--) {
      number = number << 1 | (bits.get(at++) ? 1 : 0);
    }
    return number;
  }
}
