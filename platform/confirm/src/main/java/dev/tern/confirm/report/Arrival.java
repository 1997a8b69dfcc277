package dev.tern.confirm.report;

/**
 * A tenant came to a switch in this group, which the switch has yet to confirm. If the table is
 * wrong, that takes nothing from the tenant's earlier changes.
 */
public record Arrival(int tenant, long group) {}
