/**
 * The kinds of resource: their fields, unique values and views, and who may write them. Start at
 * {@link Schema}.
 */
package dev.tern.config.schema;
