/**
 * OpenFlow connections, on the driver loops. A session carries out one job at a time and decides
 * nothing: what to write, and when, is decided on the shard's compute loop.
 */
package dev.tern.chassis.session;
