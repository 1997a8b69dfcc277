/**
 * Applies one change, whole or not at all: drafts its resources, allocates for them, checks limits
 * and commits. Start at {@link Transaction}.
 */
package dev.tern.config.change;
