/** The front door: checks tokens, and serves the status page and the OpenAPI document. */
package dev.tern.input.api;
