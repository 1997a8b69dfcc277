package dev.tern.chassis.seat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link MapWatch} sees on its switch.
 *
 * @param plugged the marks of the interfaces that are plugged in; null while that is not known
 * @param trouble what the agent finds wrong with its hypervisor, or that there is no agent
 * @param checks its {@code CheckResults}
 * @param datapath its {@code DatapathType}
 * @param uplinks the marks of its uplinks that work, and whether each is plain
 */
public record Sighting(
    @Nullable Set<Long> plugged,
    @Nullable String trouble,
    IntSet checks,
    int datapath,
    Map<Long, Boolean> uplinks) {}
