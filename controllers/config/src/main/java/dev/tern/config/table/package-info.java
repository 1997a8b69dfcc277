/**
 * Hash tables that copies of the state share, and the sections in which tables are stored. Nothing
 * here knows what a resource is.
 */
package dev.tern.config.table;
