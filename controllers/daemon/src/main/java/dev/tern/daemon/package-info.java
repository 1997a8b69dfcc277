/** A controller as a process, and the handling of command lines that all of {@code tern} shares. */
package dev.tern.daemon;
