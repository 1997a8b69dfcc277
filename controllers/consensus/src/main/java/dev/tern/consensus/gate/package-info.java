/**
 * The decisions that keep a member with an old or empty disk from breaking the promises of its
 * former self. Nothing here touches a thread, a clock, a socket or a file.
 */
package dev.tern.consensus.gate;
