/** The process that runs beside Open vSwitch on each hypervisor. It knows nothing of the log. */
package dev.tern.agent;
