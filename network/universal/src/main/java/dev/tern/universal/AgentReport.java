package dev.tern.universal;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with a hypervisor, as its agent words it. The text travels as the note of the
 * {@link InterfaceMap#PULSE}, and then as the reason for which the switch is listed.
 *
 * @param complaints sentences, joined by semicolons
 * @param unanswered the tunnel addresses of the peers that do not answer its probes
 */
public record AgentReport(String complaints, List<String> unanswered) {
  public static final String MISSING = "its agent is not running, so no new interface comes up";
  public static final String NO_TUNNEL = "it has no working tunnel";

  public static final String LOSES_PACKETS = "it drops its guests' packets since its rules changed";

  public static final String OUTDATED =
      "it is of an earlier release, so run this release's tern-attach there";

  /** Raise it with each release that needs its own agent. Up to 0.8.0 it was 0. */
  private static final int GENERATION = 1;

  private static final String PREFIX = "its agent reports: ";
  private static final String UNANSWERED = "its tunnel gets no answer from ";
  private static final String SEPARATOR = "; ";
  private static final String OUT_OF_SERVICE = "uplinks out of service:";

  /** From this number to its double, each has eight digits in base 36. */
  private static final long CODES = 1L << 40;

  /**
   * Stands for the uplink with this mark, or with this of its {@link Vlans}, in a list that may
   * have a thousand.
   */
  public static String code(long mark) {
    return "#" + Long.toString(CODES + Math.floorMod(mark >>> 1, CODES), Character.MAX_RADIX);
  }

  /** Stands for all VLANs of that uplink, which may still serve a network that has none. */
  public static String vlansCode(long mark) {
    return code(~mark);
  }

  /**
   * The first complaint of a note, if there are such uplinks. It is for the failover alone, since
   * an uplink that is gone may be one that nobody wants any more.
   */
  public static String outOfService(Collection<String> codes) {
    return OUT_OF_SERVICE + codes.stream().sorted().collect(Collectors.joining());
  }

  /** The reason for a switch with no agent, and with these uplinks out of service. */
  public static String missing(Collection<String> codes) {
    return codes.isEmpty() ? MISSING : PREFIX + outOfService(codes) + SEPARATOR + MISSING;
  }

  /**
   * Tells whether a switch's reason says that the uplink with this label is out of service, for a
   * network with this VLAN or with 0.
   */
  public static Predicate<String> namesUplink(String label, int vlan) {
    long mark = Seat.mark(label);
    String whole = code(mark);
    String part = vlan == 0 ? whole : vlansCode(mark);
    return reason ->
        reason.startsWith(PREFIX + OUT_OF_SERVICE)
            && (reason.contains(whole) || reason.contains(part));
  }

  /** The cookie of this release's pulse, on a bridge of this {@link DatapathType}. */
  public static long cookie(int datapathType) {
    return (long) GENERATION << Integer.SIZE | datapathType;
  }

  public static boolean isOutdated(long cookie) {
    return cookie >>> Integer.SIZE < GENERATION;
  }

  /** The note of an earlier release's agent, which says so, and lists these codes too. */
  public static String outdated(String note, Collection<String> codes) {
    String rest = withoutCodes(note);
    String listed = note.startsWith(OUT_OF_SERVICE) ? note.split(SEPARATOR, 2)[0] : OUT_OF_SERVICE;
    String all = listed + codes.stream().sorted().collect(Collectors.joining());
    return (all.equals(OUT_OF_SERVICE) ? "" : all + SEPARATOR)
        + OUTDATED
        + (rest.isEmpty() ? "" : SEPARATOR + rest);
  }

  private static String withoutCodes(String note) {
    if (!note.startsWith(OUT_OF_SERVICE)) {
      return note;
    }
    int end = note.indexOf(SEPARATOR);
    return end < 0 ? "" : note.substring(end + SEPARATOR.length());
  }

  /** The complaint about the uplink with this label. */
  public static String noLink(String label) {
    return "its " + label + " has no link";
  }

  /** The last complaint of a note, if there are such peers. */
  public static String unansweredBy(Collection<String> peers) {
    return UNANSWERED + String.join(" ", peers);
  }

  /** Whether a switch's reason says that its tunnel, or its guests' ports, carry nothing. */
  public static boolean tellsOfLostPackets(String reason) {
    return reason.contains(UNANSWERED)
        || reason.contains(NO_TUNNEL)
        || reason.contains(LOSES_PACKETS);
  }

  /** Null for an empty note. */
  public static @Nullable String reasonFor(String note) {
    return note.isEmpty() ? null : PREFIX + note;
  }

  /** Null if the reason is not an agent's note. */
  public static @Nullable AgentReport in(String reason) {
    if (!reason.startsWith(PREFIX)) {
      return null;
    }
    String note = withoutCodes(reason.substring(PREFIX.length()));
    int at = note.lastIndexOf(UNANSWERED);
    return at < 0
        ? new AgentReport(note, List.of())
        : new AgentReport(
            note.substring(0, Math.max(0, at - SEPARATOR.length())),
            List.of(note.substring(at + UNANSWERED.length()).split(" ")));
  }

  /** Null if nothing is wrong. */
  public @Nullable String reason() {
    if (complaints.equals(MISSING)) {
      return MISSING;
    }
    String tunnel = unanswered.isEmpty() ? "" : unansweredBy(unanswered);
    return reasonFor(
        complaints + (complaints.isEmpty() || tunnel.isEmpty() ? "" : SEPARATOR) + tunnel);
  }
}
