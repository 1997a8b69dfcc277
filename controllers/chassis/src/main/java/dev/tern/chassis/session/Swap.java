package dev.tern.chassis.session;

import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_KEEPING_COOKIE;
import static dev.tern.openflow.FlowCommand.ASSERT_ABSENT;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The flow-mods around a bundle's rules that make it a compare-and-swap on the {@link Version}.
 * Adding the expected version leaves a rule with no cookie, unless that version was there. Once it
 * is deleted its table must be empty, so a foreign rule can stop a bundle but never admit one.
 */
public final class Swap {
  private static final Rule ALL = Rule.of(Version.TABLE, Version.PRIORITY, Match.ANY);
  private static final EncodedRule ANY_RULE = ALL.encode();
  private static final EncodedRule WITH_NO_COOKIE = ALL.withCookie(FlowCommand.NO_COOKIE).encode();
  private static final FlowEvent SEALED = new FlowEvent(FlowEvent.Kind.ADDED, BundleSeal.TABLE);
  private static final List<FlowEvent> FIRST_EVENTS =
      List.of(
          new FlowEvent(FlowEvent.Kind.ADDED, Version.TABLE),
          new FlowEvent(FlowEvent.Kind.REMOVED, Version.TABLE));

  private Swap() {}

  /**
   * A null version stands for a switch that has none. Such a bundle adds and deletes a rule too, so
   * that another replica knows it by how it {@link #begins}.
   */
  public static void begin(
      @Nullable EncodedRule from, BiConsumer<FlowCommand, EncodedRule> bundle) {
    if (from == null) {
      bundle.accept(ADD, ANY_RULE);
      bundle.accept(DELETE_STRICT, ANY_RULE);
    } else {
      bundle.accept(ADD_KEEPING_COOKIE, from);
      bundle.accept(ASSERT_ABSENT, WITH_NO_COOKIE);
      bundle.accept(DELETE_STRICT, from);
    }
  }

  public static void end(EncodedRule to, BiConsumer<FlowCommand, EncodedRule> bundle) {
    bundle.accept(ASSERT_ABSENT, ANY_RULE);
    bundle.accept(ADD, to);
  }

  /** Whether a commit whose events begin so is a swap, and thus the work of another replica. */
  public static boolean begins(List<FlowEvent> events) {
    int first = !events.isEmpty() && events.getFirst().equals(SEALED) ? 1 : 0;
    return events.size() >= first + 2 && events.subList(first, first + 2).equals(FIRST_EVENTS);
  }
}
