/** Input controllers: the HTTP API over the replicated configuration. */
package dev.tern.input;
