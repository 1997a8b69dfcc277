package dev.tern.cli;

import java.net.InetAddress;
import java.net.UnknownHostException;

/** Host names from the command line. */
final class Hosts {
  private Hosts() {}

  static boolean isLoopback(String host) {
    return resolve(host).isLoopbackAddress();
  }

  static String address(String host) {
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
