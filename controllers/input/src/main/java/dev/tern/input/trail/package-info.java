/** What is kept on disk of the past: who changed what and when, and what each change replaced. */
package dev.tern.input.trail;
