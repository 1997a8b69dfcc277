/**
 * The calls that read resources, and the operators' calls for tokens, members, traces and the audit
 * trail.
 */
package dev.tern.input.route;
