package dev.tern.chassis;

import dev.tern.confirm.Lack;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Why a replica cannot bring a switch up to date just now. */
enum Trouble {
  NONE("catching up"),
  DISCONNECTED("not connected: %1$s"),
  SILENT("not answering"),
  REFUSING("refused a bundle: %2$s"),
  FOREIGN("holds the rules of cluster %3$016x; adopt it to replace them"),
  EMPTY("being filled"),
  EMPTY_WITHOUT_LEADER("empty; waiting for the leader's commit point");

  private final String format;

  Trouble(String format) {
    this.format = format;
  }

  /** The switch as reports list it, or null if nothing is wrong and it lacks nothing. */
  @Nullable LaggingSwitch report(
      SwitchPut record,
      List<Lack> lacks,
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
        serving);
  }
}
