/** Follows a packet through a tenant's rules as a switch would, and says why it ends as it does. */
package dev.tern.pipeline.trace;
