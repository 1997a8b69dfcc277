/** A chassis node's end of its links to the input controllers. */
package dev.tern.confirm.uplink;
