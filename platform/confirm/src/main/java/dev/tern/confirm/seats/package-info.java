/** Brings what replicas say of ports' interfaces into the log. */
package dev.tern.confirm.seats;
