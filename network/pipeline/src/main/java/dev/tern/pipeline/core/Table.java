package dev.tern.pipeline.core;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Lease6;
import dev.tern.universal.NameNotes;
import dev.tern.universal.PrefixTables;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import dev.tern.universal.ServedPort;
import dev.tern.universal.SwitchFeature;
import java.util.List;

/**
 * The pipeline's tables. Every step between them is a resubmit, so a table can be called from
 * several places, and a miss just returns to the caller. A packet that reaches no output is
 * dropped.
 */
public enum Table {
  ENTER(0, "Asks the agent's table whose interface the packet came from"),
  ADMIT(1, "Lets in a port's own MAC and IP, and tunnel traffic; loads the network"),
  LEASE(2, "Begins to serve a DHCP request"),
  DHCP(3, "Hands the request to the agent, with the port's lease"),
  MTU(4, "Loads the network's MTU"),
  ARP(5, "Looks up the address that a request asks for"),
  ARP_REPLY(6, "Turns the request into its reply, if the address was found"),
  ASKER(7, "Checks that a packet for metadata or names is from the port's own address"),
  TO_SERVICES(8, "Sends it to the services' device, from an alias that stands for the port"),
  FROM_SERVICES(ServedPort.TABLE, "Leads the answers back; its notes say whom an alias stands for"),
  FORWARD(NameNotes.DOMAINS, "Routes what is addressed to the gateway MAC; switches the rest"),
  READDRESS(19, "Sends a switched packet to the port that has its destination IP now"),
  ROUTER(11, "Finds the router of the sender's subnet"),
  ROUTE(PrefixTables.ROUTE, "Longest prefix among gateways, subnets and static routes"),
  GATEWAY(13, "Accepts ICMP to the router"),
  HOP(14, "Checks and lowers the TTL; notes the source network in the source MAC"),
  NEXT_HOP(15, "Finds the network of the next hop"),
  REWRITE(16, "Addresses the frame to the next hop"),
  PING(17, "Tries a ping to the router against the sender's groups"),
  ECHO(18, "Sends an allowed ping back"),
  LOCATE(20, "Finds the port that has the destination MAC, here or on another switch"),
  TUNNEL(21, "Sends the packet to another switch, with the network as the VNI"),
  ARRIVE(22, "Recovers the source network of a routed packet"),
  CLAIM(23, "Writes the claim into the frame, for the tunnel"),
  DELIVER(Seat.TABLE, "Loads the mark of the port, and asks the agent's table for its interface"),
  SHARER(25, "Passes a packet for a shared address to one of its ports, unless that stands by"),
  PAIRS(26, "Finds the port's pair that has the destination, and addresses the frame to its MAC"),
  COPY(27, "Passes on a packet for a shared address, unless the port sent it itself"),
  HOLDER(
      28, "Leaves a port with no tenure out of a shared address's identity, except for a gateway"),
  PARTNER(29, "Has an unfiltered port's fragment tracked, if the other end is a filtered port"),
  FILTER(30, "Sends the packet to the tracker"),
  TRACKED(31, "Takes it back, and checks that it belongs to this visit"),
  CONNECTION(
      32, "Drops stray and invalid packets; finds which way a packet goes in its connection"),
  RECALL(33, "Checks that the connection is the port's own"),
  REMOTE(34, "Checks that the same port is still at its other end"),
  ADDRESSES(
      NameNotes.HOSTS, "Gives the identity and the security groups of an address on a network"),
  ALLOW(36, "The security groups' rules"),
  VERDICT(37, "Passes what a rule allowed, and remembers a new connection"),
  COMMIT(140, "Writes the connection's mark and label"),
  FORGET(38, "Drops an entry that the answer to a SYN does not fit"),
  ORIENT(39, "Loads the direction and the remote address"),
  PASSED(40, "Delivers an inbound packet, or sends an outbound one on"),
  ROLE(41, "Settles who opened the connection, from memory and the claim"),
  DOUBT(42, "Decides on a packet that was tried in both parts"),
  JUDGE(43, "Begins to judge the opener's first packet"),
  CHECK(44, "Allows it for an unfiltered port; otherwise tries the groups"),
  SERVICE(45, "Loads the port number that the opener called"),
  GROUPS(46, "Tries each of the port's security groups"),
  GROUP(47, "Tries one group, first alone and then with each group of the remote port"),
  DIGITS(48, "Writes that port number's digits in unary, for ranges"),
  UNARY(49, "Writes one digit in unary"),
  COMPARE(50, "Compares two registers"),
  PEERS(51, "Compares the ports of a datagram that its connection's roles forbid"),
  SWAP(52, "Tries it with the roles swapped, if they are equal"),
  NARROWER(53, "Compares the MTUs of the two networks of a routed packet"),
  OWN_ERROR(54, "Passes the agent's error unjudged, only to the port that caused it"),
  NOTE(55, "Notes in the label what an ICMP error will be judged by"),
  QUOTED(56, "Loads the noted address, for an error whose connection cannot be read"),
  QUOTED_END(57, "Takes the error's own remote address if it is outbound, or none was noted"),
  HEIR(58, "Deals with a packet for whoever has taken over the remote address"),
  BOTH(59, "Refuses a packet of a contested connection that only one part allows"),
  OUTSIDE(Question.OUTSIDE, "Finds the router or floating IP that has an outside address"),
  ENTRANCE(61, "Answers ARP for it, or lets the packet in if the router has a way out there"),
  FLOATING(62, "Finds the floating IP of a packet that is leaving"),
  TRANSLATE(63, "Translates the address, in the zone of the router or floating IP"),
  TRANSLATED(64, "Makes the claim for what came in; checks and measures what leaves"),
  SIZE(65, "Measures a packet against the MTU of the network that it enters"),
  SIZED(66, "Passes it on, unless it is too large for that network"),
  UPLINK(67, "Sends the packet to its next hop outside, unless it is too large"),
  ON_LINK(PrefixTables.ON_LINK, "Makes a destination on the external network its own next hop"),
  DEPART(69, "Finds the port that sent a packet that is leaving"),
  ASK(70, "Checks that the agent has not been asked too often"),
  ASKED(71, "Hands the packet to the agent"),
  RESUME(Question.RESUME, "Takes a packet back from the agent"),
  INWARD(73, "Takes in replies for a router, and anything for a floating IP's port"),
  SOURCE(74, "Drops what came in from one of the router's own addresses"),
  SENDER(75, "Routes a reply, if the port that it answers still has the address"),
  PROTOCOLS(76, "Flags the protocols whose ports the tracker may not have read"),
  ORPHAN(77, "Asks the agent to forget the flow of a former owner, if its ports are unread"),
  ADMIT6(
      SwitchFeature.ADMIT6,
      "As `ADMIT`, for IPv6. Keeps neighbour discovery and link-local traffic from other ports, unless the network has floods"),
  ALIAS(NameNotes.ALIASES, "Loads the IPv4 address of whoever has an IPv6 address on a network"),
  LINK(
      Lease6.TABLE, "Hands a solicitation or a DHCPv6 request to the agent, with the port's lease"),
  SUBNET6(
      SwitchFeature.SUBNET6,
      "Finds the network and the alias of an IPv6 address among a router's subnets"),
  HOP6(82, "Routes to the alias of an IPv6 next hop"),
  PREFIXES(Question.PREFIXES, "Finds the router that has an IPv6 prefix on an uplink"),
  TARGET(84, "Looks up the address that a neighbour solicitation asks for"),
  TURN(85, "Contests the entry that fragments from the middle of a TCP connection have made"),
  BEHIND(86, "Finds, for a gateway, the appliance that an address is routed to"),
  PORTLESS(87, "Drops what has no ports, at a router's address"),
  PINNED(90, "Adds the flow's pin to a load balancer's identity, and to a request's frame"),
  REPIN(91, "Pins a gateway's connection to the member that answers, unless nobody vouches for it"),
  READ_FLOW(92, "Loads a balanced packet's protocol and server's port, or asks the agent to"),
  LISTENER(SwitchFeature.LISTENER, "Finds the balancer and the target port of a request"),
  KEEP(94, "Tries the pinned member"),
  DRAW(95, "Draws a member if none is chosen yet, and at last takes the first"),
  FIRST_TRY(141, "Tries TCP's first slot, which depends on fewer bits of the client"),
  SPREAD(142, "Turns those bits into the slots that `TRY` puts first"),
  TRY(143, "Tries a slot, or the client's own one among lower slots than any tried so far"),
  TRIED(144, "Notes how low that was"),
  CLIENT(96, "Loads the client's address and some bits of its port"),
  ROUNDS(97, "Puts those in the source MAC, for each round of a draw"),
  ROUND(98, "Hashes them to one slot after another"),
  MEMBER(99, "Chooses the member in a slot. One that is down is only kept"),
  CHOSEN(100, "Sends a request on, if it has a member. Compares that with the sender"),
  OWN_ADDRESS(101, "If they are one port, compares its address with the request's source"),
  OWN_CLIENT(102, "Flags a member that has drawn itself"),
  TARGET_PORT(103, "Finds the listener that a member's port serves"),
  SERVED(104, "Lets a request in to that member, or sends its answer back"),
  TAG(105, "Notes in the source MAC that the frame is balanced, and who answers"),
  WRITE_FLOW(106, "Writes the server's address and port, or asks the agent to"),
  ONWARD(107, "Sends the rewritten packet to its receiver"),
  MIRROR(108, "Compares the ports of a member's datagram for itself with the listener's"),
  CALLED(109, "Gives a request with no ports its balancer's mark"),
  MARKED(110, "Lets a member's answer or an error have any balancer's mark"),
  STAY(111, "Keeps a pin that requests still follow, though another member answers"),
  DISOWN(112, "Makes an answer unproven, if its client called another listener"),
  TENURE(113, "Gives an address that no port has the identity of the last to come to its pair"),
  SUCCESSOR(114, "Has a gateway vouch for no flow of a shared address's former holders"),
  OWN_PORT(115, "Adds the port's own port number to the label of a contested connection"),
  SHARED(116, "Gives the identity of a shared address: that of the port that came to it last"),
  FORMER(117, "Compares that with the one that a gateway remembers"),
  ADDRESSEE(118, "Makes a reply unproven, unless the port may send from its destination"),
  WAY_BACK(
      119, "Loads who came last to the sender's pair, on the network that an answer would reach"),
  OTHER_WAY(120, "Takes that one too for the remembered end"),
  SAME_WAY(121, "Has the connection remembered anew, if that one has changed"),
  UNCLAIMED(122, "Leads a frame for an outside MAC to `ADMIT`, if no outside address took it"),
  REMOTE_END(123, "Loads the remote address, unless it is outside"),
  PREFIX(124, "Loads the first digits of the remote address"),
  FURTHER(125, "Tries the groups again with more of those, while a prefix may still allow"),
  TRACKED_PROTOCOLS(126, "As `PROTOCOLS`, for packets of which only the tracker can tell"),
  INSIDE(
      PrefixTables.INSIDE,
      "Finds the router's subnet that has the source of a packet from outside"),
  FIRST_TO_LEAVE(128, "Drops a first fragment that leaves for the tunnels' port"),
  FROM_SEGMENT(
      Question.FROM_SEGMENT, "Finds the port or router that a packet on a physical segment is for"),
  STRANGER(130, "Lets in what came from there, unless its source is a port's"),
  TO_SEGMENT(131, "Sends a packet to a physical segment"),
  SEGMENT_LINK(
      Question.SEGMENT_LINK,
      "Passes ARP and neighbour discovery from there to their port, and a moved guest's RARP there"),
  UNGUARDED(150, "Lets in what a port with no anti-spoofing sends, unless its MAC is Tern's own"),
  NEARBY(151, "Lets in link-local and multicast IPv6"),
  DISCOVERY(152, "Lets in an advertisement, of an address that the port may have"),
  ASK_AROUND(
      SwitchFeature.ASK_AROUND, "Passes ARP and neighbour discovery on, if the network has floods"),
  PASS_ON(154, "Sends such a frame to its port, to all that listen, or to the routers' agents"),
  UNANSWERED(155, "Checks the source of a solicitation for an address that no port has"),
  SCREEN(156, "Tries a broadcast or multicast against the port's groups, by its headers"),
  SCREENED(157, "Floods or delivers it, if it is allowed"),
  UNKNOWN_MAC(158, "Floods a frame for a MAC that no port has"),
  FLOOD(159, "Makes a copy for each switch that listens"),
  TO_HOST(160, "Sends one of those, or keeps it if it is for this switch"),
  LISTENERS(161, "Makes a copy for each port of this switch that listens"),
  OFFER(162, "Delivers one of those, or has it screened"),
  HEARD(163, "Screens it, in a pass of its own"),
  RESOLVED(164, "Routes to an address that no port has, or has the agent ask for it"),
  SPEAKER(165, "Looks up the address that ARP or neighbour discovery speaks for"),
  SPOKEN_FOR(166, "Passes the frame on, unless a router or another port has that address"),
  AGENTS(167, "Makes a copy of an announcement for each switch of the tenant"),
  FROM_INTERFACE(InterfaceMap.FROM, "The agent's. Loads the mark of an interface's label"),
  TO_INTERFACE(InterfaceMap.TO, "The agent's. Sends the packet to the interface with the mark"),
  NEIGHBOURS(Question.NEIGHBOURS, "The agent's. Loads the MAC of an address behind an uplink"),
  STANDBY(
      Question.STANDBY,
      "The agent's. Flags a port whose shared address another has announced, and counts announcements for the next agent"),
  QUIET(
      Question.QUIET,
      "The agent's. Flags whoever asks it too often, and counts the traffic of ports and outside addresses"),
  FLAGS(
      Question.FLAGS,
      "The agent's. Flags a router that has moved to another gateway, and other gateways' claims; clears `UNREAD` if this tracker does read the ports"),
  ANSWERED(
      Question.ANSWERED,
      "The agent's. Loads the MAC of the guest that has answered for an address");

  private final int id;
  private final String purpose;

  Table(int id, String purpose) {
    this.id = id;
    this.purpose = purpose;
  }

  /** The OpenFlow table number. */
  public int id() {
    return id;
  }

  public String purpose() {
    return purpose;
  }

  /** The table with this OpenFlow number. */
  public static Table withId(int id) {
    for (Table table : values()) {
      if (table.id == id) {
        return table;
      }
    }
    throw new IllegalArgumentException("the pipeline has no table " + id);
  }

  /** Runs this table's matching rule, then carries on. */
  public Action call() {
    return Action.resubmit(id);
  }

  public Rule rule(int priority, Match match, Action... actions) {
    return Rule.of(id, priority, match, actions);
  }

  public Rule rule(int priority, Match match, List<Action> first, Action... then) {
    return new Rule(id, priority, match, Steps.of(first, then));
  }

  /** A rule for a table in which no two rules with different actions overlap. */
  public Rule rule(Match match, Action... actions) {
    return rule(0, match, actions);
  }
}
