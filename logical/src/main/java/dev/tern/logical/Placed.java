package dev.tern.logical;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.pipeline.Pipeline;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A resource with all else that its rules depend on, so that they can be built later and elsewhere.
 * A security group's rules are left to {@link GroupRules}.
 *
 * @param network a port's network
 */
record Placed(@Nullable Resource resource, int network) {
  private static final int RULES_FOR_A_PORT = 6;
  private static final int RULES_FOR_A_SUBNET = 5;

  /** About how many rules the resource has. */
  static int cost(@Nullable Resource resource) {
    return switch (resource) {
      case Port port -> port.binding() == null ? 0 : RULES_FOR_A_PORT;
      case Subnet _ -> RULES_FOR_A_SUBNET;
      case Router router -> router.routes().size();
      case null, default -> 0;
    };
  }

  /** About how much memory the resource takes. */
  static int bytes(@Nullable Resource resource) {
    return switch (resource) {
      case SecurityGroup group -> 200 + 64 * group.rules().size();
      case Router router -> 200 + 64 * router.routes().size();
      case null -> 0;
      default -> 200;
    };
  }

  List<UniversalRule> rules() {
    return switch (resource) {
      case Port port -> {
        var rules = new ArrayList<>(Pipeline.spanRules(port, network));
        rules.addAll(Pipeline.localRules(port, network));
        yield rules;
      }
      case Subnet subnet -> Pipeline.spanRules(subnet);
      case Router router -> Pipeline.spanRules(router);
      case null, default -> List.of();
    };
  }
}
