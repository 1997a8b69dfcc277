/** The audit trail on disk: who changed what, and when. */
package dev.tern.input.trail;
