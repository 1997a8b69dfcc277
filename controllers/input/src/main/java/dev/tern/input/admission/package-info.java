/**
 * Decides when a change goes to the log, and makes every refusal for load. Start at {@link
 * Admission}.
 */
package dev.tern.input.admission;
