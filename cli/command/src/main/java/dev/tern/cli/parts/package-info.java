/** Orders operations that are too many for one change, so that they can be saved in parts. */
package dev.tern.cli.parts;
