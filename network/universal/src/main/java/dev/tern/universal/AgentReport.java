package dev.tern.universal;

import java.util.Collection;
import java.util.List;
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

  private static final String PREFIX = "its agent reports: ";
  private static final String UNANSWERED = "its tunnel gets no answer from ";
  private static final String SEPARATOR = "; ";

  /** The complaint about the uplink with this label. */
  public static String noLink(String label) {
    return "its " + label + " has no link";
  }

  /** The last complaint of a note, if there are such peers. */
  public static String unansweredBy(Collection<String> peers) {
    return UNANSWERED + String.join(" ", peers);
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
    String note = reason.substring(PREFIX.length());
    int at = note.lastIndexOf(UNANSWERED);
    return at < 0
        ? new AgentReport(note, List.of())
        : new AgentReport(
            note.substring(0, Math.max(0, at - SEPARATOR.length())),
            List.of(note.substring(at + UNANSWERED.length()).split(" ")));
  }

  /** Null if nothing is wrong. */
  public @Nullable String reason() {
    String tunnel = unanswered.isEmpty() ? "" : unansweredBy(unanswered);
    return reasonFor(
        complaints + (complaints.isEmpty() || tunnel.isEmpty() ? "" : SEPARATOR) + tunnel);
  }
}
