package dev.tern.chassis.table;

/**
 * What one group does to one tenant's rules on one switch.
 *
 * @param digestBefore the digest of the whole table that this applies to
 * @param shared the part that other switches of the span get too
 * @param size the rules in both edits, noted while their lists are still in the cache
 * @param width about how many of the shard's switches get an update for this tenant and group
 * @param leaves whether the switch no longer carries the tenant after this
 */
public record Update(
    long group,
    int tenant,
    long digestBefore,
    Edit shared,
    Edit local,
    int size,
    int width,
    boolean leaves) {}
