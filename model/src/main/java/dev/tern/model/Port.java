package dev.tern.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A VM's interface.
 *
 * @param mac 48 bits, unicast, unique in the network, and outside {@link Addresses#RESERVED_MACS}
 * @param binding null while the port is on no switch
 * @param securityGroups keys, each once, in the order that the caller gave
 */
public record Port(
    int tenant,
    int key,
    String name,
    long revision,
    int subnet,
    int ip,
    long mac,
    @Nullable Binding binding,
    List<Integer> securityGroups,
    boolean filtered,
    boolean enabled)
    implements Resource {
  /**
   * Where a port is plugged in. The switch's tunnel address is repeated here, so that a logical
   * controller needs no table of switches.
   *
   * @param ofport from 1 to {@link #LAST_OFPORT}
   */
  public record Binding(int switchKey, int tunnelIp, int ofport) {
    /** Higher numbers are kept for the tunnel and for OpenFlow's own ports. */
    public static final int LAST_OFPORT = 65_000;
  }

  @Override
  public Kind kind() {
    return Kind.PORT;
  }
}
