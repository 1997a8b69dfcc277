package dev.tern.node;

/**
 * One copy of a logical or chassis shard, and where it listens.
 *
 * @param first whether it is the copy that drives the shard's switches in calm
 */
public record Replica(Member member, Shard shard, boolean first, Endpoint endpoint) {}
