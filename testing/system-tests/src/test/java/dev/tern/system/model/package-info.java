/**
 * The packet model: what must, may and must not become of a packet, from the tenants' intent and
 * the manual alone. It shares no code with the compiler, and knows no table, tunnel or address
 * family.
 *
 * <p>{@link dev.tern.system.model.Way} says where a packet is led, {@link
 * dev.tern.system.model.Groups} whether it is allowed, and {@link
 * dev.tern.system.model.Conversation} what follows from the packets before it. {@link
 * dev.tern.system.model.Ledger} holds real switches to that, and {@link dev.tern.system.model.Play}
 * draws a run. All else is a {@link dev.tern.system.model.Feature}.
 */
package dev.tern.system.model;
