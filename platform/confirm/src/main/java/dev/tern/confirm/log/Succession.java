package dev.tern.confirm.log;

import java.util.Arrays;
import java.util.List;

/**
 * A datapath that was registered again while it might still lack earlier groups. Chassis shards
 * have dropped its former keys, and with them what it lacked. So until the heir confirms the group
 * that registered it, the changes that may have touched the datapath wait for the heir.
 *
 * @param heir the datapath's key from {@code group} on
 * @param tenants those whose earlier rules the datapath may hold or lack
 */
public record Succession(int heir, long group, List<Integer> formerKeys, List<Integer> tenants) {
  public boolean covers(AwaitedChange change) {
    return change.reachesBackTo(group)
        && (Arrays.stream(change.tenants()).anyMatch(tenants::contains)
            || Arrays.stream(change.switches()).anyMatch(formerKeys::contains));
  }
}
