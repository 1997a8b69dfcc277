package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rules that are all added, or all deleted, on many switches. They are encoded and indexed once,
 * when that is first needed, and each switch has an {@link Excerpt}. Any thread may use one.
 */
final class Sheet {
  /** The bundled flow-mods, one after another. {@code starts} also says where the last ends. */
  @SuppressWarnings("ArrayRecordComponent")
  record Encoded(byte[] bytes, int[] starts, int[] shapes) {}

  /**
   * Finds rules, any of which may stand twice, by their digests. A set of the rules themselves
   * would fetch one from memory at every probe, which is most of the time for a large table.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Index(Long2IntOpenHashMap lastWithDigest, int[] previous) {}

  final boolean adds;
  final List<EncodedRule> rules;

  /** Whether the rules are one of a tenant's {@link Pages}. */
  final boolean page;

  private volatile @Nullable Encoded encoded;
  private volatile @Nullable Index index;

  Sheet(boolean adds, List<EncodedRule> rules, boolean page) {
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

  Index index() {
    Index known = index;
    return known == null ? makeIndex() : known;
  }

  private synchronized Index makeIndex() {
    if (index == null) {
      var made = new Index(new Long2IntOpenHashMap(rules.size()), new int[rules.size()]);
      made.lastWithDigest.defaultReturnValue(-1);
      for (int i = 0; i < rules.size(); i++) {
        made.previous[i] = made.lastWithDigest.put(DesiredTable.digestOf(rules.get(i)), i);
      }
      index = made;
    }
    return index;
  }
}
