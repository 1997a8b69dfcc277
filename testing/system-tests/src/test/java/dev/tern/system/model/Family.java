package dev.tern.system.model;

import dev.tern.system.model.Packet.Body;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import tools.jackson.databind.JsonNode;

/** An address family: its fields in the API, and its packets' bytes. */
public interface Family extends Feature {
  /** The bytes of a datagram's payload that one frame holds. */
  record Piece(int from, int to, int total) {
    public static final Piece ALL = new Piece(0, 1, 1);
  }

  /** This family's name for {@code ip}, {@code cidr}, {@code gateway_ip} and the like. */
  String field(String name);

  /** This family's counterpart of an IPv4 address or range. What lies within what stays so. */
  String like(String ipv4);

  /** Whether an address or a range is of this family. */
  boolean has(String address);

  /** The address of a subnet's gateway, or "" if it lacks this family. */
  String gateway(JsonNode subnet);

  /** Whether an error reaches a filtered server only through its switch's agent. */
  default boolean errorsNeedAnAgent() {
    return false;
  }

  /** Whether a router may cut its packets into fragments. */
  boolean isCutOnTheWay();

  /** The ranges that no packet may come from or go to. */
  List<String> unrouted();

  /** Whether a security rule is about this family. */
  boolean covers(JsonNode rule);

  int headerLength();

  /** The frames in which its sender sends it, in order. */
  List<byte[]> frames(Packet packet);

  /** Which part of the packet a frame is, if every byte is right and it is no longer than that. */
  Optional<Piece> piece(Packet packet, byte[] frame, int longest);

  /** What follows the network header in a frame. */
  byte[] payload(byte[] frame);

  /** The serial of the packet that a frame belongs to, or that the network's own error quotes. */
  OptionalInt serial(byte[] frame);

  /** Fills in the checksum of a body that covers its carrier's addresses. */
  byte[] sealed(Packet carrier, byte[] body, int checksumAt);

  Body echo(boolean reply, int id, int bytes);

  /** The reply to a body that is an echo request. */
  Optional<Body> echoed(Body request);

  /** What a rule must allow for an echo request. */
  Service echoService();

  /** The error with which a host refuses a packet. */
  Body refusal(Packet quoted);

  /** Whether a frame is the error that tells the sender of a packet about a smaller MTU. */
  boolean tellsOfMtu(Packet sent, int mtu, byte[] frame);

  /** The nth of some hosts beyond the external network. */
  String farHost(int n);

  /** The MAC that stands for an address, after these two bytes. */
  String mac(String prefix, String address);
}
