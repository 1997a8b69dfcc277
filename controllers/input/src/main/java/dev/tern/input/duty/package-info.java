/** The changes that Tern makes by itself, as a rule at the leader. */
package dev.tern.input.duty;
