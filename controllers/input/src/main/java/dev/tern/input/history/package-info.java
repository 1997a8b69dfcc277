/** The latest groups and their changes, in memory and across a restart. */
package dev.tern.input.history;
