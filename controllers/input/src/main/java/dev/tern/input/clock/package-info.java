/** The clock by which an input controller judges time, and on which its periodic work runs. */
package dev.tern.input.clock;
