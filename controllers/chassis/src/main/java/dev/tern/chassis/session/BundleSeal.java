package dev.tern.chassis.session;

import static dev.tern.openflow.FlowCommand.ADD;
import static dev.tern.openflow.FlowCommand.ADD_KEEPING_COOKIE;
import static dev.tern.openflow.FlowCommand.ASSERT_ABSENT;
import static dev.tern.openflow.FlowCommand.DELETE_IF_COOKIE_EVEN;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.util.function.BiConsumer;

/**
 * The first and last flow-mods of a bundle, which keep its end from taking effect without its
 * beginning. Open vSwitch throws an idle bundle away, and opens a new one for what comes next.
 *
 * <p>The first adds a mark. The last three add it again, which leaves it with no cookie unless it
 * was there, delete it unless it has no cookie, and fail if it is left. The last two, or the last
 * alone, change nothing.
 */
public final class BundleSeal {
  public static final int TABLE = 251;

  private static final Rule MARK = Rule.of(TABLE, 0x5ea1, Match.ANY);
  private static final EncodedRule WHOLE = MARK.encode();
  private static final EncodedRule BROKEN = MARK.withCookie(FlowCommand.NO_COOKIE).encode();

  private BundleSeal() {}

  public static void begin(BiConsumer<FlowCommand, EncodedRule> bundle) {
    bundle.accept(ADD, WHOLE);
  }

  public static void end(BiConsumer<FlowCommand, EncodedRule> bundle) {
    bundle.accept(ADD_KEEPING_COOKIE, WHOLE);
    bundle.accept(DELETE_IF_COOKIE_EVEN, WHOLE);
    bundle.accept(ASSERT_ABSENT, BROKEN);
  }
}
