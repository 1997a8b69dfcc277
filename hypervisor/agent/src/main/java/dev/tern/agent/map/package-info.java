/** Keeps the switch's map from interfaces to the marks of their labels, and back. */
package dev.tern.agent.map;
