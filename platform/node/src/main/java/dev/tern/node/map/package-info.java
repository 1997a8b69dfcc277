/** The map: which logical and chassis controllers there are, and which of them run each shard. */
package dev.tern.node.map;
