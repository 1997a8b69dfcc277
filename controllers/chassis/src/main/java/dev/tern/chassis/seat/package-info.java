/**
 * Works out which ports are up: those whose rules the switch has confirmed, and whose interfaces
 * the hypervisor's agent has mapped.
 */
package dev.tern.chassis.seat;
