package dev.tern.node;

/** A TCP address, and whether links to it use mutual TLS. */
public record Endpoint(String host, int port, boolean tls) {
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
