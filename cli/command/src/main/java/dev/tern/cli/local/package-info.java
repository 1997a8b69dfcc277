/** The commands that run, load, disturb and check a cluster for trying Tern out. */
package dev.tern.cli.local;
