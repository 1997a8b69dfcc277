/** The HTTP server of every controller, and the routes that they all share. */
package dev.tern.node.http;
