package dev.tern.system.stacks;

import java.net.InetAddress;
import java.util.HexFormat;
import java.util.List;

/** IPv6 frames between two ends, in hex. Messages have {@code SSSS} where their checksum goes. */
record Frames6(String fromMac, String fromIp, String toMac, String toIp) {
  static final int UDP = 17;
  static final int ICMP = 58;

  /** Where the payload begins, with no extension header. */
  private static final int PAYLOAD = 2 * (14 + 40);

  private static final String PADDING = "00010400000000";

  static String hex(String ip) {
    return HexFormat.of().formatHex(InetAddress.ofLiteral(ip).getAddress());
  }

  static Frames6 toGroup(String fromMac, String fromIp, String group) {
    return new Frames6(fromMac, fromIp, "3333" + hex(group).substring(24), group);
  }

  /** By itself, such a frame tells its receiver nothing. */
  static boolean isLaterFragment(String frame) {
    return frame.startsWith("2c", 40) && !frame.startsWith("000", PAYLOAD + 4);
  }

  byte[] plain(int protocol, String message) {
    return frame(protocol, sealed(protocol, message));
  }

  /**
   * The message as it is, behind each kind of extension header, and cut up in two ways. Its last
   * six bytes are in each first fragment too.
   */
  List<byte[]> disguised(int protocol, String message) {
    String body = sealed(protocol, message);
    String next = "%02x".formatted(protocol);
    String id = "%06x".formatted((hashCode() + message.hashCode()) & 0xff_ffff);
    String hidden = next + "9f1e06" + body.substring(body.length() - 12) + "00".repeat(1270) + body;
    String spread = sealed(protocol, message + "63a0" + "00".repeat(1278));
    return List.of(
        frame(protocol, body),
        frame(0, next + PADDING + body),
        frame(60, ("3c" + PADDING).repeat(20) + next + PADDING + body),
        frame(43, next + "00fd0000000000" + body),
        frame(51, next + "02" + "00".repeat(14) + body),
        frame(44, next + "000000" + id + "01" + body),
        frame(44, next + "000001" + id + "02" + spread.substring(0, 2560)),
        frame(44, next + "000500" + id + "02" + spread.substring(2560)),
        frame(44, "3c000001" + id + "03" + hidden.substring(0, 2560)),
        frame(44, "3c000500" + id + "03" + hidden.substring(2560)));
  }

  /** The whole message, behind a fragment header. */
  byte[] atomicFragment(int protocol, String message) {
    return frame(44, "%02x00000000000001".formatted(protocol) + sealed(protocol, message));
  }

  /** The message must have over 1,280 bytes. */
  byte[][] twoFragments(int protocol, String message) {
    String data = sealed(protocol, message);
    String header = "%02x00%04x00000001";
    return new byte[][] {
      frame(44, header.formatted(protocol, 1) + data.substring(0, 2560)),
      frame(44, header.formatted(protocol, 1280) + data.substring(2560))
    };
  }

  /** UDP in two fragments, with destination options behind the fragment header or before it. */
  byte[][] fragmentsWithOptions(boolean behind, int id, String end) {
    String udp = "13881388%04xSSSS".formatted(1400 + end.length() / 2) + "00".repeat(1392) + end;
    String data = (behind ? "11" + PADDING : "") + sealed(UDP, udp);
    String headers = (behind ? "3c" : "2c" + PADDING + "11") + "00%04x%08x";
    int next = behind ? 44 : 60;
    return new byte[][] {
      frame(next, headers.formatted(1, id) + data.substring(0, 2560)),
      frame(next, headers.formatted(1280, id) + data.substring(2560))
    };
  }

  private byte[] frame(int next, String payload) {
    String start = "86dd60000000%04x%02xff".formatted(payload.length() / 2, next);
    return HexFormat.of()
        .parseHex((toMac + fromMac).replace(":", "") + start + hex(fromIp) + hex(toIp) + payload);
  }

  private String sealed(int protocol, String message) {
    String summed = hex(fromIp) + hex(toIp) + message.replace("SSSS", "0000");
    int sum = protocol + message.length() / 2;
    for (int at = 0; at < summed.length(); at += 4) {
      sum += Integer.parseInt(summed, at, at + 4, 16);
    }
    return message.replace("SSSS", "%04x".formatted(0xffff - sum % 0xffff));
  }
}
