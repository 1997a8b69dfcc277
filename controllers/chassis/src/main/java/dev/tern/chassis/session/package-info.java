/**
 * OpenFlow connections, on the driver loops. A session carries out one job at a time and decides
 * nothing: what to write, and when, is for the package {@code drive}.
 */
package dev.tern.chassis.session;
