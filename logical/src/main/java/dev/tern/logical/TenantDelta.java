package dev.tern.logical;

import dev.tern.universal.UniversalRule;
import java.util.List;

/**
 * The net effect of one group on one tenant.
 *
 * @param joined the switches that came into the span
 * @param left the switches that went out of it
 */
record TenantDelta(
    List<UniversalRule> removed,
    List<UniversalRule> added,
    List<Integer> joined,
    List<Integer> left) {}
