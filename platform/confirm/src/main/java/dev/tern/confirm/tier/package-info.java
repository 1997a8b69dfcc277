/**
 * An input controller's end of those links: whose word counts, what is confirmed, and who still
 * waits. Start at {@link Tiers}.
 */
package dev.tern.confirm.tier;
