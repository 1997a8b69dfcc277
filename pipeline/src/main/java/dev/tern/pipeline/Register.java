package dev.tern.pipeline;

import dev.tern.openflow.Action;
import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Slice;

/** What the pipeline keeps beside a packet. All are 0 when it enters a switch. */
public enum Register {
  NETWORK(Field.REG0.all(), "The network's key"),
  ROUTER(Field.REG1.all(), "The router's key"),
  ADDRESS(Field.REG2.all(), "The IP to look up: ARP target, next hop or remote end"),
  MAC(Field.METADATA.all(), "The MAC that the look-up found"),
  PORT(Field.REG3.all(), "The ofport being filtered, which is also its connection tracking zone"),
  FILTERED(Field.REG4.slice(0, 1), "The port is filtered"),
  INBOUND(Field.REG4.slice(1, 1), "The packet is on its way to the port, not from it"),
  PING(Field.REG4.slice(2, 1), "The packet is a ping to the router"),
  KNOWN(Field.REG4.slice(3, 1), "The packet belongs to a connection that this port remembers"),
  ALLOWED(Field.REG4.slice(4, 1), "A security group rule matched"),
  GROUP(Field.REG5.all(), "The key of the port's group being tried"),
  REMOTE_GROUP(Field.REG6.all(), "The key of the remote port's group being tried"),
  SERVICE_PORT(Field.REG7.slice(0, 16), "The destination port of the connection's first packet"),
  PROTOCOL(Field.REG7.slice(16, 8), "The connection's IP protocol"),
  INGRESS(Field.REG7.slice(24, 1), "The connection's first packet went to the port"),
  OWNER(Field.REG8.all(), "The port's key, with which its connections are marked");

  @SuppressWarnings("ImmutableEnumChecker") // A slice is a record of an enum and two numbers.
  private final Slice slice;

  private final String meaning;

  Register(Slice slice, String meaning) {
    this.slice = slice;
    this.meaning = meaning;
  }

  public Slice slice() {
    return slice;
  }

  public String meaning() {
    return meaning;
  }

  Slice lowBits(int bits) {
    return slice.field().slice(slice.offset(), bits);
  }

  Match is(long value) {
    return Match.ANY.with(slice, value);
  }

  Action set(long value) {
    return Action.set(slice, value);
  }

  Action copyFrom(Field field) {
    return Action.move(field.all(), lowBits(field.bits()));
  }

  Action copyTo(Field field) {
    return Action.move(lowBits(field.bits()), field.all());
  }

  /** Begins one port's turn at the filter: sets two flags and clears the others. */
  static Action beginFiltering(boolean inbound, boolean filtered) {
    long flags = (inbound ? INBOUND.slice.mask() : 0) | (filtered ? FILTERED.slice.mask() : 0);
    return Action.set(FILTERED.slice.field(), flags);
  }
}
