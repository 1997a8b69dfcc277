/** Starts, stops and disturbs a cluster on one machine. */
package dev.tern.launcher;
