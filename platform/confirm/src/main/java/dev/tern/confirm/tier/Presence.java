package dev.tern.confirm.tier;

/** The verdict on one switch, by the replicas of all tiers. */
public enum Presence {
  /** It answers some replica. */
  REACHED,
  /** A replica has lost it, and it is known that none has a connection to it. */
  AWAY,
  UNKNOWN
}
