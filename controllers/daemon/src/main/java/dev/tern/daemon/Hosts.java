package dev.tern.daemon;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;

/** Host names from the command line. */
public final class Hosts {
  private Hosts() {}

  /** Has Java look a name up again after a second, not thirty. Call before the first look-up. */
  static void followMoves() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  public static boolean isLoopback(String host) {
    return resolve(host).isLoopbackAddress();
  }

  public static String address(String host) {
    return resolve(host).getHostAddress();
  }

  private static InetAddress resolve(String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("cannot find the host '" + host + "'", e);
    }
  }
}
