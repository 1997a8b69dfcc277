/**
 * Metadata and names for guests. The agent's {@link dev.tern.agent.services.ServiceKeeper} starts a
 * second process, in which all else here runs, so that nothing a guest sends can end the agent.
 */
package dev.tern.agent.services;
