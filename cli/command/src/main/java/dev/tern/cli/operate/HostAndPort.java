package dev.tern.cli.operate;

import dev.tern.model.IpAddress;
import dev.tern.node.Endpoint;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/**
 * A node's address, as typed: {@code HOST} or {@code HOST:PORT}. An IPv6 address needs brackets
 * before a port.
 */
record HostAndPort(String host, int port) {
  private static final Pattern FORM = Pattern.compile("([A-Za-z0-9._-]+|\\[(.+)])(?::(\\d{1,5}))?");

  static HostAndPort parse(String entry, ToIntFunction<String> usualPort) {
    String text = entry.strip();
    var parts = FORM.matcher(isIpv6(text) ? "[" + text + "]" : text);
    if (!parts.matches() || (parts.group(2) != null && !isIpv6(parts.group(2)))) {
      throw new IllegalArgumentException("'" + entry + "' is not HOST or HOST:PORT");
    }
    String host = Endpoint.plainHost(parts.group(1));
    return new HostAndPort(
        host,
        parts.group(3) == null ? usualPort.applyAsInt(host) : Integer.parseInt(parts.group(3)));
  }

  private static boolean isIpv6(String text) {
    return text.contains(":") && IpAddress.parse(text) != null;
  }
}
