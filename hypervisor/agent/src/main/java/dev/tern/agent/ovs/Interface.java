package dev.tern.agent.ovs;

import dev.tern.universal.Seat;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * A row of the Interface table. It outlives its device, and then serves the next of that name.
 *
 * @param mark that of its label
 * @param attachedMac the MAC that the hypervisor says its guest has, or empty
 * @param ofport its number; 0 until the switch has looked at it, and -1 if it found no device
 * @param request the number that it asks for, or 0
 * @param ifindex the kernel's number for its device, or 0
 * @param error why it has no device, or empty
 * @param label its {@code external_ids:iface-id}, or empty
 * @param dead whether it has no link, or no device
 * @param tap whether its device is a tap, which keeps frames until they are read
 * @param tagged whether it is a VLAN device, or the operator says that its frames get a tag
 * @param virtual whether its device is a tap or a veth, whose name any later one may get
 * @param seenInBoot the boot in which an agent saw its present {@link #labelling}, or empty
 */
public record Interface(
    String uuid,
    String name,
    String type,
    Map<String, String> options,
    long mark,
    String attachedMac,
    int ofport,
    int request,
    int ifindex,
    String error,
    String label,
    boolean dead,
    boolean tap,
    boolean tagged,
    boolean virtual,
    String seenInBoot) {

  /** The key of {@code external_ids} that has a {@link #sighting}. */
  public static final String SEEN = "tern-seen";

  private static final String FEEDER = "tern_";

  static final String COLUMNS =
      "name type options external_ids ofport ofport_request ifindex error link_state status";

  static Interface read(String uuid, JsonNode row) {
    Map<String, String> ids = Datum.map(row.path("external_ids"));
    String label = ids.get("iface-id");
    String type = Datum.text(row.path("type"));
    int ifindex = Datum.number(row.path("ifindex"));
    boolean outOfSight = isOwnDevice(type) && ifindex <= 0;
    boolean dead =
        (Datum.text(row.path("link_state")).equals("down") && !outOfSight)
            || Datum.number(row.path("ofport")) < 0;
    String driver = Datum.map(row.path("status")).get("driver_name");
    long mark = label == null ? Seat.UNMARKED : Seat.mark(label);
    String attachedMac = ids.getOrDefault("attached-mac", "");
    String[] seen = ids.getOrDefault(SEEN, "").split(" ", 2);
    return new Interface(
        uuid,
        Datum.text(row.path("name")),
        type,
        Datum.map(row.path("options")),
        mark,
        attachedMac,
        Datum.number(row.path("ofport")),
        Datum.number(row.path("ofport_request")),
        ifindex,
        Datum.text(row.path("error")),
        label == null ? "" : label,
        dead,
        "tun".equals(driver),
        "802.1Q VLAN Support".equals(driver) || Boolean.parseBoolean(ids.get("tern-tagged")),
        "tun".equals(driver) || "veth".equals(driver),
        seen.length == 2 && seen[1].equals(labelling(uuid, mark, attachedMac)) ? seen[0] : "");
  }

  /** Stands for the row with its present label. */
  public String labelling() {
    return labelling(uuid, mark, attachedMac);
  }

  private static String labelling(String uuid, long mark, String attachedMac) {
    return uuid + " " + mark + " " + attachedMac.hashCode();
  }

  /** Says that its labelling was seen in this boot. */
  public String sighting(String boot) {
    return boot + " " + labelling();
  }

  /** Whether it is labelled for a guest, and its device is not the switch's own. */
  public boolean isGuestsDevice() {
    return mark != Seat.UNMARKED && isDevice() && uplink().isEmpty();
  }

  /** The name of the device that passes frames to this very device, and to no namesake. */
  public String feeder() {
    return FEEDER + ifindex;
  }

  public boolean isFeeder() {
    return namesFeeder(name);
  }

  public static boolean namesFeeder(String name) {
    return name.matches(FEEDER + "\\d+");
  }

  /** Its label, if that is an uplink's; otherwise empty. */
  public String uplink() {
    return label.startsWith("uplink/") ? label : "";
  }

  /** Its label, if that is an uplink's and it has no link; otherwise empty. */
  public String deadUplink() {
    return dead ? uplink() : "";
  }

  /** Whether it names a device that somebody else made, such as a guest's tap. */
  public boolean isDevice() {
    return type.isEmpty() || type.equals("system");
  }

  /**
   * Whether the switch can tell if it is up. It calls a device of its own making down once that is
   * in another namespace, at the latest when it is renamed there.
   */
  public boolean inSight() {
    return isDevice() || (isOwnDevice(type) && ifindex > 0);
  }

  private static boolean isOwnDevice(String type) {
    return type.equals("internal") || type.equals("tap");
  }
}
