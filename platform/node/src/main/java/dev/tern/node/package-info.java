/** What every controller process has: the cluster file, event loops, links, TLS and metrics. */
package dev.tern.node;
