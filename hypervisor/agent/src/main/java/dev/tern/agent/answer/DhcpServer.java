package dev.tern.agent.answer;

import dev.tern.universal.Lease;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.NetUtil;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** DHCP, after RFC 2131. A port has just one address, so the server remembers nothing. */
final class DhcpServer {
  /**
   * Renewing early lets a guest learn soon that its subnet has moved. The lease is what it can
   * outlast of the agent's absence, and bounds the same for a client that ignores these timers.
   */
  private static final int LEASE_SECONDS = 600;

  /**
   * Well before the rebinding time. systemd-networkd shifts each timer by up to 2 s, and if both
   * come due together it asks no more until its lease has ended.
   */
  private static final int RENEW_SECONDS = 10;

  /**
   * After a move only a broadcast reaches the server, and dhclient sends none before its next
   * retry, which may be 22 s after this.
   */
  private static final int REBIND_SECONDS = 17;

  /** For a client that no stall must bring to both timers at once. */
  private static final int LATE_REBIND_SECONDS = LEASE_SECONDS * 7 / 8;

  /** How the DUID in a client's id starts if systemd made it: by enterprise, and which. */
  private static final long SYSTEMDS_DUID = 0x0002_0000_ab11L;

  private static final int DUID_AT = 5;

  private static final int UDP = 17;
  private static final int UDP_BYTES = 8;
  private static final int ETHERNET_REQUEST = 0x01_01_06;
  private static final int ETHERNET_REPLY = 0x02_01_06;
  private static final int MAGIC = 0x6382_5363;
  private static final int LEAST_BYTES = 300;

  /** The headers of IP, UDP and an option, and the last option. */
  private static final int AROUND_A_NAME = 20 + UDP_BYTES + 2 + 1;

  // Offsets in a message.
  private static final int XID = 4;
  private static final int FLAGS = 10;
  private static final int CLIENT_IP = 12;
  private static final int CLIENT_MAC = 28;
  private static final int COOKIE = 236;

  // Types of message.
  private static final int DISCOVER = 1;
  private static final int OFFER = 2;
  private static final int REQUEST = 3;
  private static final int ACK = 5;
  private static final int NAK = 6;
  private static final int INFORM = 8;

  // Options.
  private static final int PAD = 0;
  private static final int NETMASK = 1;
  private static final int ROUTER = 3;
  private static final int DNS = 6;
  private static final int HOSTNAME = 12;
  private static final int DOMAIN = 15;
  private static final int MTU = 26;
  private static final int REQUESTED_IP = 50;
  private static final int LEASE_TIME = 51;
  private static final int TYPE = 53;
  private static final int SERVER = 54;
  private static final int LONGEST_MESSAGE = 57;
  private static final int RENEW_TIME = 58;
  private static final int REBIND_TIME = 59;
  private static final int CLIENT_ID = 61;
  private static final int ROUTES = 121;
  private static final int END = 255;

  private DhcpServer() {}

  static void register(HandlerRegistry handlers, GuestNotes notes) {
    GuestNotes gateways = notes.keptBy(handlers);
    handlers.answers(
        Question.DHCP,
        (packet, _) -> {
          Lease lease = Lease.decode(packet.note());
          GuestId guest = GuestId.of(packet);
          Set<String> gateway = Set.of(NetUtil.intToIpAddress(lease.gateway()));
          boolean moved = !gateway.containsAll(gateways.of(guest));
          handlers.out.reply(
              packet,
              answer(
                  packet.frame(),
                  lease,
                  (int) packet.get(Question.MTU),
                  moved,
                  () -> gateways.put(guest, gateway)));
          if (!moved && rebindsLate(packet.frame(), lease)) {
            handlers.out.reply(packet, gatewaysMac(packet.frame(), lease));
          }
        });
  }

  /** It does if its renewals reach the server as they are. */
  private static boolean rebindsLate(byte[] bytes, Lease lease) {
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    return lease.routed()
        && isNetworkdsRenewal(frame)
        && frame.getInt(Headers.IP_DESTINATION) == lease.gateway();
  }

  private static boolean isNetworkdsRenewal(ByteBuf frame) {
    int start = Headers.payload(frame) + UDP_BYTES + COOKIE + 4;
    ByteBuf id = options(frame.slice().skipBytes(start)).get(CLIENT_ID);
    return Headers.mac(frame, 0) == Headers.GATEWAY_MAC
        && id != null
        && id.isReadable(DUID_AT + 6)
        && Headers.mac(id, DUID_AT) == SYSTEMDS_DUID;
  }

  /** The guest trusts it until its next renewal, which thus arrives even if the subnet moves. */
  private static byte[] gatewaysMac(byte[] request, Lease lease) {
    long client = Headers.mac(Unpooled.wrappedBuffer(request), Headers.SOURCE_MAC);
    return Headers.arp(client, 2, Headers.GATEWAY_MAC, lease.gateway(), client, lease.ip());
  }

  /**
   * The frame to send back, if any. A request that is cut short may throw.
   *
   * @param hasFormerGateway if so, the guest's lease is not renewed, since dhclient takes a new
   *     gateway only with a new lease
   */
  static byte @Nullable [] answer(
      byte[] bytes, Lease lease, int mtu, boolean hasFormerGateway, Runnable granted) {
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    int start = Headers.payload(frame) + UDP_BYTES;
    ByteBuf request = frame.slice(start, bytes.length - start);
    long client = Headers.mac(frame, Headers.SOURCE_MAC);
    if (request.getMedium(0) != ETHERNET_REQUEST
        || request.getInt(COOKIE) != MAGIC
        || Headers.mac(request, CLIENT_MAC) != client) {
      return null;
    }
    Map<Integer, ByteBuf> options = options(request.slice().skipBytes(COOKIE + 4));
    int asked = options.getOrDefault(TYPE, Unpooled.EMPTY_BUFFER).getByte(0);
    // NetworkManager still gives its former address when it takes up an offer.
    boolean takesOffer = options.containsKey(SERVER) && options.containsKey(REQUESTED_IP);
    int has = takesOffer ? 0 : request.getInt(CLIENT_IP);
    boolean current =
        address(options, REQUESTED_IP, has) == lease.ip() && (has == 0 || !hasFormerGateway);
    int type =
        switch (asked) {
          case DISCOVER -> OFFER;
          case INFORM -> ACK;
          case REQUEST -> current ? ACK : NAK;
          default -> 0;
        };
    if (type == 0) {
      return null;
    }
    boolean leases = type != NAK && asked != INFORM;
    if (leases && type == ACK) {
      granted.run();
    }
    ByteBuf reply =
        Unpooled.buffer().writeMedium(ETHERNET_REPLY).writeByte(0).writeBytes(request, XID, 4);
    reply
        .writeShort(0)
        .writeBytes(request, FLAGS, 2)
        .writeInt(type == ACK ? has : 0)
        .writeInt(leases ? lease.ip() : 0);
    reply.writeLong(0).writeBytes(request, CLIENT_MAC, 16);
    reply.writeZero(COOKIE - reply.writerIndex()).writeInt(MAGIC);
    option(reply, TYPE, 1).writeByte(type);
    option(reply, SERVER, 4).writeInt(lease.gateway());
    ByteBuf id = options.get(CLIENT_ID);
    if (id != null) {
      option(reply, CLIENT_ID, id.readableBytes()).writeBytes(id);
    }
    if (leases) {
      option(reply, LEASE_TIME, 4).writeInt(LEASE_SECONDS);
      option(reply, RENEW_TIME, 4).writeInt(RENEW_SECONDS);
      option(reply, REBIND_TIME, 4)
          .writeInt(rebindsLate(bytes, lease) ? LATE_REBIND_SECONDS : REBIND_SECONDS);
    }
    if (type != NAK) {
      describe(reply, lease, mtu);
      ByteBuf longest = options.get(LONGEST_MESSAGE);
      int room = longest == null ? mtu : Math.min(mtu, longest.getUnsignedShort(0));
      name(reply, HOSTNAME, lease.hostname(), room);
      name(reply, DOMAIN, lease.domain(), room);
    }
    reply.writeByte(END).writeZero(Math.max(0, LEAST_BYTES - reply.writerIndex()));
    ByteBuf udp =
        Unpooled.buffer()
            .writeShort(67)
            .writeShort(68)
            .writeShort(UDP_BYTES + reply.readableBytes());
    udp.writeShort(0).writeBytes(reply);
    // While systemd-networkd renews, it hears only its own address.
    boolean broadcast =
        type == NAK ? !isNetworkdsRenewal(frame) : has == 0 && request.getShort(FLAGS) < 0;
    return Headers.ip(
        broadcast ? Headers.BROADCAST : client,
        Headers.GATEWAY_MAC,
        broadcast ? -1 : has == 0 ? lease.ip() : has,
        lease.gateway(),
        UDP,
        udp);
  }

  private static void describe(ByteBuf reply, Lease lease, int mtu) {
    option(reply, NETMASK, 4).writeInt(-1 << (Integer.SIZE - lease.prefix()));
    option(reply, MTU, 2).writeShort(mtu);
    if (lease.routed()) {
      option(reply, ROUTER, 4).writeInt(lease.gateway());
    }
    if (!lease.dnsServers().isEmpty()) {
      option(reply, DNS, 4 * lease.dnsServers().size());
      lease.dnsServers().forEach(reply::writeInt);
    }
    if (!lease.routes().isEmpty()) {
      ByteBuf routes = Unpooled.buffer();
      lease.routes().forEach(route -> write(routes, route));
      // A client that takes these ignores the router option.
      if (lease.routed() && lease.routes().stream().allMatch(route -> route.prefix() > 0)) {
        write(routes, new Lease.Route(0, 0, lease.gateway()));
      }
      option(reply, ROUTES, routes.readableBytes()).writeBytes(routes);
    }
  }

  /** A guest needs its address more than its name, so the name is left out if it does not fit. */
  private static void name(ByteBuf reply, int code, String name, int room) {
    if (!name.isEmpty() && reply.writerIndex() + name.length() + AROUND_A_NAME <= room) {
      option(reply, code, name.length()).writeCharSequence(name, StandardCharsets.US_ASCII);
    }
  }

  private static void write(ByteBuf out, Lease.Route route) {
    out.writeByte(route.prefix());
    for (int bits = 0; bits < route.prefix(); bits += Byte.SIZE) {
      out.writeByte(route.base() >>> (24 - bits));
    }
    out.writeInt(route.nexthop());
  }

  private static ByteBuf option(ByteBuf out, int code, int length) {
    return out.writeByte(code).writeByte(length);
  }

  private static int address(Map<Integer, ByteBuf> options, int code, int otherwise) {
    ByteBuf value = options.get(code);
    return value == null ? otherwise : value.getInt(0);
  }

  private static Map<Integer, ByteBuf> options(ByteBuf in) {
    Map<Integer, ByteBuf> options = new HashMap<>();
    while (in.isReadable()) {
      int code = in.readUnsignedByte();
      if (code == END) {
        break;
      }
      if (code != PAD) {
        options.put(code, in.readSlice(in.readUnsignedByte()));
      }
    }
    return options;
  }
}
