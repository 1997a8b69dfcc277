/** Waits until changes are installed and ports are up. */
package dev.tern.input.waits;
