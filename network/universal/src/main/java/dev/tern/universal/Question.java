package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why rules hand a packet to the hypervisor's agent, and what the two agree on. The agent answers
 * from the packet, its registers and its note alone.
 */
public enum Question {
  /** A guest asks for its address. The note is its {@link Lease}. */
  DHCP(0),
  /** A port has announced a shared address, which the port in {@link #OWNER} may also use. */
  ANNOUNCED(1),
  /** The MAC of {@link #ADDRESS}, behind an uplink, is not known. */
  NEIGHBOUR_WANTED(2),
  /** An ARP reply or a neighbour advertisement has come through an uplink. */
  NEIGHBOUR_FOUND(3),
  /** The packet exceeds {@link #MTU}. */
  TOO_LARGE(4),
  /** A frame is copied to many ports. The note has how many. It shares its code with the next. */
  FLOODED(5),
  /** Never asked. The agent resumes with it to send an ICMP error back the way a packet came. */
  ERROR(5),
  /** A ping needs another id to leave, or the answer to it needs the guest's id back. */
  PING_ID(6),
  /**
   * The agent resumes with it to ask a guest if it holds a shared address. Copy and answer come
   * back.
   */
  HOLDS(7),
  /** A packet belongs to an {@link Association}, whose opener the agent remembers. */
  ASSOCIATION(8),
  /** Another gateway has said which outside addresses it has, in an {@link #ARP_CLAIM}. */
  RIVAL(9),
  /**
   * A reply whose ports the tracker does not read has come through a router's address, for a port
   * that has left its own.
   */
  ORPHAN(10),
  /**
   * IPv6 asks for a router, a lease, or the neighbour whose {@link #MAC} is loaded, if any. The
   * note is a guest's {@link Lease6}, or one byte for an uplink.
   */
  SOLICITED(11),
  /** An IPv6 error has come for a port, and rules cannot read its {@link Quote}. */
  QUOTE(12),
  /**
   * Never asked. In {@link #QUIET}, the agent counts a packet from the port with this mark, or from
   * the outside {@link #ADDRESS} behind that uplink. A port's address is 0.
   */
  SENT(13),
  /** The same for a packet to it. */
  RECEIVED(14),
  /**
   * A fragment or an error is {@link Balanced}. The flag for that tells it from a {@link
   * ServedPort}'s packet.
   */
  BALANCED(15);

  /** The id of the agent's connection. */
  public static final int AGENT = 0x7472;

  /** Loads the {@link #MTU} of a {@link #NETWORK}, or by a rule that names none the usual one. */
  public static final int MTUS = 4;

  /**
   * Has a rule for each subnet with a router. It matches its range, and loads the {@link #ROUTER}.
   */
  public static final int ROUTERS = 11;

  /** Sends a frame to wherever its MAC is in its {@link #NETWORK}. */
  public static final int LOCATE = 20;

  /** With a shared address added, the MAC whose frames are copied to each port that lists it. */
  public static final long SHARED_MACS = 0x0e74_0000_0000L;

  /**
   * Has one rule for each outside address of the switch, which loads {@link #MAC}. From rules 5 on,
   * its cookie is the physical router's address.
   */
  public static final int OUTSIDE = 60;

  /**
   * Has one rule for each IPv6 prefix that the switch is the gateway for. It matches the uplink's
   * mark and loads the router's outside {@link #MAC}. Its note is the physical router's address.
   */
  public static final int PREFIXES = 83;

  /** Has a rule for each address of a port on a provider network. It matches the segment's mark. */
  public static final int FROM_SEGMENT = 129;

  /** Takes ARP and neighbour discovery for such a port, from whoever sends them on the segment. */
  public static final int SEGMENT_LINK = 132;

  /** Takes a packet back from the agent, with its registers. */
  public static final int RESUME = 72;

  /** The agent's. Loads the {@link #MAC} of an {@link #ADDRESS} behind an uplink. */
  public static final int NEIGHBOURS = 243;

  /**
   * The agent's. Loads the {@link #MAC} of an address that no port has on its {@link #NETWORK}, but
   * that a guest has answered for. IPv4 has the {@link #ADDRESS}, and IPv6 is where a {@link Quote}
   * has its remote end.
   */
  public static final int ANSWERED = 239;

  /**
   * With {@link #NEIGHBOUR_WANTED} for such an address: the IPv4 address of the router that asks.
   */
  public static final Slice ASKING_ROUTER = MatchField.REG6.all();

  /** Set if a question is about an uplink's neighbour, and not about such an address. */
  public static final Slice LEAVING = MatchField.REG4.slice(15, 1);

  /** With {@link #NEIGHBOUR_FOUND}, the destination of what a guest has answered or announced. */
  public static final long NEWS_MAC = 0x0274_7208_0001L;

  /** The agent's. Sets {@link #HUSHED} for a port whose shared address another has announced. */
  public static final int STANDBY = 244;

  /** The agent's. Sets {@link #HUSHED} for an {@link #ASKER} that asks too often, and counts. */
  public static final int QUIET = 245;

  /**
   * The agent's. Clears {@link Association#UNREAD} for the protocols whose ports this tracker
   * reads. For a packet without that flag, sets {@link #HUSHED} if another gateway has taken over
   * its {@link #ROUTER}, or if it is an {@link #ARP_CLAIM} from an uplink.
   */
  public static final int FLAGS = 247;

  /** An operation of ARP that is set aside for experiments, and that hosts ignore. */
  public static final int ARP_CLAIM = 24;

  /**
   * The forms of a claim. The second is a probe for no address, since some networks drop the first.
   */
  public static final List<Match> CLAIMS =
      List.of(
          arp(ARP_CLAIM),
          arp(1)
              .with(MatchField.ARP_SPA, 0)
              .with(MatchField.ARP_THA, 0)
              .with(MatchField.ARP_TPA, 0));

  /**
   * The other such operation. By it, a restored cluster says that it has the target address. If the
   * sender's MAC is 0, the two addresses are the halves of an IPv6 prefix instead.
   */
  public static final int ARP_NOTICE = 25;

  /**
   * The {@link #ADDRESS} of an IPv6 next hop, which is in {@link #HOP6_HIGH} and {@link #HOP6_LOW}.
   */
  public static final long HOP6 = 0xffff_ffffL;

  public static final MatchField HOP6_HIGH = MatchField.XREG5;
  public static final MatchField HOP6_LOW = MatchField.XREG7;
  public static final MatchField ROUTER = MatchField.REG1;
  public static final Slice NETWORK = MatchField.REG0.all();
  public static final Slice CODE = MatchField.REG9.slice(8, 4);
  public static final Slice HUSHED = MatchField.REG9.slice(3, 1);
  public static final Slice ASKER = MatchField.REG3.slice(16, 16);
  public static final Slice OWNER = MatchField.REG2.slice(0, 31);
  public static final Slice ADDRESS = MatchField.REG8.all();
  public static final Slice MAC = MatchField.METADATA.slice(0, 48);
  public static final Slice MTU = MatchField.REG7.slice(0, 16);

  private final int code;

  Question(int code) {
    this.code = code;
  }

  public int code() {
    return code;
  }

  /** What a rule puts into a register, or 0. */
  public static long loadedBy(Rule rule, MatchField register) {
    for (Action action : rule.actions()) {
      if (action instanceof Action.SetField set && set.field() == register) {
        return set.value();
      }
    }
    return 0;
  }

  public static @Nullable Question in(PacketIn packet) {
    long asked = packet.get(CODE);
    return Stream.of(values()).filter(each -> each.code == asked).findFirst().orElse(null);
  }

  private static Match arp(int operation) {
    return Match.ANY.with(MatchField.ETH_TYPE, 0x0806).with(MatchField.ARP_OP, operation);
  }
}
