package dev.tern.check;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A stretch of a run, such as an outage. */
public record Period(long fromUs, long toUs) {
  /** Reads two Unix times. */
  public static final class Converter implements ITypeConverter<Period> {
    @Override
    public Period convert(String text) {
      double[] seconds = Stream.of(text.split(":", -1)).mapToDouble(Double::parseDouble).toArray();
      if (seconds.length != 2 || !(seconds[0] < seconds[1])) {
        throw new TypeConversionException("give an earlier and a later time, with a colon between");
      }
      return new Period((long) (seconds[0] * 1e6), (long) (seconds[1] * 1e6));
    }
  }

  boolean overlaps(long sinceUs, long untilUs) {
    return sinceUs <= toUs && untilUs >= fromUs;
  }

  /** The longest part of a wait that lies outside the periods, without a break. */
  static long longestOutside(List<Period> periods, long sinceUs, long doneUs) {
    long longest = Long.MIN_VALUE;
    long startUs = sinceUs;
    for (Period each : periods.stream().sorted(Comparator.comparingLong(Period::fromUs)).toList()) {
      if (each.overlaps(startUs, doneUs)) {
        longest = Math.max(longest, each.fromUs - startUs);
        startUs = each.toUs;
      }
    }
    return Math.max(longest, doneUs - startUs);
  }
}
