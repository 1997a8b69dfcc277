/**
 * New rules reach the switches in waves, and can go back. {@link Pilot} decides, {@link Waves}
 * plans, {@link Soundness} judges, and {@link Rollouts} connects them to the cluster.
 */
package dev.tern.input.rollout;
