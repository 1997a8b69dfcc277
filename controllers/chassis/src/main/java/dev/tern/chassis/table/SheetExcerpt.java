package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** What one switch needs of a {@link RuleSheet}. Rules are taken out only before it is sent. */
final class SheetExcerpt {
  final RuleSheet sheet;
  private final BitSet leftOut = new BitSet(0);
  private int size;

  SheetExcerpt(RuleSheet sheet) {
    this.sheet = sheet;
    this.size = sheet.rules.size();
  }

  /** Of rules that no other switch shares, only to take some out. */
  static SheetExcerpt of(List<EncodedRule> rules) {
    return new SheetExcerpt(new RuleSheet(true, rules, false));
  }

  int size() {
    return size;
  }

  /** Returns false if that place was left out already. */
  boolean leaveOut(int place) {
    if (leftOut.get(place)) {
      return false;
    }
    leftOut.set(place);
    size--;
    return true;
  }

  /** Takes out a rule with this digest, which is how the store knows rules too. */
  boolean take(long digest) {
    long[] index = sheet.index();
    for (int at = RuleSheet.slot(index, (int) digest);
        index[at + 1] != 0;
        at = RuleSheet.slot(index, at + 2)) {
      if (index[at] == digest && leaveOut((int) index[at + 1] - 1)) {
        return true;
      }
    }
    return false;
  }

  List<EncodedRule> rules() {
    var rules = new ArrayList<EncodedRule>(size);
    for (int i = leftOut.nextClearBit(0); rules.size() < size; i = leftOut.nextClearBit(i + 1)) {
      rules.add(sheet.rules.get(i));
    }
    return rules;
  }

  boolean allShapes(IntPredicate test) {
    int[] shapes = sheet.encoded().shapes();
    int last = Integer.MIN_VALUE;
    for (int i = 0; i < shapes.length; i++) {
      if (shapes[i] != last && !leftOut.get(i)) {
        last = shapes[i];
        if (!test.test(last)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The first place from this one on that is not left out. */
  int next(int place) {
    return leftOut.nextClearBit(place);
  }

  /** Copies adjacent flow-mods, until they just pass so many bytes. Returns how many. */
  int write(ByteBuf out, int from, int bytes) {
    RuleSheet.Encoded encoded = sheet.encoded();
    int[] starts = encoded.starts();
    int gap = leftOut.nextSetBit(from);
    int found =
        Arrays.binarySearch(
            starts, from + 1, gap < 0 ? starts.length - 1 : gap, starts[from] + bytes);
    int to = found < 0 ? -found - 1 : found;
    out.writeBytes(encoded.bytes(), starts[from], starts[to] - starts[from]);
    return to - from;
  }
}
