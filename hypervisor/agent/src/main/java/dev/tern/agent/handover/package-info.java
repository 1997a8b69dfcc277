/** Copies a migrating guest's tracked connections from its old hypervisor to its new one. */
package dev.tern.agent.handover;
