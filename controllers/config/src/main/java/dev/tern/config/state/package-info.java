/** All that the log determines, as a {@link State} in memory and an {@link Image} on disk. */
package dev.tern.config.state;
