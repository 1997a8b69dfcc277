package dev.tern.cli.operate;

import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/** A node's address, as typed: {@code HOST} or {@code HOST:PORT}. */
record HostAndPort(String host, int port) {
  private static final Pattern FORM = Pattern.compile("([A-Za-z0-9._-]+)(?::(\\d{1,5}))?");

  static HostAndPort parse(String entry, ToIntFunction<String> usualPort) {
    var parts = FORM.matcher(entry.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + entry + "' is not HOST or HOST:PORT");
    }
    String host = parts.group(1);
    return new HostAndPort(
        host,
        parts.group(2) == null ? usualPort.applyAsInt(host) : Integer.parseInt(parts.group(2)));
  }
}
