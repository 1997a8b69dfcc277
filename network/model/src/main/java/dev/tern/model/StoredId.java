package dev.tern.model;

/** A constant that logs and snapshots know by a number. The number never changes or passes on. */
public interface StoredId {
  /** From 0 to 127. */
  int id();
}
