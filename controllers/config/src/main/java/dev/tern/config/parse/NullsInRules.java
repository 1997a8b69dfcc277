package dev.tern.config.parse;

import static dev.tern.config.field.Refusal.invalid;
import static dev.tern.config.schema.SecurityGroupSchema.ICMP_CODE;
import static dev.tern.config.schema.SecurityGroupSchema.ICMP_TYPE;
import static dev.tern.config.schema.SecurityGroupSchema.PORT_MAX;
import static dev.tern.config.schema.SecurityGroupSchema.PORT_MIN;
import static dev.tern.config.schema.SecurityGroupSchema.PROTOCOL;
import static dev.tern.config.schema.SecurityGroupSchema.REMOTE_CIDR;
import static dev.tern.config.schema.SecurityGroupSchema.REMOTE_GROUP;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.SecurityGroupSchema;
import dev.tern.model.SecurityGroup.Protocol;
import java.util.List;
import java.util.Optional;

/**
 * A template writes null for a variable that is not set, and that must not open a port to everyone.
 * A null is taken only where the rest of the rule leaves nothing for it to widen. This is apart
 * from the parser, which must still read what earlier releases saved.
 */
public final class NullsInRules {
  private static final List<Field<List<Fields>>> LISTS =
      List.of(SecurityGroupSchema.RULES, SecurityGroupSchema.ADD_RULES);

  private NullsInRules() {}

  /** The problem with the first null that would widen a rule, if there is one. */
  public static Optional<Problem> widening(List<Operation> ops) {
    for (int op = 0; op < ops.size(); op++) {
      for (Field<List<Fields>> list : LISTS) {
        int index = 0;
        for (Fields rule : ops.get(op).fields().getOr(list, List.of())) {
          try {
            refuseWidening(rule);
          } catch (Refusal refusal) {
            return Optional.of(
                refusal.in("[" + index + "]").in(list).at(op, ops.get(op).target()).problem());
          }
          index++;
        }
      }
    }
    return Optional.empty();
  }

  private static void refuseWidening(Fields rule) {
    Protocol protocol = rule.getOr(PROTOCOL, Protocol.ANY);
    refuse(rule, "anyone", List.of(REMOTE_CIDR, REMOTE_GROUP));
    refuse(rule, "every protocol", List.of(PROTOCOL));
    if (protocol.hasPorts()) {
      refuse(rule, "every port", List.of(PORT_MIN, PORT_MAX));
    }
    if (protocol.equals(Protocol.ICMP)) {
      refuse(rule, "every type", List.of(ICMP_TYPE));
    }
    if (rule.get(ICMP_TYPE) != null) {
      refuse(rule, "every code", List.of(ICMP_CODE));
    }
  }

  /** Any one of these fields would narrow the rule. */
  private static void refuse(Fields rule, String allowed, List<Field<?>> narrowing) {
    if (narrowing.stream().allMatch(field -> rule.get(field) == null)) {
      for (Field<?> field : narrowing) {
        if (rule.clears(field)) {
          throw invalid("null would allow " + allowed + "; if you mean that, leave the field out")
              .in(field);
        }
      }
    }
  }
}
