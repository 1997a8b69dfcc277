/**
 * An input controller's data folder (log, vote and snapshot), its backups, and the note that it
 * keeps outside the folder. Everything is versioned and checksummed; the module's README has the
 * layouts.
 */
package dev.tern.consensus.disk;
