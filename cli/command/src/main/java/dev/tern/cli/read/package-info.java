/** The commands that only read. */
package dev.tern.cli.read;
