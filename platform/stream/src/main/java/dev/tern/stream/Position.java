package dev.tern.stream;

/**
 * A point in a cluster's committed order.
 *
 * @param cluster the id that the cluster got when it was founded or restored; never 0
 * @param chain a hash over every group up to this one, so that a fork shows
 */
public record Position(long cluster, long group, long chain) {}
