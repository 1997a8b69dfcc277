/** Finds which members of load balancers are down, and saves that. */
package dev.tern.input.balance;
