package dev.tern.chassis;

import dev.tern.confirm.Lack;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.LaggingSwitch.Condition;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Why a replica cannot bring a switch up to date just now. */
enum Trouble {
  NONE("catching up"),
  DISCONNECTED("not connected: %1$s"),
  GONE("another datapath has its address"),
  SILENT("not answering"),
  REFUSING("refused a bundle: %2$s"),
  FOREIGN("holds the rules of cluster %3$016x; adopt it to replace them"),
  OLDER_RULES("holds the rules of an older release; being taken over"),
  NEWER_RULES("holds the rules of a newer release"),
  EDITED("its table was edited; being repaired"),
  UNCHECKED("its table is being checked"),
  BRIDGE("%2$s"),
  EMPTY("being filled"),
  EMPTY_WITHOUT_LEADER("empty; waiting for the leader's commit point");

  private final String format;

  Trouble(String format) {
    this.format = format;
  }

  /** Whether updates are still expected to reach the switch promptly. */
  boolean harmless() {
    return this == NONE || this == UNCHECKED || this == BRIDGE;
  }

  /** The switch as reports list it, or null if nothing is wrong and it lacks nothing. */
  @Nullable LaggingSwitch report(
      SwitchPut record,
      List<Lack> lacks,
      List<Integer> spoiled,
      boolean serving,
      String disconnection,
      String refusal,
      long foreignCluster) {
    if (this == NONE && lacks.isEmpty()) {
      return null;
    }
    String reason =
        format.indexOf('%') < 0 ? format : format.formatted(disconnection, refusal, foreignCluster);
    return new LaggingSwitch(
        record.key(),
        record.name(),
        record.deleted() ? "deleted, but " + reason : reason,
        lacks,
        foreignCluster,
        record.deleted(),
        serving,
        spoiled,
        switch (this) {
          case NONE -> Condition.SOUND;
          case UNCHECKED, EDITED, EMPTY, OLDER_RULES, BRIDGE -> Condition.MENDING;
          case GONE -> Condition.GONE;
          default -> Condition.DOUBTFUL;
        });
  }
}
