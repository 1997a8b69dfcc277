package dev.tern.config.field;

import static dev.tern.config.field.Refusal.invalid;
import static dev.tern.node.Suggestions.quote;

import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.SwitchAddress;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads names and addresses as people write them, or throws a {@link Refusal} that says why not.
 */
public final class Literals {
  private static final Pattern PREFIX = Pattern.compile("[0-9]|[12][0-9]|3[012]");
  private static final Pattern MAC =
      Pattern.compile("\\p{XDigit}{2}([:-])\\p{XDigit}{2}(?:\\1\\p{XDigit}{2}){4}");
  private static final Pattern HEX_ID = Pattern.compile("(?:0[xX])?(\\p{XDigit}{16})");
  private static final Pattern LISTENER =
      Pattern.compile("(?i)(tcp|ssl):([a-z0-9_][a-z0-9_.-]{0,252}|\\[(.+)]):([0-9]{1,5})");
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{M}\\p{N}_.-]*");
  private static final Pattern IFACE_ID =
      Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.:-]{0," + (Limits.NAME_LENGTH - 1) + "}");

  static final String LABEL = "[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?";
  static final String LABELS = LABEL + "([.]" + LABEL + ")*";
  private static final Pattern HOSTNAME = Pattern.compile(LABEL);
  private static final Pattern DOMAIN = Pattern.compile(LABELS);

  private static final int MARKED_NAME_LENGTH = 3 * Limits.NAME_LENGTH;

  static final String URL_PATH = "/[!-~]*";

  private Literals() {}

  /** It goes into a request's first line as it is. */
  static String urlPath(String text) {
    if (text.length() > Limits.CHECK_PATH_LENGTH) {
      throw invalid("a path has at most " + Limits.CHECK_PATH_LENGTH + " characters");
    }
    if (!text.matches(URL_PATH)) {
      throw invalid(
          quote(text)
              + " is not a path: start with /, and percent-encode spaces and all that is not ASCII");
    }
    return text;
  }

  /**
   * A name, composed so that the two ways to type an accent give one name. Composing splits some
   * letters into a letter and up to two marks, so marks do not count towards the length: a name
   * that fits as it was typed also fits as it is shown.
   */
  public static String name(String text) {
    if (text.length() <= Limits.NAME_LENGTH && isPlainName(text)) {
      return text;
    }
    String name = composed(text);
    long length = name.codePoints().filter(c -> !isMark(c)).count();
    if (length > Limits.NAME_LENGTH) {
      throw invalid(
          "a name has at most " + Limits.NAME_LENGTH + " characters, and this has " + length);
    }
    if (name.codePointCount(0, name.length()) > MARKED_NAME_LENGTH) {
      throw invalid("a name has at most " + MARKED_NAME_LENGTH + " characters and combining marks");
    }
    if (!NAME.matcher(name).matches()) {
      throw invalid(
          quote(text)
              + " is not a name: use letters, digits, '_', '.' and '-', and do not start with '.' or '-'");
    }
    return name;
  }

  /** The spelling under which a name is saved. What is too long to be one stays as it is. */
  public static String composed(String text) {
    return text.length() > 8 * MARKED_NAME_LENGTH
        ? text
        : Normalizer.normalize(text.strip(), Normalizer.Form.NFC);
  }

  private static boolean isMark(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || type == Character.ENCLOSING_MARK;
  }

  /** Nearly all names are such, and need neither normalizing nor a pattern. */
  private static boolean isPlainName(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (!((c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (c == '-' && i > 0))) {
        return false;
      }
    }
    return !text.isEmpty();
  }

  static String description(String text) {
    if (text.codePointCount(0, text.length()) > Limits.DESCRIPTION_LENGTH) {
      throw invalid("a description has at most " + Limits.DESCRIPTION_LENGTH + " characters");
    }
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw invalid("it has half of a UTF-16 surrogate pair");
    }
    return text;
  }

  /** Kept as it is written, since it must equal what the hypervisor wrote. */
  static String id(String text, String what) {
    if (!IFACE_ID.matcher(text).matches()) {
      throw invalid(
          quote(text)
              + " is not "
              + what
              + ": use up to "
              + Limits.NAME_LENGTH
              + " ASCII letters, digits, '_', '.', ':' and '-', and start with a letter, a digit or '_'");
    }
    return text;
  }

  /** DNS tells no capitals from small letters. */
  static String hostname(String text) {
    if (!HOSTNAME.matcher(text).matches()) {
      throw invalid(
          quote(text)
              + " is not a hostname: use up to 63 ASCII letters, digits and '-', with no '-' at either end. The domain is the subnet's dns_domain");
    }
    return text.toLowerCase(Locale.ROOT);
  }

  static String domain(String text) {
    String domain = text.endsWith(".") ? text.substring(0, text.length() - 1) : text;
    if (domain.length() > Limits.DOMAIN_LENGTH || !DOMAIN.matcher(domain).matches()) {
      throw invalid(
          quote(text)
              + " is not a domain such as shop.internal: use up to "
              + Limits.DOMAIN_LENGTH
              + " characters, in parts of up to 63 ASCII letters, digits and '-', with no '-' at either end");
    }
    return domain.toLowerCase(Locale.ROOT);
  }

  /** Whether the text is a UUID as {@link java.util.UUID#toString} spells it. */
  static boolean isUuid(String text) {
    boolean fits = text.length() == 36;
    for (int i = 0; fits && i < text.length(); i++) {
      char c = text.charAt(i);
      boolean dash = i == 8 || i == 13 || i == 18 || i == 23;
      // A table and a bit tell digits and small letters, where comparisons would be mispredicted.
      fits = dash ? c == '-' : HexFormat.isHexDigit(c) && (c & 0x20) != 0;
    }
    return fits;
  }

  public static int ip(String text) {
    refuseIpv6(text, text);
    IpAddress ip = IpAddress.parse(text);
    if (ip == null) {
      throw invalid(quote(text) + " is not an IPv4 address such as 10.0.0.5");
    }
    return ip.toInt();
  }

  /** An address that a machine can have. */
  static int hostIp(String text) {
    int ip = ip(text);
    if (!isHost(ip)) {
      throw invalid(text + " is not a unicast address");
    }
    return ip;
  }

  static boolean isHost(int ip) {
    return ip >>> 24 != 0 && ip >>> 24 < 224;
  }

  public static Cidr cidr(String text) {
    int slash = text.indexOf('/');
    refuseIpv6(slash < 0 ? text : text.substring(0, slash), text);
    if (slash < 0 || !PREFIX.matcher(text.substring(slash + 1)).matches()) {
      throw invalid(
          quote(text)
              + " is not an IPv4 range such as 10.0.0.0/24, or 10.0.0.5/32 for one address");
    }
    int ip = ip(text.substring(0, slash));
    Cidr cidr = Cidr.around(ip, Integer.parseInt(text.substring(slash + 1)));
    if (cidr.base() != ip) {
      throw invalid(text + " has host bits set; did you mean " + cidr + "?");
    }
    return cidr;
  }

  /** A range that ports can live in. */
  public static Cidr subnetCidr(String text) {
    Cidr cidr = cidr(text);
    if (cidr.prefix() < 8 || cidr.prefix() > 30) {
      throw invalid("a subnet's prefix is from /8 to /30, not /" + cidr.prefix());
    }
    int first = cidr.base() >>> 24;
    if (first == 0 || first == 127 || first >= 224) {
      throw invalid(
          cidr + " is reserved: a subnet cannot lie in 0.0.0.0/8, 127.0.0.0/8 or 224.0.0.0/3");
    }
    return cidr;
  }

  public static long mac(String text) {
    if (!MAC.matcher(text).matches()) {
      throw invalid(quote(text) + " is not a MAC address such as fa:16:3e:00:00:01");
    }
    return HexFormat.fromHexDigitsToLong(text.replace(text.substring(2, 3), ""));
  }

  static long portMac(String text) {
    long mac = mac(text);
    if (mac == 0 || (mac >>> 40 & 1) != 0) {
      throw invalid(text + " is not a unicast MAC address");
    }
    if (Addresses.isReserved(mac)) {
      throw invalid(
          "MAC addresses that start with "
              + Addresses.mac(mac).substring(0, 8)
              + " are kept for routers");
    }
    return mac;
  }

  static long hexId(String text) {
    Matcher digits = HEX_ID.matcher(text);
    if (!digits.matches()) {
      throw invalid(quote(text) + " is not 16 hex digits, such as \"000000000000002a\"");
    }
    return HexFormat.fromHexDigitsToLong(digits.group(1));
  }

  static SwitchAddress listener(String text) {
    int first = text.indexOf(':');
    int last = text.lastIndexOf(':');
    if (first < last && isIpv6(text.substring(first + 1, last))) {
      throw invalid(
          quote(text) + " needs brackets around its IPv6 address, as in ssl:[2001:db8::5]:6653");
    }
    Matcher parts = LISTENER.matcher(text);
    int port = parts.matches() ? Integer.parseInt(parts.group(4)) : 0;
    if (port < 1 || port > 65_535) {
      throw invalid(
          quote(text) + " is not tcp:HOST:PORT or ssl:HOST:PORT with a port from 1 to 65535");
    }
    String host =
        parts.group(3) == null ? parts.group(2) : Ipv6Literals.ip(parts.group(3)).toString();
    return new SwitchAddress(parts.group(1).equalsIgnoreCase("ssl"), host, port);
  }

  private static boolean isIpv6(String text) {
    return text.indexOf(':') >= 0 && IpAddress.parse(text) != null;
  }

  private static void refuseIpv6(String address, String whole) {
    if (isIpv6(address)) {
      throw invalid(quote(whole) + " is IPv6, and only IPv4 is supported here");
    }
  }
}
