/**
 * What allocation remembers: where it stopped, and which keys, seats and addresses must rest before
 * their next use. Start at {@link Numbers}.
 */
package dev.tern.config.numbers;
