/** What the rules of every feature are written in: tables, registers, claims and families. */
package dev.tern.pipeline.core;
