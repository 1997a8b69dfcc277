/** The Raft log, its storage and the restart gate. */
package dev.tern.consensus;
