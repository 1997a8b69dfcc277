package dev.tern.config.command;

import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/** A resource that a revert does not leave as it was. */
public record Shortfall(ResourceName target, String cause) {
  static void write(ByteBuf out, Shortfall it) {
    Wire.writeString(out.writeByte(it.target.kind().id()), it.target.tenant());
    Wire.writeString(out, it.target.name());
    Wire.writeString(out, it.cause);
  }

  static Shortfall read(ByteBuf in) {
    return new Shortfall(
        new ResourceName(Kind.read(in), Wire.readString(in), Wire.readString(in)),
        Wire.readString(in));
  }
}
