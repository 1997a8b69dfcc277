package dev.tern.chassis;

import dev.tern.chassis.ChassisController.ShardStatus;
import dev.tern.node.map.WorkState;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Whether a node gets through to its switches. Only a twin can show that they are not dead. */
final class SwitchReach {
  /** Twins notice the death of a switch within this of each other. */
  private static final long PROOF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long blamelessAt;

  /** It stands when the shards that proved it have moved away. */
  private boolean provenCutOff;

  SwitchReach(long nowNanos) {
    blamelessAt = nowNanos;
  }

  WorkState judge(List<ShardStatus> shards, long nowNanos) {
    boolean loaded = shards.stream().anyMatch(ShardStatus::loaded);
    boolean reaches = shards.stream().anyMatch(shard -> shard.connected() > 0);
    boolean outdone = !reaches && shards.stream().anyMatch(shard -> shard.missed() > 0);
    blamelessAt = outdone ? blamelessAt : nowNanos;
    provenCutOff = loaded && !reaches && (provenCutOff || nowNanos - blamelessAt >= PROOF_NANOS);
    if (!loaded) {
      return WorkState.UNKNOWN;
    } else if (reaches) {
      return WorkState.DELIVERING;
    }
    return outdone || provenCutOff ? WorkState.BLOCKED : WorkState.FED;
  }
}
