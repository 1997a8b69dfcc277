package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rules that are all added, or all deleted, on many switches. They are encoded and indexed once,
 * when that is first needed, and each switch has an {@link SheetExcerpt}. Any thread may use one.
 */
final class RuleSheet {
  /** The bundled flow-mods, one after another. {@code starts} also says where the last ends. */
  @SuppressWarnings("ArrayRecordComponent")
  record Encoded(byte[] bytes, int[] starts, int[] shapes) {}

  final boolean adds;
  final List<EncodedRule> rules;

  /** Whether the rules are one of a tenant's {@link Pages}. */
  final boolean page;

  private volatile @Nullable Encoded encoded;
  private volatile long @Nullable [] index;

  RuleSheet(boolean adds, List<EncodedRule> rules, boolean page) {
    this.adds = adds;
    this.rules = rules;
    this.page = page;
  }

  Encoded encoded() {
    Encoded known = encoded;
    return known == null ? encode() : known;
  }

  private synchronized Encoded encode() {
    if (encoded == null) {
      FlowCommand command = adds ? FlowCommand.ADD : FlowCommand.DELETE_STRICT;
      int[] starts = new int[rules.size() + 1];
      int[] shapes = new int[rules.size()];
      for (int i = 0; i < shapes.length; i++) {
        starts[i + 1] = Math.addExact(starts[i], Messages.bundleAddBytes(command, rules.get(i)));
        shapes[i] = rules.get(i).shape();
      }
      byte[] bytes = new byte[starts[shapes.length]];
      ByteBuf out = Unpooled.wrappedBuffer(bytes).clear();
      rules.forEach(rule -> Delta.write(out, command, rule));
      encoded = new Encoded(bytes, starts, shapes);
    }
    return encoded;
  }

  /**
   * A hash table with linear probing. Each slot is a rule's digest and then its place plus one, so
   * that a probe touches one line of memory, and no rule. That is most of a large table's reading.
   */
  long[] index() {
    long[] known = index;
    return known == null ? makeIndex() : known;
  }

  private synchronized long[] makeIndex() {
    if (index == null) {
      long[] slots = new long[2 * HashCommon.arraySize(rules.size() + 1, 0.7f)];
      for (int place = 0; place < rules.size(); place++) {
        long digest = DesiredTable.digestOf(rules.get(place));
        int at = slot(slots, (int) digest);
        while (slots[at + 1] != 0) {
          at = slot(slots, at + 2);
        }
        slots[at] = digest;
        slots[at + 1] = place + 1L;
      }
      index = slots;
    }
    return index;
  }

  static int slot(long[] index, int near) {
    return near & (index.length - 2);
  }
}
