/**
 * The commands that look after a deployment: its files, certificates, members, tokens and backups.
 */
package dev.tern.cli.operate;
