/**
 * What the log holds and what it answers: each {@link Command}, its {@link Result}, and the {@link
 * Answers} that are kept for retries.
 */
package dev.tern.config.command;
