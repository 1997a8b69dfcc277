package dev.tern.chassis.session;

import static dev.tern.chassis.table.Delta.BUNDLE;
import static dev.tern.chassis.table.Delta.XID;
import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.DELETE;

import dev.tern.chassis.table.Delta;
import dev.tern.node.Link;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends one bundle up to its barrier or commit: the deletions and additions, within a {@link
 * VersionSwap} and perhaps a {@link BundleSeal}. A small bundle is one write. A large one goes in
 * chunks, encoded only as fast as the switch reads them. The first add opens the bundle: a request
 * to open would only cost the switch a reply.
 */
final class BundleWriter {
  private static final int CHUNK_BYTES = 60 << 10;
  private static final int FIXED_BYTES = 1000;
  private static final int USUAL_RULE_BYTES = 224;
  private static final int COOKIE_BEFORE_MATCH = 40;

  private static final Version BLANK = new Version(0, 1, 0, 0, 0);
  private static final Template SEALED_HEAD =
      Template.of(
          bundle -> {
            BundleSeal.begin(bundle);
            VersionSwap.begin(BLANK.rule(), bundle);
          });
  private static final Template SEALED_TAIL =
      Template.of(
          bundle -> {
            VersionSwap.end(BLANK.rule(), bundle);
            BundleSeal.end(bundle);
          });

  /** The messages at one end of a bundle. */
  private interface End {
    void write(ByteBuf out);
  }

  /** Such messages encoded once, with the places at which they name a version, or add it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Template(byte[] bytes, int[] matches, int[] cookies) {
    static Template of(Consumer<BiConsumer<FlowCommand, EncodedRule>> flowMods) {
      ByteBuf out = Unpooled.buffer();
      var matches = new IntArrayList();
      var cookies = new IntArrayList();
      flowMods.accept(
          (command, rule) -> {
            if (rule.equals(BLANK.rule())) {
              matches.add(out.writerIndex() + Messages.BUNDLED_MATCH);
              if (command == ADD) {
                cookies.add(matches.getInt(matches.size() - 1) - COOKIE_BEFORE_MATCH);
              }
            }
            Delta.write(out, command, rule);
          });
      return new Template(ByteBufUtil.getBytes(out), matches.toIntArray(), cookies.toIntArray());
    }

    void write(ByteBuf out, Version version) {
      int start = out.writerIndex();
      out.writeBytes(bytes);
      for (int match : matches) {
        version.stamp(out, start + match);
      }
      for (int cookie : cookies) {
        out.setLong(start + cookie, version.cookie());
      }
    }
  }

  private final End head;
  private final End tail;
  private final Delta.Cursor rules;
  private final boolean commits;
  private boolean opened;
  private boolean finished;

  private BundleWriter(End head, Delta delta, End tail, boolean commits) {
    this.head = head;
    this.tail = tail;
    this.rules = delta.new Cursor();
    this.commits = commits;
  }

  /** A swap and a barrier. The monitors of older releases know only this as a replica's work. */
  static BundleWriter plain(EncodedRule from, Version to, Delta delta) {
    return emptying(Set.of(), from, to, delta);
  }

  /** The same, and it empties these tables before the delta's rules go in. */
  static BundleWriter emptying(Set<Integer> tables, EncodedRule from, Version to, Delta delta) {
    End head =
        out -> {
          VersionSwap.begin(from, into(out));
          tables.forEach(table -> Delta.write(out, DELETE, Rule.of(table, 0, Match.ANY).encode()));
        };
    return new BundleWriter(head, delta, out -> VersionSwap.end(to.rule(), into(out)), false);
  }

  /** A sealed swap, and then a barrier, or the commit in the same trip. */
  static BundleWriter sealed(Version from, Version to, Delta delta, boolean commits) {
    return new BundleWriter(
        out -> SEALED_HEAD.write(out, from), delta, out -> SEALED_TAIL.write(out, to), commits);
  }

  static BundleWriter reserving(Reservation reservation) {
    return new BundleWriter(
        out -> VersionSwap.reserve(reservation.rule(), into(out)), Delta.NOTHING, _ -> {}, false);
  }

  /** The next chunk. */
  ByteBuf next(Link link) {
    long expected = FIXED_BYTES + (long) USUAL_RULE_BYTES * rules.left();
    ByteBuf out = link.buffer((int) Math.min(expected, CHUNK_BYTES + (4 << 10)));
    if (!opened) {
      opened = true;
      head.write(out);
    }
    rules.writeUpTo(out, CHUNK_BYTES);
    if (rules.left() > 0) {
      return out;
    }
    finished = true;
    tail.write(out);
    return commits
        ? Messages.bundleControl(out, XID, BUNDLE, BundleControl.COMMIT)
        : Messages.barrier(out, XID);
  }

  private static BiConsumer<FlowCommand, EncodedRule> into(ByteBuf out) {
    return (command, rule) -> Delta.write(out, command, rule);
  }

  /** The flow-mods that have been sent. */
  int written() {
    return rules.written();
  }

  /** Whether the barrier or commit has been sent. */
  boolean finished() {
    return finished;
  }
}
