package dev.tern.config.command;

import dev.tern.config.command.Caller.Token;
import dev.tern.config.schema.Access;
import io.netty.buffer.ByteBuf;

/**
 * An issued token.
 *
 * @param issuedMillis 0 if it was issued below {@link FeatureLevel#GUESTS}
 * @param request a hash of the request that asked for it, by which a retry finds it; or 0
 * @param salt with the requester's own secret, it gives the token's secret again
 */
public record Grant(Token token, Access access, long issuedMillis, long request, long salt) {
  public static void write(ByteBuf out, Grant grant) {
    out.writeLong(grant.token.high()).writeLong(grant.token.low());
    grant.access.write(out);
    out.writeLong(grant.issuedMillis).writeLong(grant.request).writeLong(grant.salt);
  }

  public static Grant read(ByteBuf in) {
    return new Grant(
        new Token(in.readLong(), in.readLong()),
        Access.read(in),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }
}
