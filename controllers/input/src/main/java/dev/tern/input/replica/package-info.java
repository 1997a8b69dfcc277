/**
 * This member's copy of the configuration. {@link AppliedState} applies the log to it, and other
 * threads use it through {@link Configuration}.
 */
package dev.tern.input.replica;
