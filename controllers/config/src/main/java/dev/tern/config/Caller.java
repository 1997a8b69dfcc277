package dev.tern.config;

import dev.tern.node.Sha256;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Who asks. The API checks the operator's token; the state machine checks tenants' tokens. */
public sealed interface Caller {
  Caller OPERATOR = new Operator();

  /** Someone who showed the operator token. */
  record Operator() implements Caller {}

  /**
   * Someone who showed another token: 128 bits of its SHA-256, which is all that is ever stored.
   */
  record Token(long high, long low) implements Caller {
    public static Token of(String secret) {
      ByteBuffer hash = Sha256.of(secret);
      return new Token(hash.getLong(), hash.getLong());
    }

    /** Makes the text that is shown once, to whoever asked for the token. */
    public static String newSecret(SecureRandom random) {
      byte[] bytes = new byte[32];
      random.nextBytes(bytes);
      return "tern_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    /** What operators list and revoke the token by. It is no secret. */
    public String id() {
      return HexFormat.of().toHexDigits(high);
    }
  }
}
