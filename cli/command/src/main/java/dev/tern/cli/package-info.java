/** The tern command. */
package dev.tern.cli;
