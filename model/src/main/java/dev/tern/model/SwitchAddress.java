package dev.tern.model;

/** Where a switch listens for OpenFlow. */
public record SwitchAddress(boolean tls, String host, int port) {
  /** The address as Open vSwitch spells it: {@code tcp:HOST:PORT} or {@code ssl:HOST:PORT}. */
  @Override
  public String toString() {
    return (tls ? "ssl:" : "tcp:") + host + ":" + port;
  }
}
