package dev.tern.config.command;

import dev.tern.node.Sha256;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Who asks. The API checks the operator's token; the state machine checks all others. */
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

    /** The text that is shown to whoever asked for the token: an HMAC of the salt. */
    public static String secret(byte[] seed, long salt) {
      try {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(seed, "HmacSHA256"));
        byte[] bytes = mac.doFinal(ByteBuffer.allocate(Long.BYTES).putLong(salt).array());
        return "tern_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }

    /** What operators list and revoke the token by. It is no secret. */
    public String id() {
      return HexFormat.of().toHexDigits(high);
    }
  }
}
