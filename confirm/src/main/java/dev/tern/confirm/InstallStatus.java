package dev.tern.confirm;

import java.util.List;

/**
 * The chassis layer, as one input controller hears it.
 *
 * @param installed every switch has confirmed every group through this one, leaving out deleted
 *     switches that cannot be reached
 * @param lagging in order of key
 */
public record InstallStatus(long installed, List<Reporter> reporters, List<LaggingSwitch> lagging) {
  /**
   * One chassis replica with a link to this input controller.
   *
   * @param written see {@link Progress#written}
   */
  public record Reporter(
      String node, int shard, int shards, boolean loaded, long written, long installed) {}
}
