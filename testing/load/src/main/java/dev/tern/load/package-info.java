/** The seeded, open-loop load generator and its record. */
package dev.tern.load;
