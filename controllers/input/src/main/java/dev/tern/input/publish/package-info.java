/** Serves groups and snapshots to the logical layer. */
package dev.tern.input.publish;
