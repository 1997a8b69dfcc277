/**
 * The replicated state machine: validates changes and allocates addresses and keys. {@link
 * ConfigMachine} applies the log, and the packages below hold its parts.
 */
package dev.tern.config;
