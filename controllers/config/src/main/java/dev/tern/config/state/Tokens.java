package dev.tern.config.state;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Caller.Token;
import dev.tern.config.command.Grant;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Access.Role;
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

/**
 * The hashes of the issued tokens. The system tenant holds those of operators and compute services.
 * Any thread may call {@link #find} and {@link #of}.
 */
public final class Tokens {
  private final Map<Token, Access> byHash = new ConcurrentHashMap<>();
  private final Map<Integer, List<Grant>> byHolder = new ConcurrentHashMap<>();

  public @Nullable Access find(Caller caller) {
    return caller instanceof Token token ? byHash.get(token) : Access.OPERATOR;
  }

  /** The same, or it throws the refusal for a token that is not known. */
  public Access authenticate(Caller caller) {
    Access access = find(caller);
    if (access == null) {
      throw Access.unknownToken();
    }
    return access;
  }

  /** Oldest first. */
  public List<Grant> of(int holder) {
    return byHolder.getOrDefault(holder, List.of());
  }

  List<Grant> all() {
    return byHolder.values().stream().flatMap(List::stream).toList();
  }

  public static Access ofTenant(int key, String name, Token token) {
    return new Access(key, name, Role.TENANT, token.id());
  }

  /** Gives the token that the same request has already, if it has one, and then does nothing. */
  public Grant issue(Grant grant) {
    Access access = grant.access();
    List<Grant> held = of(access.key());
    for (Grant earlier : held) {
      if (grant.request() != 0 && earlier.request() == grant.request()) {
        return earlier;
      }
    }
    if (byHash.containsKey(grant.token())) {
      throw new Refusal(Code.CONFLICT, "this token was issued already");
    }
    int most = access.isOperator() ? Limits.NAMED_TOKENS : Limits.TOKENS_PER_TENANT;
    if (held.size() >= most) {
      throw new Refusal(
          Code.TOO_LARGE,
          holder(access.tenant()) + " has " + most + " tokens, which is the limit; revoke one");
    }
    byHash.put(grant.token(), access);
    byHolder.put(access.key(), Stream.concat(held.stream(), Stream.of(grant)).toList());
    return grant;
  }

  public Grant revoke(int holder, String tenant, String id) {
    List<Grant> held = new ArrayList<>(of(holder));
    Grant grant =
        held.stream()
            .filter(each -> each.token().id().equalsIgnoreCase(id))
            .findFirst()
            .orElseThrow(
                () ->
                    new Refusal(
                        Code.NOT_FOUND,
                        holder(tenant) + " has no token with the id " + Suggestions.quote(id)));
    held.remove(grant);
    byHash.remove(grant.token());
    var _ = held.isEmpty() ? byHolder.remove(holder) : byHolder.put(holder, List.copyOf(held));
    return grant;
  }

  public void revokeAll(int holder) {
    of(holder).forEach(grant -> byHash.remove(grant.token()));
    byHolder.remove(holder);
  }

  public void revokeEverything() {
    byHash.clear();
    byHolder.clear();
  }

  private static String holder(String tenant) {
    return tenant.isEmpty() ? "the cluster" : "tenant " + tenant;
  }

  /** Returns what will write the tokens as they are now, in this format of {@link Image}. */
  Consumer<ByteBuf> capture() {
    Map<Integer, List<Grant>> copy = new HashMap<>(byHolder);
    return out ->
        Wire.writeList(
            out,
            new TreeMap<>(copy).values(),
            (to, held) -> Wire.writeList(to, held, Grant::write));
  }

  void read(ByteBuf in, int format) {
    for (int count = Wire.readCount(in); count > 0; count--) {
      (format >= 5 ? Wire.readList(in, Grant::read) : readHashes(in)).forEach(this::issue);
    }
  }

  private static List<Grant> readHashes(ByteBuf in) {
    int key = in.readInt();
    String tenant = Wire.readString(in);
    return Wire.readList(
        in,
        from -> {
          var token = new Token(from.readLong(), from.readLong());
          return new Grant(token, ofTenant(key, tenant, token), 0, 0, 0);
        });
  }
}
