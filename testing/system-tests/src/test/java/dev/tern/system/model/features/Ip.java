package dev.tern.system.model.features;

import dev.tern.system.model.Family;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Service;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** What the two families share: checksums, echoes and errors. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.allocate.
abstract class Ip implements Family {
  /** Where the network header starts in a frame. */
  static final int IP = 14;

  static final int UNIT = 8;
  static final int ICMP_HEADER = 8;

  /**
   * The numbers of a family's ICMP.
   *
   * @param sumsAddresses whether its checksum covers its carrier's addresses
   */
  record Icmp(
      int protocol,
      int request,
      int reply,
      int unreachable,
      int closedPort,
      boolean sumsAddresses) {}

  private record Echo(Ip family, boolean reply, int id, int size) implements Body {
    @Override
    public int protocol() {
      return family.icmp.protocol;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      return family.message(
          carrier, reply ? family.icmp.reply : family.icmp.request, 0, id << 16, Data.filler(size));
    }

    @Override
    public boolean opens() {
      return !reply;
    }
  }

  /** An error that quotes at most so many bytes. */
  record Complaint(Ip family, int type, int code, int mtu, Packet quoted, int most)
      implements Body {
    @Override
    public int protocol() {
      return family.icmp.protocol;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      byte[] frame = family.whole(quoted);
      return family.message(
          carrier,
          type,
          code,
          mtu,
          Arrays.copyOfRange(frame, IP, Math.min(frame.length, IP + most)));
    }

    @Override
    public boolean opens() {
      return false;
    }

    @Override
    public boolean isError() {
      return true;
    }

    @Override
    public String peer(Packet carrier) {
      return quoted.to().address();
    }

    @Override
    public Service end(boolean sender) {
      return quoted.body().end(!sender);
    }

    @Override
    public Body withPort(boolean sender, int port) {
      Packet inner = quoted.with(quoted.body().withPort(!sender, port));
      return new Complaint(family, type, code, mtu, inner, most);
    }

    /** The quoted packet went the other way. The error may come from somebody between its ends. */
    @Override
    public Body translated(Packet before, String source, String destination) {
      String to = quoted.to().address();
      Packet inner = quoted.between(destination, to.equals(before.from().address()) ? source : to);
      return new Complaint(family, type, code, mtu, inner, most);
    }

    @Override
    public String toString() {
      return "error of type " + type + " about (" + quoted + ")";
    }
  }

  private final Icmp icmp;

  Ip(Icmp icmp) {
    this.icmp = icmp;
  }

  /** The packet in one frame. */
  abstract byte[] whole(Packet packet);

  @Override
  public byte[] sealed(Packet carrier, byte[] body, int checksumAt) {
    int pseudo = carrier.body().protocol() + body.length;
    for (byte[] address : List.of(bytes(carrier.from().address()), bytes(carrier.to().address()))) {
      pseudo = (char) ~checksum(address, 0, address.length, pseudo);
    }
    return ByteBuffer.wrap(body)
        .putChar(checksumAt, checksum(body, 0, body.length, pseudo))
        .array();
  }

  @Override
  public Body echo(boolean reply, int id, int bytes) {
    return new Echo(this, reply, id, bytes);
  }

  @Override
  public Optional<Body> echoed(Body request) {
    return request instanceof Echo echo && !echo.reply
        ? Optional.of(echo(true, echo.id, echo.size))
        : Optional.empty();
  }

  @Override
  public Service echoService() {
    return new Service("icmp", -1, icmp.request, 0);
  }

  @Override
  public Body refusal(Packet quoted) {
    return new Complaint(this, icmp.unreachable, icmp.closedPort, 0, quoted, quoted.length());
  }

  @Override
  public String toString() {
    return name();
  }

  byte[] message(Packet carrier, int type, int code, int rest, byte[] data) {
    var body = ByteBuffer.allocate(ICMP_HEADER + data.length);
    body.putInt(type << 24 | code << 16).putInt(rest).put(data);
    return icmp.sumsAddresses
        ? sealed(carrier, body.array(), 2)
        : body.putChar(2, checksum(body.array(), 0, body.limit(), 0)).array();
  }

  static char checksum(byte[] bytes, int from, int to, int start) {
    int sum = start;
    for (int at = from; at < to; at += 2) {
      sum += (bytes[at] & 0xff) << 8 | (at + 1 < to ? bytes[at + 1] & 0xff : 0);
      sum = (sum & 0xffff) + (sum >>> 16);
    }
    return (char) ~sum;
  }

  static int word(byte[] frame, int at) {
    return ByteBuffer.wrap(frame).getChar(at);
  }

  static byte[] bytes(String address) {
    return InetAddress.ofLiteral(address).getAddress();
  }

  static byte[] macBytes(String mac) {
    return HexFormat.ofDelimiter(":").parseHex(mac);
  }
}
