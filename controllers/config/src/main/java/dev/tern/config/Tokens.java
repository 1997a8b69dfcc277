package dev.tern.config;

import dev.tern.config.Caller.Token;
import dev.tern.config.Problem.Code;
import dev.tern.model.Resource;
import dev.tern.node.Suggestions;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The hashes of tenants' tokens. Any thread may call {@link #find} and {@link #of}. */
final class Tokens {
  private record Issued(Access access, List<Token> tokens) {}

  private final Map<Token, Access> byHash = new ConcurrentHashMap<>();
  private final Map<Integer, Issued> byTenant = new ConcurrentHashMap<>();

  @Nullable Access find(Caller caller) {
    return caller instanceof Token token ? byHash.get(token) : Access.OPERATOR;
  }

  /** Oldest first. */
  List<Token> of(int tenant) {
    Issued issued = byTenant.get(tenant);
    return issued == null ? List.of() : issued.tokens;
  }

  void issue(Access tenant, Token token) {
    if (byHash.containsKey(token)) {
      throw new Refusal(Code.CONFLICT, "this token was issued already");
    }
    if (of(tenant.key()).size() >= Limits.TOKENS_PER_TENANT) {
      throw new Refusal(
          Code.TOO_LARGE,
          "tenant "
              + tenant.tenant()
              + " has "
              + Limits.TOKENS_PER_TENANT
              + " tokens, which is the limit; revoke one");
    }
    byHash.put(token, tenant);
    byTenant.put(
        tenant.key(),
        new Issued(tenant, Stream.concat(of(tenant.key()).stream(), Stream.of(token)).toList()));
  }

  void revoke(Resource tenant, String id) {
    List<Token> tokens = new ArrayList<>(of(tenant.key()));
    Token token =
        tokens.stream()
            .filter(each -> each.id().equalsIgnoreCase(id))
            .findFirst()
            .orElseThrow(
                () ->
                    new Refusal(
                        Code.NOT_FOUND,
                        "tenant "
                            + tenant.name()
                            + " has no token with the id "
                            + Suggestions.quote(id)));
    tokens.remove(token);
    byHash.remove(token);
    byTenant.put(
        tenant.key(), new Issued(new Access(tenant.key(), tenant.name()), List.copyOf(tokens)));
  }

  void revokeAll(int tenant) {
    of(tenant).forEach(byHash::remove);
    byTenant.remove(tenant);
  }

  /** Returns what will write the tokens as they are now. */
  Consumer<ByteBuf> capture() {
    Map<Integer, Issued> copy = new HashMap<>(byTenant);
    return out ->
        Wire.writeList(
            out,
            new TreeMap<>(copy)
                .values().stream().filter(issued -> !issued.tokens.isEmpty()).toList(),
            (to, issued) -> {
              Wire.writeString(to.writeInt(issued.access.key()), issued.access.tenant());
              Wire.writeList(
                  to,
                  issued.tokens,
                  (buffer, token) -> buffer.writeLong(token.high()).writeLong(token.low()));
            });
  }

  void read(ByteBuf in) {
    for (int count = Wire.readCount(in); count > 0; count--) {
      Access access = new Access(in.readInt(), Wire.readString(in));
      Wire.readList(in, from -> new Token(from.readLong(), from.readLong()))
          .forEach(token -> issue(access, token));
    }
  }
}
