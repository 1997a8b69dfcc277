package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import dev.tern.universal.PortDirectory;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The flow-mods that take one switch from one table to another: deletions by {@linkplain
 * PortDirectory#masks mask}, then deletions of single rules, then additions. Most of a large one is
 * shared with other switches, as bytes. Any thread may use one.
 */
public final class Delta {
  /** A connection has one bundle at a time, so all have the same id. */
  public static final int BUNDLE = 1;

  /** Of all messages of all jobs, but those that discard. A job ends with nothing unanswered. */
  public static final int XID = 4;

  public static final Delta NOTHING = new Delta(List.of(), List.of());

  private final List<EncodedRule> masks;
  private final int masked;
  private final int size;
  final List<EncodedRule> ownDeletes;

  /** Those that delete come first. */
  final List<SheetExcerpt> shared;

  final List<EncodedRule> ownAdds;

  public Delta(List<EncodedRule> deletes, List<EncodedRule> adds) {
    this(deletes, List.of(), adds);
  }

  Delta(List<EncodedRule> ownDeletes, List<SheetExcerpt> shared, List<EncodedRule> ownAdds) {
    this(List.of(), 0, ownDeletes, shared, ownAdds);
  }

  private Delta(
      List<EncodedRule> masks,
      int masked,
      List<EncodedRule> ownDeletes,
      List<SheetExcerpt> shared,
      List<EncodedRule> ownAdds) {
    this.masks = masks;
    this.masked = masked;
    this.ownDeletes = ownDeletes;
    this.shared = shared;
    this.ownAdds = ownAdds;
    int all = masks.size() + ownDeletes.size() + ownAdds.size();
    for (int i = 0; i < shared.size(); i++) {
      all += shared.get(i).size();
    }
    size = all;
  }

  /** This, after the masks of these tenants, each of which has about so many entries. */
  Delta masking(Int2IntMap tenants) {
    var first = new ArrayList<EncodedRule>();
    tenants.keySet().forEach(tenant -> first.addAll(PortDirectory.masks(tenant)));
    return new Delta(first, tenants.values().intStream().sum(), ownDeletes, shared, ownAdds);
  }

  /**
   * Encodes what is shared, so that the thread that sends it only copies. A page is small, and is
   * encoded while the switch reads those before it.
   */
  Delta encoded() {
    for (int i = 0; i < shared.size(); i++) {
      if (!shared.get(i).sheet.page) {
        shared.get(i).sheet.encoded();
      }
    }
    return this;
  }

  /** The flow-mods. */
  public int size() {
    return size;
  }

  /** Those of them that take memory for this switch alone. */
  public int ownSize() {
    return ownDeletes.size() + ownAdds.size();
  }

  /** About how many rules the switch adds or deletes, which is what takes its time. */
  public int work() {
    return size + masked;
  }

  public boolean hasMasks() {
    return !masks.isEmpty();
  }

  /** The rules that are deleted one by one. */
  public List<EncodedRule> deletes() {
    return rules(false);
  }

  public List<EncodedRule> adds() {
    return rules(true);
  }

  private List<EncodedRule> rules(boolean added) {
    var all = new ArrayList<>(added ? ownAdds : ownDeletes);
    for (SheetExcerpt excerpt : shared) {
      if (excerpt.sheet.adds == added) {
        all.addAll(excerpt.rules());
      }
    }
    return all;
  }

  /** Whether the shape of each rule that is added, or else deleted, passes the test. */
  public boolean allShapes(boolean added, IntPredicate test) {
    List<EncodedRule> own = added ? ownAdds : ownDeletes;
    for (int i = 0; i < own.size(); i++) {
      if (!test.test(own.get(i).shape())) {
        return false;
      }
    }
    for (int i = 0; i < shared.size(); i++) {
      if (shared.get(i).sheet.adds == added && !shared.get(i).allShapes(test)) {
        return false;
      }
    }
    return true;
  }

  /** The counts and one of the rules, for a log. */
  public String summary() {
    List<EncodedRule> deletes = deletes();
    int deleted = deletes.size() + masked;
    deletes.addAll(masks);
    List<EncodedRule> adds = adds();
    return size == 0
        ? "no rule that a dump can show"
        : "%d deleted and %d written, such as %s"
            .formatted(deleted, adds.size(), (deletes.isEmpty() ? adds : deletes).getFirst());
  }

  /** Appends one flow-mod of a bundle. */
  public static void write(ByteBuf out, FlowCommand command, EncodedRule rule) {
    Messages.bundleAdd(out, XID, BUNDLE, command, rule);
  }

  /** One bundle's way through the flow-mods. */
  public final class Cursor {
    private int written;
    private int excerpt;
    private int place;

    /** Appends more of them, until the buffer has just passed this length. */
    public void writeUpTo(ByteBuf out, int bytes) {
      int deletesEnd = masks.size() + ownDeletes.size();
      int addsStart = size - ownAdds.size();
      while (written < size && out.writerIndex() < bytes) {
        if (written >= addsStart) {
          write(out, FlowCommand.ADD, ownAdds.get(written++ - addsStart));
        } else if (written < masks.size()) {
          write(out, FlowCommand.DELETE_BY_COOKIE, masks.get(written++));
        } else if (written < deletesEnd) {
          write(out, FlowCommand.DELETE_STRICT, ownDeletes.get(written++ - masks.size()));
        } else {
          copy(out, bytes - out.writerIndex());
        }
      }
    }

    private void copy(ByteBuf out, int bytes) {
      SheetExcerpt from = shared.get(excerpt);
      place = from.next(place);
      if (place == from.sheet.rules.size()) {
        excerpt++;
        place = 0;
      } else {
        int copied = from.write(out, place, bytes);
        place += copied;
        written += copied;
      }
    }

    public int written() {
      return written;
    }

    public int left() {
      return size - written;
    }
  }
}
