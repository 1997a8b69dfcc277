package dev.tern.system.model;

import java.math.BigInteger;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A range of addresses of any family. An address alone is a range of one. */
public record Range(BigInteger base, int bits, int prefix) {
  private static final Map<String, Range> READ = new ConcurrentHashMap<>();

  public static Range of(String text) {
    return READ.computeIfAbsent(text, Range::parse);
  }

  private static Range parse(String text) {
    String[] parts = text.split("/", 2);
    byte[] bytes = InetAddress.ofLiteral(parts[0]).getAddress();
    int bits = bytes.length * Byte.SIZE;
    return new Range(
        new BigInteger(1, bytes), bits, parts.length == 1 ? bits : Integer.parseInt(parts[1]));
  }

  public static boolean within(String address, String range) {
    if (address.isEmpty() || range.isEmpty()) {
      return false;
    }
    Range one = of(address);
    Range all = of(range);
    return one.bits == all.bits && one.base.xor(all.base).bitLength() <= all.bits - all.prefix;
  }

  public static int prefix(String range) {
    return of(range).prefix;
  }

  public static boolean single(String range) {
    return of(range).prefix == of(range).bits;
  }
}
