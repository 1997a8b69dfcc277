package dev.tern.config;

import dev.tern.config.Operation.Verb;
import dev.tern.model.Kind;
import java.util.List;
import java.util.Optional;

/**
 * Released numbers are held in memory until every chassis shard has confirmed. While a shard is
 * away they only pile up, so at some point no new ones may be given out. That point depends on the
 * heap, so it is judged before the log.
 */
public final class HeldNumbers {
  /** With its place in a table, and its share of writing a snapshot. */
  private static final long BYTES_EACH = 160;

  private static final long PARTS_OF_HEAP = 4;

  private HeldNumbers() {}

  /** Whether so many, as {@link ConfigMachine#unsettledNumbers} gives, are all that may be held. */
  public static boolean fill(long count, long heapBytes) {
    return count > heapBytes / PARTS_OF_HEAP / BYTES_EACH;
  }

  /** The refusal for then, unless the change surely takes no number. Revocations take none. */
  public static Optional<Problem> refusal(List<Operation> ops) {
    return ops.stream().allMatch(HeldNumbers::takesNone)
        ? Optional.empty()
        : Optional.of(
            new Refusal(
                    Problem.Code.UNSETTLED,
                    "too many released port numbers wait for a chassis shard that has no"
                        + " controller; until it has one, only deletions, switches, security groups"
                        + " and a port's enabled and security_groups can be changed")
                .problem());
  }

  private static boolean takesNone(Operation op) {
    Kind kind = op.target().kind();
    long harmless = PortSchema.ENABLED.bit() | PortSchema.SECURITY_GROUPS.bit();
    return op.verb() == Verb.DELETE
        || kind == Kind.SECURITY_GROUP
        || kind == Kind.SWITCH
        || (kind == Kind.PORT && op.verb() == Verb.PATCH && op.fields().mentionsOnly(harmless));
  }
}
