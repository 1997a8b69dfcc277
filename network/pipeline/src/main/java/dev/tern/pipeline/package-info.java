/** The forwarding pipeline: which rules a configuration means. */
package dev.tern.pipeline;
