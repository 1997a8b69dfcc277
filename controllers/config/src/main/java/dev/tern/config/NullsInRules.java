package dev.tern.config;

import static dev.tern.config.Refusal.invalid;
import static dev.tern.config.SecurityGroupSchema.ICMP_CODE;
import static dev.tern.config.SecurityGroupSchema.ICMP_TYPE;
import static dev.tern.config.SecurityGroupSchema.PORT_MAX;
import static dev.tern.config.SecurityGroupSchema.PORT_MIN;
import static dev.tern.config.SecurityGroupSchema.PROTOCOL;
import static dev.tern.config.SecurityGroupSchema.REMOTE_CIDR;
import static dev.tern.config.SecurityGroupSchema.REMOTE_GROUP;

import dev.tern.model.SecurityGroup.Protocol;
import java.util.List;

/**
 * A template writes null for a variable that is not set, and that must not open a port to everyone.
 * A null is taken only where the rest of the rule leaves nothing for it to widen.
 */
final class NullsInRules {
  private NullsInRules() {}

  static void refuseWidening(Fields rule) {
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
