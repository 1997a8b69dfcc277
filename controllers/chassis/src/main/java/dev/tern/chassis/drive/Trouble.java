package dev.tern.chassis.drive;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Condition;

/** Why a replica cannot bring a switch up to date just now. */
enum Trouble {
  NONE("catching up"),
  DISCONNECTED("not connected: %s"),
  GONE("another datapath has its address"),
  SILENT("not answering"),
  REFUSING(LaggingSwitch.REFUSED + "%s"),
  FOREIGN("holds the rules of cluster %s; adopt it to replace them"),
  OLDER_RULES(LaggingSwitch.OLDER_RULES),
  WITHDRAWN_RULES(LaggingSwitch.WITHDRAWN_RULES),
  NEWER_RULES(LaggingSwitch.NEWER_RULES),
  UNKNOWN_HISTORY(
      "holds changes that the log may have lost; waiting for an input controller's word"),
  SEALED("holds saved rules that may be outdated; waiting for the leader's commit point"),
  EDITED_WITHOUT_LEADER("its table may have been edited; waiting for the leader's commit point"),
  EDITED("its table was edited; being repaired"),
  UNCHECKED("its table is being checked"),
  BRIDGE("%s"),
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

  String describe(String detail) {
    return detail.isEmpty() ? format : format.formatted(detail);
  }

  Condition condition() {
    return switch (this) {
      case NONE, BRIDGE -> Condition.SOUND;
      case UNCHECKED, SEALED, EDITED_WITHOUT_LEADER, EDITED, EMPTY, OLDER_RULES, WITHDRAWN_RULES ->
          Condition.MENDING;
      case GONE -> Condition.GONE;
      default -> Condition.DOUBTFUL;
    };
  }
}
