package dev.tern.pipeline.trace;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What happens to one packet.
 *
 * @param verdict {@link #DELIVERED}, {@link #ANSWERED} or {@link #DROPPED}
 * @param port the name of the port that gets it, if it is delivered and does not leave for the
 *     outside
 * @param reply what happens to that port's answer
 */
public record Trace(
    String verdict, @Nullable String port, String reason, List<Step> steps, @Nullable Trace reply) {
  public static final String DELIVERED = "delivered";

  /** The switch itself replies: to an ARP request, or to a ping to a gateway. */
  public static final String ANSWERED = "answered";

  public static final String DROPPED = "dropped";

  /**
   * One look-up in one table.
   *
   * @param text what it means in the tenant's names, or null if it is mere plumbing
   * @param host the name of the switch
   * @param rule the rule that matched, or null on a miss
   */
  public record Step(
      @Nullable String text,
      @Nullable String host,
      @Nullable String table,
      @Nullable String rule) {}

  /** The same with more said about the packet, and about a reply that is not dropped. */
  public Trace withReason(UnaryOperator<String> more) {
    return verdict.equals(DROPPED)
        ? this
        : new Trace(
            verdict,
            port,
            more.apply(reason),
            steps,
            reply == null ? null : reply.withReason(more));
  }

  /** What a tenant may see. It is the same wherever the ports are plugged in. */
  public Trace withoutPlacement() {
    List<Step> told =
        steps.stream()
            .filter(step -> step.text() != null)
            .map(step -> new Step(step.text(), null, null, null))
            .toList();
    return new Trace(verdict, port, reason, told, reply == null ? null : reply.withoutPlacement());
  }
}
