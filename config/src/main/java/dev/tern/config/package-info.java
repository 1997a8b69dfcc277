/** The replicated state machine: validates changes and allocates addresses and keys. */
package dev.tern.config;
