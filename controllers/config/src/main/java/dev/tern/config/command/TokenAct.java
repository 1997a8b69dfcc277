package dev.tern.config.command;

import dev.tern.config.schema.Access;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * An operator issued or revoked a token.
 *
 * @param id the token's, which is no secret
 */
public record TokenAct(Access caller, boolean issued, String id, Access holder) {
  public static TokenAct of(Access caller, boolean issued, Grant grant) {
    return new TokenAct(caller, issued, grant.token().id(), grant.access());
  }

  /** Writes all but the caller. */
  public void write(ByteBuf out) {
    Wire.writeString(out.writeBoolean(issued), id);
    holder.write(out);
  }

  public static TokenAct read(Access caller, ByteBuf in) {
    return new TokenAct(caller, in.readBoolean(), Wire.readString(in), Access.read(in));
  }
}
