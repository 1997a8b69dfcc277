package dev.tern.chassis.session;

import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_CHECKING_OVERLAP;
import static dev.tern.openflow.FlowCommand.ADD_KEEPING_COOKIE;
import static dev.tern.openflow.FlowCommand.ASSERT_ABSENT;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;

import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The flow-mods around a bundle's rules that make it a compare-and-swap on the {@link Version}: the
 * commit fails unless the switch holds the expected version, or none if none is expected.
 */
public enum Swap {
  /**
   * Adding the expected version leaves a rule with no cookie unless that version was there. Once it
   * is deleted the table must be empty, so a foreign rule can stop a bundle but never admit one.
   */
  BY_COOKIE {
    @Override
    public void begin(@Nullable EncodedRule from, BiConsumer<FlowCommand, EncodedRule> bundle) {
      if (from != null) {
        bundle.accept(ADD_KEEPING_COOKIE, from);
        bundle.accept(ASSERT_ABSENT, WITH_NO_COOKIE);
        bundle.accept(DELETE_STRICT, from);
      }
    }

    @Override
    public void end(EncodedRule to, BiConsumer<FlowCommand, EncodedRule> bundle) {
      bundle.accept(ASSERT_ABSENT, ANY_RULE);
      bundle.accept(ADD, to);
    }
  },

  /**
   * For the simulated switch of release 0.2.0, which cannot modify rules. A checked add fails on
   * overlap, unless the very same rule exists. On Open vSwitch a rule of priority 0 defeats this.
   */
  BY_OVERLAP {
    @Override
    public void begin(@Nullable EncodedRule from, BiConsumer<FlowCommand, EncodedRule> bundle) {
      bundle.accept(from == null ? ADD_CHECKING_OVERLAP : ADD, ANY_RULE);
      if (from != null) {
        bundle.accept(ADD_CHECKING_OVERLAP, from);
        bundle.accept(DELETE_STRICT, from);
      }
      bundle.accept(DELETE_STRICT, ANY_RULE);
    }

    @Override
    public void end(EncodedRule to, BiConsumer<FlowCommand, EncodedRule> bundle) {
      bundle.accept(ADD, to);
    }
  };

  private static final Rule ALL = Rule.of(Version.TABLE, Version.PRIORITY, Match.ANY);
  private static final EncodedRule ANY_RULE = ALL.encode();
  private static final EncodedRule WITH_NO_COOKIE = ALL.withCookie(FlowCommand.NO_COOKIE).encode();
  private static final List<FlowEvent> FIRST_EVENTS =
      List.of(
          new FlowEvent(FlowEvent.Kind.ADDED, Version.TABLE),
          new FlowEvent(FlowEvent.Kind.REMOVED, Version.TABLE));

  public abstract void begin(
      @Nullable EncodedRule from, BiConsumer<FlowCommand, EncodedRule> bundle);

  public abstract void end(EncodedRule to, BiConsumer<FlowCommand, EncodedRule> bundle);

  /** Whether a commit whose events begin so is a swap, and thus the work of another replica. */
  public static boolean begins(List<FlowEvent> events) {
    return events.size() >= 2 && events.subList(0, 2).equals(FIRST_EVENTS);
  }

  /** Changes nothing. Only a switch that lacks {@link #BY_COOKIE} answers with a bad command. */
  static ByteBuf probe(ByteBuf out, int xid) {
    Messages.bundleAdd(out, xid, BundleWriter.BUNDLE, ASSERT_ABSENT, ANY_RULE);
    return Messages.bundleControl(out, xid, BundleWriter.BUNDLE, BundleControl.DISCARD);
  }
}
