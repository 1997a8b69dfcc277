package dev.tern.check;

import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * From the killing of all controllers until the first was started again. The bound on a change that
 * was unfinished then runs from its end.
 */
public record Outage(long fromUs, long toUs) {
  static final Outage NONE = new Outage(Long.MIN_VALUE, Long.MIN_VALUE);

  /** Reads two Unix times. */
  public static final class Converter implements ITypeConverter<Outage> {
    @Override
    public Outage convert(String text) {
      double[] seconds = Stream.of(text.split(":", -1)).mapToDouble(Double::parseDouble).toArray();
      if (seconds.length != 2 || !(seconds[0] < seconds[1])) {
        throw new TypeConversionException("give an earlier and a later time, with a colon between");
      }
      return new Outage((long) (seconds[0] * 1e6), (long) (seconds[1] * 1e6));
    }
  }

  /** The part of a wait that counts against the bound. */
  long countedUs(long sinceUs, long doneUs) {
    return sinceUs > toUs || doneUs < fromUs
        ? doneUs - sinceUs
        : Math.max(fromUs - sinceUs, doneUs - toUs);
  }
}
