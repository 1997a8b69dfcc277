/** Shares out the queues in which the kernel's cache misses wait for {@code ovs-vswitchd}. */
package dev.tern.agent.misses;
