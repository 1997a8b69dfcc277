package dev.tern.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash for what a caller must not be able to forge: tokens, and others' idempotency keys. */
public final class Sha256 {
  private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::digest);

  private Sha256() {}

  public static String hex(String text) {
    return HexFormat.of().formatHex(of(text).array());
  }

  /** The 63 bits that stand for an interface's label in rules. It is never 0. */
  public static long mark(String label) {
    return of(label).getLong() | 1;
  }

  public static ByteBuffer of(String text) {
    return ByteBuffer.wrap(DIGEST.get().digest(text.getBytes(UTF_8)));
  }

  private static MessageDigest digest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
