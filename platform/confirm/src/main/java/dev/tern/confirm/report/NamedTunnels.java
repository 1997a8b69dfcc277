package dev.tern.confirm.report;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The tunnel addresses in rules that a switch is about to lose, and that may be of a lost history.
 * They travel as the answer to an {@link Adoption} of no switch, which older releases pass over.
 *
 * @param group the one that the table held, or {@link #ANOTHER_CLUSTER}
 */
public record NamedTunnels(long group, List<Integer> addresses) {
  public static final long ANOTHER_CLUSTER = Long.MAX_VALUE;

  /** No switch has this key. */
  public static final int NO_SWITCH = 0;

  public void write(ByteBuf out) {
    new Adoption(NO_SWITCH, 0, group).write(out);
    new Adoption.Effect(0, 0, addresses).write(out);
  }
}
