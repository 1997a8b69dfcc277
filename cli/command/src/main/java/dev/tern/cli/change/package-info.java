/** The commands that change resources. */
package dev.tern.cli.change;
