package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** A running bound on the rules that one tenant compiles to. */
final class RuleEstimate {
  static final long MOST_PER_SWITCH = 250_000;
  static final long MOST_IN_ALL = 100_000_000;

  private final Int2IntOpenHashMap portsBySwitch = new Int2IntOpenHashMap();
  private long perSwitch;

  /** Adds a resource if {@code sign} is 1, and takes it away if it is -1. */
  void count(Resource resource, int sign) {
    perSwitch +=
        (long) sign
            * switch (resource) {
              case Port _ -> 3;
              case Router router -> 1 + router.routes().size();
              case SecurityGroup group -> group.rules().size();
              default -> 3;
            };
    if (resource instanceof Port port
        && port.binding() != null
        && portsBySwitch.addTo(port.binding().switchKey(), sign) + sign == 0) {
      portsBySwitch.remove(port.binding().switchKey());
    }
  }

  long perSwitch() {
    return perSwitch;
  }

  long inAll() {
    return perSwitch * portsBySwitch.size();
  }
}
