package dev.tern.chassis.session;

import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_KEEPING_COOKIE;
import static dev.tern.openflow.FlowCommand.ASSERT_ABSENT;
import static dev.tern.openflow.FlowCommand.DELETE_STRICT;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The flow-mods around a bundle's rules that make it a compare-and-swap on the {@link Version}.
 * Adding the expected version leaves a rule with no cookie, unless that version was there. Once it
 * is deleted its table must be empty, so a foreign rule can stop a bundle but never admit one.
 */
public final class VersionSwap {
  private static final Rule ALL = Rule.of(Version.TABLE, Version.PRIORITY, Match.ANY);
  private static final EncodedRule ANY_RULE = ALL.encode();
  private static final EncodedRule WITH_NO_COOKIE = ALL.withCookie(FlowCommand.NO_COOKIE).encode();

  /** Every version names a group, which is not negative. A reservation names none. */
  private static final EncodedRule ANY_VERSION =
      Rule.of(
              Version.TABLE,
              Version.PRIORITY,
              Match.ANY.with(MatchField.METADATA, 0, Long.MIN_VALUE))
          .encode();

  private static final FlowEvent SEALED = new FlowEvent(FlowEvent.Kind.ADDED, BundleSeal.TABLE);
  private static final List<FlowEvent> FIRST_EVENTS =
      List.of(
          new FlowEvent(FlowEvent.Kind.ADDED, Version.TABLE),
          new FlowEvent(FlowEvent.Kind.REMOVED, Version.TABLE));

  private VersionSwap() {}

  /** Expects a version, or a {@link Reservation}. */
  public static void begin(EncodedRule from, BiConsumer<FlowCommand, EncodedRule> bundle) {
    bundle.accept(ADD_KEEPING_COOKIE, from);
    bundle.accept(ASSERT_ABSENT, WITH_NO_COOKIE);
    bundle.accept(DELETE_STRICT, from);
  }

  /**
   * A whole bundle, which adds a {@link Reservation} unless there is a version. It first adds and
   * deletes a rule, so that another replica knows it by how it {@link #begins}.
   */
  public static void reserve(EncodedRule reservation, BiConsumer<FlowCommand, EncodedRule> bundle) {
    bundle.accept(ADD, ANY_RULE);
    bundle.accept(DELETE_STRICT, ANY_RULE);
    bundle.accept(ASSERT_ABSENT, ANY_VERSION);
    bundle.accept(ADD, reservation);
  }

  public static void end(EncodedRule to, BiConsumer<FlowCommand, EncodedRule> bundle) {
    bundle.accept(ASSERT_ABSENT, ANY_RULE);
    bundle.accept(ADD, to);
  }

  /**
   * Whether a swap with these events has a {@link BundleSeal}, as only one to a later group has.
   */
  static boolean sealed(List<FlowEvent> events) {
    return !events.isEmpty() && events.getFirst().equals(SEALED);
  }

  /** Whether a commit whose events begin so is a swap, and thus the work of another replica. */
  public static boolean begins(List<FlowEvent> events) {
    int first = sealed(events) ? 1 : 0;
    return events.size() >= first + 2 && events.subList(first, first + 2).equals(FIRST_EVENTS);
  }
}
