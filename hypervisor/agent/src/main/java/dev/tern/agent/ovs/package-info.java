/** Reaches the local Open vSwitch: its OpenFlow, database and control sockets, and its tools. */
package dev.tern.agent.ovs;
