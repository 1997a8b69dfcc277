package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * The machine behind a port. What is not set is empty.
 *
 * @param hostname one label of DNS, in small letters
 * @param id how the compute service knows the machine
 * @param project how the compute service knows its owner
 * @param networkNamesOnly whether it may look up only the names on its own network
 * @param forerunners how many instances have left the port
 */
public record Instance(
    String hostname, String id, String project, boolean networkNamesOnly, int forerunners) {
  public static final Instance NONE = new Instance("", "", "", false);

  public Instance(String hostname, String id, String project, boolean networkNamesOnly) {
    this(hostname, id, project, networkNamesOnly, 0);
  }

  Instance withNetworkNamesOnly() {
    return new Instance(hostname, id, project, true, forerunners);
  }

  /** Whether this one has left a port whose instance has that id now. A first id is no change. */
  public boolean givesWayTo(String nextId) {
    return !id.isEmpty() && !id.equals(nextId);
  }

  public boolean named() {
    return !hostname.isEmpty();
  }

  void writeTo(ByteBuf out) {
    Wire.writeString(out, hostname);
    Wire.writeString(out, id);
    Wire.writeString(out, project);
  }

  static Instance read(ByteBuf in) {
    return new Instance(Wire.readString(in), Wire.readString(in), Wire.readString(in), false);
  }
}
