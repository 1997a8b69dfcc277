/** Reads operations from YAML and JSON files, and remembers where each stood. */
package dev.tern.cli.file;
