package dev.tern.agent.answer;

import dev.tern.openflow.Bits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * DHCPv6, after RFC 8415. A port has just one address, whoever its client says it is, so the server
 * remembers nothing.
 */
final class Dhcp6Server {
  /** By renewing, a guest learns that its address has changed. */
  private static final int RENEW_SECONDS = 30;

  private static final int REBIND_SECONDS = 60;

  private static final int CLIENT_PORT = 546;
  private static final int SERVER_PORT = 547;
  private static final int UDP_BYTES = 8;

  // Types of message.
  private static final int SOLICIT = 1;
  private static final int ADVERTISE = 2;
  private static final int REQUEST = 3;
  private static final int CONFIRM = 4;
  private static final int RENEW = 5;
  private static final int REBIND = 6;
  private static final int REPLY = 7;
  private static final int RELEASE = 8;
  private static final int DECLINE = 9;
  private static final int INFORM = 11;

  // Options.
  private static final int CLIENT_ID = 1;
  private static final int SERVER_ID = 2;
  private static final int ADDRESSES = 3;
  private static final int TEMPORARY_ADDRESSES = 4;
  private static final int ADDRESS = 5;
  private static final int PREFERENCE = 7;
  private static final int STATUS = 13;
  private static final int RAPID_COMMIT = 14;
  private static final int PREFIXES = 25;

  // Statuses.
  private static final int SUCCESS = 0;
  private static final int NO_ADDRESS = 2;
  private static final int NOT_ON_LINK = 4;
  private static final int NO_PREFIX = 6;

  private record Option(int code, ByteBuf value) {}

  private Dhcp6Server() {}

  /** The frame to send back, if any. A request that is cut short may throw. */
  static byte @Nullable [] answer(Packet6 packet, Bits ip) {
    ByteBuf request = packet.payload().slice().skipBytes(UDP_BYTES);
    int type = request.readUnsignedByte();
    int transaction = request.readUnsignedMedium();
    List<Option> options = options(request);
    ByteBuf client = first(options, CLIENT_ID);
    if (!isForThisServer(type, first(options, SERVER_ID)) || (client == null && type != INFORM)) {
      return null;
    }
    boolean offers = type == SOLICIT && first(options, RAPID_COMMIT) == null;
    ByteBuf reply = Unpooled.buffer().writeShort(SERVER_PORT).writeShort(CLIENT_PORT).writeInt(0);
    reply.writeByte(offers ? ADVERTISE : REPLY).writeMedium(transaction);
    add(reply, SERVER_ID, serverId());
    if (client != null) {
      add(reply, CLIENT_ID, client);
    }
    if (offers) {
      add(reply, PREFERENCE, Unpooled.buffer().writeByte(255)); // The client waits for no other.
    } else if (type == SOLICIT) {
      add(reply, RAPID_COMMIT, Unpooled.EMPTY_BUFFER);
    }
    switch (type) {
      case INFORM -> {}
      case RELEASE, DECLINE -> status(reply, SUCCESS);
      case CONFIRM -> {
        List<Bits> held = options.stream().flatMap(option -> held(option).stream()).toList();
        if (held.isEmpty()) {
          return null;
        }
        status(reply, held.stream().allMatch(ip::equals) ? SUCCESS : NOT_ON_LINK);
      }
      default -> lease(reply, options, ip);
    }
    reply.setShort(Integer.BYTES, reply.readableBytes());
    return Packet6.HEADER_BYTES + reply.readableBytes() > Packet6.LEAST_MTU
        ? null
        : Packet6.frame(Discovery.ROUTER, packet.from(), Headers.TTL, Packet6.UDP, reply);
  }

  private static boolean isForThisServer(int type, @Nullable ByteBuf named) {
    return switch (type) {
      case SOLICIT, CONFIRM, REBIND -> named == null;
      case REQUEST, RENEW, RELEASE, DECLINE -> Objects.equals(serverId(), named);
      case INFORM -> named == null || serverId().equals(named);
      default -> false;
    };
  }

  /** It is made of the gateways' MAC, so a guest that migrates keeps its server. */
  static ByteBuf serverId() {
    return Headers.writeMac(Unpooled.buffer().writeInt(0x0003_0001), Headers.GATEWAY_MAC);
  }

  /** The first wish for addresses gets the port's, and ends any others. The rest get nothing. */
  private static void lease(ByteBuf reply, List<Option> options, Bits ip) {
    boolean given = false;
    for (Option wish : options) {
      if (wish.code != ADDRESSES && wish.code != TEMPORARY_ADDRESSES && wish.code != PREFIXES) {
        continue;
      }
      ByteBuf answer = Unpooled.buffer().writeInt(wish.value.getInt(0));
      if (wish.code == ADDRESSES && !given) {
        given = true;
        answer.writeInt(RENEW_SECONDS).writeInt(REBIND_SECONDS);
        address(answer, ip, Advertisement.PREFERRED_SECONDS, Advertisement.VALID_SECONDS);
        held(wish).stream()
            .filter(old -> !old.equals(ip))
            .forEach(old -> address(answer, old, 0, 0));
      } else {
        answer.writeZero(wish.code == TEMPORARY_ADDRESSES ? 0 : Long.BYTES);
        status(answer, wish.code == PREFIXES ? NO_PREFIX : NO_ADDRESS);
      }
      add(reply, wish.code, answer);
    }
  }

  /** The addresses that the client names in an option. */
  private static List<Bits> held(Option option) {
    return option.code != ADDRESSES
        ? List.of()
        : options(option.value.slice().skipBytes(3 * Integer.BYTES)).stream()
            .filter(inner -> inner.code == ADDRESS)
            .map(inner -> Packet6.readAddress(inner.value))
            .toList();
  }

  private static void address(ByteBuf out, Bits ip, int preferred, int valid) {
    add(
        out,
        ADDRESS,
        Packet6.writeAddress(Unpooled.buffer(), ip).writeInt(preferred).writeInt(valid));
  }

  private static void status(ByteBuf out, int status) {
    add(out, STATUS, Unpooled.buffer().writeShort(status));
  }

  private static void add(ByteBuf out, int code, ByteBuf value) {
    out.writeShort(code).writeShort(value.readableBytes()).writeBytes(value.slice());
  }

  private static @Nullable ByteBuf first(List<Option> options, int code) {
    return options.stream()
        .filter(each -> each.code == code)
        .map(Option::value)
        .findFirst()
        .orElse(null);
  }

  private static List<Option> options(ByteBuf in) {
    List<Option> options = new ArrayList<>();
    while (in.isReadable()) {
      options.add(new Option(in.readUnsignedShort(), in.readSlice(in.readUnsignedShort())));
    }
    return options;
  }

  /** Whether the request shows that its sender holds a lease. */
  static boolean renews(Packet6 packet) {
    return packet.payload().getUnsignedByte(UDP_BYTES) == RENEW;
  }
}
