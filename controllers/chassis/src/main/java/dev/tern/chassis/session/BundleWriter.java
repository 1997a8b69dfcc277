package dev.tern.chassis.session;

import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;

import dev.tern.chassis.table.Delta;
import dev.tern.node.Link;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Sends one bundle up to its barrier or commit: the deletions and additions, within a {@link Swap}
 * and perhaps a {@link BundleSeal}. A small bundle is one write. A large one goes in chunks,
 * encoded only as fast as the switch reads them. The first add opens the bundle: a request to open
 * would only cost the switch a reply.
 */
final class BundleWriter {
  enum Form {
    /** A swap and a barrier. The monitors of older releases know only this as a replica's work. */
    PLAIN,
    /** Sealed too, to learn that the switch accepts a seal. */
    SEALED,
    /** Sealed, and committed in the same trip. */
    COMMITTED
  }

  /** A connection has one bundle at a time, so all have the same id. */
  static final int BUNDLE = 1;

  static final int RULES_PER_CHUNK = 256;

  private static final int CHUNK_BYTES = 60 << 10;
  private static final int FIXED_BYTES = 1000;
  private static final int USUAL_RULE_BYTES = 224;

  private final @Nullable EncodedRule from;
  private final EncodedRule to;
  private final Delta delta;
  private final Form form;
  private final int xid;
  private int written;
  private boolean opened;
  private boolean finished;

  BundleWriter(@Nullable EncodedRule from, EncodedRule to, Delta delta, Form form, int xid) {
    this.from = from;
    this.to = to;
    this.delta = delta;
    this.form = form;
    this.xid = xid;
  }

  /** Sends the next chunk, if the link takes it. */
  void pump(Link link) {
    if (!finished && link.writable()) {
      long expected = FIXED_BYTES + (long) USUAL_RULE_BYTES * (delta.size() - written);
      ByteBuf out = link.buffer((int) Math.min(expected, CHUNK_BYTES + (4 << 10)));
      if (!opened) {
        opened = true;
        if (form != Form.PLAIN) {
          BundleSeal.begin((command, rule) -> add(out, command, rule));
        }
        Swap.begin(from, (command, rule) -> add(out, command, rule));
      }
      int deletes = delta.deletes().size();
      for (; written < delta.size() && out.writerIndex() < CHUNK_BYTES; written++) {
        if (written < deletes) {
          add(out, DELETE_STRICT, delta.deletes().get(written));
        } else {
          add(out, ADD, delta.adds().get(written - deletes));
        }
      }
      if (written == delta.size()) {
        finished = true;
        Swap.end(to, (command, rule) -> add(out, command, rule));
        if (form != Form.PLAIN) {
          BundleSeal.end((command, rule) -> add(out, command, rule));
        }
        if (form == Form.COMMITTED) {
          Messages.bundleControl(out, xid, BUNDLE, BundleControl.COMMIT);
        } else {
          Messages.barrier(out, xid);
        }
      }
      link.send(out);
    }
  }

  private void add(ByteBuf out, FlowCommand command, EncodedRule rule) {
    Messages.bundleAdd(out, xid, BUNDLE, command, rule);
  }

  /** Whether the barrier or commit has been sent. */
  boolean finished() {
    return finished;
  }
}
