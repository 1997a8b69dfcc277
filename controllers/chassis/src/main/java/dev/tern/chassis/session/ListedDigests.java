package dev.tern.chassis.session;

import dev.tern.chassis.table.DesiredTable;
import dev.tern.openflow.ListedRules;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rules that one driver's switches list the digests that they were written with. Open
 * vSwitch has a spelling of its own, and undoing that costs far more than the digest.
 */
final class ListedDigests {
  /** A table of so many rules has most of them in common with many others. */
  private static final int LARGE_TABLE = 8192;

  /** These take 8 MB. */
  private static final int MOST_REMEMBERED = 390_000;

  /** From the digest as listed to the digest as written. It lasts while a dump uses it. */
  private WeakReference<@Nullable Long2LongMap> remembered = new WeakReference<>(null);

  /**
   * For one dump of about so many rules.
   *
   * @param respells false if the switch is expected to list rules as they were written
   */
  ToLongFunction<ListedRules> forTable(int rules, boolean respells) {
    if (!respells) {
      return DesiredTable::digestOf;
    } else if (rules < LARGE_TABLE) {
      return ListedDigests::asWritten;
    }
    Long2LongMap known = remembered();
    return rule -> {
      long listed = DesiredTable.digestOf(rule);
      long written = known.get(listed);
      if (written == known.defaultReturnValue()) {
        written = asWritten(rule);
        if (known.size() < MOST_REMEMBERED) {
          known.put(listed, written);
        }
      }
      return written;
    };
  }

  private Long2LongMap remembered() {
    Long2LongMap known = remembered.get();
    if (known == null) {
      known = new Long2LongOpenHashMap();
      remembered = new WeakReference<>(known);
    }
    return known;
  }

  private static long asWritten(ListedRules listed) {
    return DesiredTable.digestOf(listed.rule().respelled());
  }
}
