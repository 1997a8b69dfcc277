/**
 * Keeps each interface at the OpenFlow port number that the switch's rules give to its {@code
 * iface-id}, and every other interface away from those numbers.
 */
package dev.tern.chassis.seat;
