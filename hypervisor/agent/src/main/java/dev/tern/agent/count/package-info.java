/** Counts the traffic of ports and outside addresses, and shows it to Prometheus. */
package dev.tern.agent.count;
