/**
 * Input controllers: the HTTP API over the replicated configuration. {@link InputController} wires
 * the packages below together.
 */
package dev.tern.input;
