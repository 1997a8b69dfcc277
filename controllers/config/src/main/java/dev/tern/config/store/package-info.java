/**
 * The live resources as bytes, with their indexes. {@link Store} belongs to the thread that applies
 * the log, and a {@link Catalog} is a frozen view for any other.
 */
package dev.tern.config.store;
