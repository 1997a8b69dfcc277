/**
 * The links between input controllers, and JRaft's calls carried over them. They are ordinary Tern
 * links, so they share the node's TLS and address, and a dead peer never blocks a thread.
 */
package dev.tern.consensus.net;
