package dev.tern.consensus;

/** The member that leads one term. */
record Leader(String name, long term) {}
