package dev.tern.system.model;

/**
 * A port or an outside address, on a switch that tracks its connections.
 *
 * @param name a port's label, or the address
 * @param identity changes when what its partner remembers of it no longer counts
 * @param arriving whether its port is migrating to this switch
 */
public record Station(
    String name, String identity, String switchName, Kind kind, boolean arriving) {
  public enum Kind {
    FILTERED,
    UNFILTERED,
    /** An outside address that anybody may call. */
    ENTRANCE,
    /** An outside address that takes in nothing but replies. */
    MASQUERADE
  }

  /** Any physical machine. No switch tracks or vouches for it. */
  public static final Station MACHINE =
      new Station("machine", "", "the wire", Kind.UNFILTERED, false);

  static Station of(Intent.Machine port, String switchName) {
    return new Station(
        port.label(),
        port.identity(),
        switchName,
        port.filtered() ? Kind.FILTERED : Kind.UNFILTERED,
        !port.switchName().equals(switchName));
  }

  public boolean isPort() {
    return kind == Kind.FILTERED || kind == Kind.UNFILTERED;
  }

  String place() {
    return name + " on " + switchName;
  }
}
