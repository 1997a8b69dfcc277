/** OpenFlow 1.5 rules and messages, as bytes and as text. */
package dev.tern.openflow;
