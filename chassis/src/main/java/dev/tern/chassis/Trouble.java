package dev.tern.chassis;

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

  /** The reason that operators see. */
  String describe(String disconnection, String refusal, long foreignCluster) {
    return format.indexOf('%') < 0
        ? format
        : format.formatted(disconnection, refusal, foreignCluster);
  }
}
