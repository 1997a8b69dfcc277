package dev.tern.config.change;

import org.jspecify.annotations.Nullable;

/**
 * How far a change is a revocation: one that does nothing but take access away, or repeat that.
 *
 * @param resources from how many of those that it names it takes access
 * @param otherwise the first thing that it does besides, in words; null for a revocation
 */
public record Revoking(int resources, @Nullable String otherwise) {}
