package dev.tern.agent.upkeep;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The connection tracker of one datapath. It is told only of Tern's own zones. */
interface Tracker {
  /** A limit that only makes a zone be counted. */
  int ENDLESS = 1_000_000_000;

  Pattern LIMIT = Pattern.compile("zone=(\\d+),limit=(\\d+),count=(\\d+)");

  /** What the zones hold. It is filled in by the tracker. */
  final class Census {
    final Map<Integer, Long> held = new HashMap<>();
    final Set<Integer> limited = new HashSet<>();

    /** The kernel tracks Geneve too, but evicts that when it needs room. */
    long evictable;

    /** From the output of {@code ct-get-limits}. */
    static Census ofLimits(String limits) {
      var census = new Census();
      for (Matcher line = LIMIT.matcher(limits); line.find(); ) {
        int zone = Integer.parseInt(line.group(1));
        long limit = Long.parseLong(line.group(2));
        census.held.put(zone, Long.parseLong(line.group(3)));
        if (limit > 0 && limit < ENDLESS) {
          census.limited.add(zone);
        }
      }
      return census;
    }

    long in(int zone) {
      return held.getOrDefault(zone, 0L);
    }
  }

  /** Sizes the table for so many connections, as far as the machine allows. */
  void prepare(long connections) throws IOException;

  /** Makes sure that these new zones will be in a census. */
  void count(Collection<Integer> zones) throws IOException;

  long used() throws IOException;

  long size() throws IOException;

  Census census() throws IOException;

  /** Lets a zone that holds so many connections open only so many more. */
  void limit(int zone, long held, long more) throws IOException;

  void lift(int zone) throws IOException;

  void flush(int zone) throws IOException;

  /** Undoes all that was set for these zones. */
  void release(Collection<Integer> zones) throws IOException;
}
