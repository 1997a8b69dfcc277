package dev.tern.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of the replicated log. Indexes count log entries, not groups.
 *
 * @param role {@code leader}, {@code follower}, {@code candidate}, or {@code waiting} while the
 *     restart gate is shut
 * @param waitingFor why this member is not ready, or null if it is
 */
public record LogStatus(
    String name,
    String role,
    @Nullable String leader,
    long term,
    long lastIndex,
    long appliedIndex,
    List<String> members,
    @Nullable String waitingFor) {}
