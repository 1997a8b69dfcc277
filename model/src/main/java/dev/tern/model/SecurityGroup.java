package dev.tern.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stateful allow rules. They may overlap or repeat. */
public record SecurityGroup(int tenant, int key, String name, long revision, List<Rule> rules)
    implements Resource {
  /** Seen from the member port. The order is stored. */
  public enum Direction {
    INGRESS,
    EGRESS
  }

  /** What a rule allows. The order is stored. */
  public enum Protocol {
    ANY,
    TCP,
    UDP,
    ICMP
  }

  /**
   * One allow rule, with at most one of the two remotes.
   *
   * @param portMin with {@code portMax}, the destination ports, inclusive. All ports, 0 to {@link
   *     #LAST_PORT}, unless the protocol is TCP or UDP
   * @param remoteGroup a security group's key, or {@link #NO_KEY}
   */
  public record Rule(
      Direction direction,
      Protocol protocol,
      int portMin,
      int portMax,
      @Nullable Cidr remoteCidr,
      int remoteGroup) {
    public static final int LAST_PORT = 65_535;

    public boolean allPorts() {
      return portMin == 0 && portMax == LAST_PORT;
    }
  }

  @Override
  public Kind kind() {
    return Kind.SECURITY_GROUP;
  }
}
