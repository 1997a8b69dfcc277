package dev.tern.config.command;

import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a change turned out to cost. Every input controller applies every change, so each knows all
 * costs.
 *
 * @param tenant the {@link #tenantOf tenant} that it is laid to
 * @param byOperator what operators do to a tenant is counted apart from what it does itself
 * @param ticket the one that it came with, or 0
 * @param share that of the tenant that sent it, or 1
 * @param rules all that it writes, and more for each that is compiled; 0 unless it was accepted
 * @param copies those of them that are shared rules, on switches that their tenants stay on or join
 * @param rebuilt about how many rules the logical layer builds only to find that they are the same
 * @param span how many switches its first tenant is on, if it was accepted
 * @param footprint null if the change is small, and was not counted
 */
public record Cost(
    String tenant,
    boolean byOperator,
    int share,
    long ticket,
    long rules,
    long copies,
    long rebuilt,
    int span,
    @Nullable Footprint footprint,
    Result result) {
  /**
   * A tenant on this many switches is wide. Writing to all takes as long as a group's other work.
   */
  public static final int WIDE = 256;

  public static String tenantOf(Access caller, List<Operation> ops) {
    return caller.isOperator() && !ops.isEmpty()
        ? ops.getFirst().target().owner()
        : caller.tenant();
  }
}
