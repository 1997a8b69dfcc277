package dev.tern.system.model;

/**
 * What a security rule sees of a connection's first packet. A number that its protocol lacks is -1.
 *
 * @param protocol as a rule names it
 */
public record Service(String protocol, int port, int type, int code) {
  public Service(String protocol, int port) {
    this(protocol, port, -1, -1);
  }
}
