/** The chores that no controller can do from outside the hypervisor. None delays the map. */
package dev.tern.agent.upkeep;
