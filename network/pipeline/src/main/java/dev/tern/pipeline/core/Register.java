package dev.tern.pipeline.core;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;
import dev.tern.universal.Association;
import dev.tern.universal.Balanced;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Quote;
import java.util.List;

/**
 * What the pipeline keeps beside a packet. All are 0 when it enters a switch. One that shares bits
 * with another needs a lifetime in {@code RegisterLifetimesTest}.
 */
public enum Register {
  NETWORK(MatchField.REG0.all(), "The network's key"),
  ROUTER(
      Question.ROUTER.all(),
      "The router's key. Once the packet has arrived at a port, its network's"),
  ADDRESS(
      Question.ADDRESS,
      "The IP to look up: sender, ARP target, next hop or remote end. For IPv6, its alias"),
  IDENTITY(
      Association.PEER,
      "Who has that IP: the low bits of the port's key, then its MAC. Or the low half of a balanced server's address"),
  MAC(Question.MAC, "That MAC alone"),
  SEAT(
      MatchField.REG3.slice(0, 16),
      "The number of the port being filtered, among those of its switch"),
  ZONE(Question.ASKER, "Its connection tracking zone"),
  FILTERED(MatchField.REG4.slice(0, 1), "The port is filtered"),
  INBOUND(Association.INBOUND, "The packet is on its way to the port, not from it"),
  FIRST_INBOUND(
      MatchField.REG4.slice(2, 1), "The first packet that the tracker saw went to the port"),
  UNKNOWN(MatchField.REG4.slice(3, 1), "The port does not remember the connection"),
  ALLOWED(Association.MAY_OPEN, "A security group rule matched"),
  SURE(MatchField.REG4.slice(5, 1), "The port remembers who is at the other end"),
  DIFFERENT(MatchField.REG4.slice(6, 1), "A comparison found a difference"),
  SUPPOSING(
      MatchField.REG4.slice(7, 1), "The packet is being tried in a part that it may not have"),
  ALLOWED_AS_REPLY(Association.MAY_SERVE, "That trial succeeded"),
  STORE(MatchField.REG4.slice(9, 1), "The connection is to be remembered, if it is allowed"),
  JUDGED(MatchField.REG4.slice(10, 1), "The packet is allowed, and back from the tracker"),
  UNTRACKED(MatchField.REG4.slice(11, 1), "The port's connections are not tracked"),
  FRAGMENTED(MatchField.REG4.slice(12, 1), "The packet came in fragments"),
  ARRIVING(MatchField.REG4.slice(13, 1), "The port is migrating to this switch"),
  TRANSLATING(MatchField.REG4.slice(14, 1), "The packet is crossing a gateway"),
  LEAVING(Question.LEAVING, "It is on its way out"),
  LOOKING(
      MatchField.REG4.slice(16, 1), "The rules ask who has an address or a pin, and send nothing"),
  FORWARDED(
      MatchField.REG4.slice(17, 1),
      "The port sends it from a range among its pairs. At a gateway, no port has its inside address"),
  OPENING(MatchField.REG4.slice(18, 1), "It is a SYN on its way out"),
  RENUMBERED(MatchField.REG4.slice(19, 1), "It is a ping to which the agent has given another id"),
  NARROWING(MatchField.REG4.slice(20, 1), "It is routed to a network with a smaller MTU"),
  NOTED(
      MatchField.REG4.slice(21, 1),
      "The label has the port number that is being judged, or a gateway's mark the opener"),
  PAIRED(MatchField.REG4.slice(22, 1), "The port that sends it has address pairs"),
  UNREAD(Association.UNREAD, "The tracker does not read its ports, so the agent must"),
  PORTS_SEEN(Association.PORTS_SEEN, "The tracker has read them after all"),
  STRANGER(Association.STRANGER, "Such a packet may be refused, and its sender has had no answer"),
  QUOTE_READ(
      MatchField.REG4.slice(26, 1),
      "It is an error, and the stack holds what the agent has read in its quote"),
  BALANCED(Balanced.ANSWER, "A member gets it from a load balancer, or answers through one"),
  MAYBE_BALANCED(
      MatchField.REG4.slice(28, 1),
      "It is from a member's target port, and its connection is not known"),
  HAIRPIN(Balanced.HAIRPIN, "The member is its own client"),
  BY_AGENT(Balanced.BY_AGENT, "The agent reads its flow and rewrites it"),
  DECIDED(Balanced.DECIDED, "The registers say how to rewrite it"),
  GROUP(
      MatchField.REG5.all(),
      "The key of the port's group being tried, for IPv6 with the top bit set. After the filter, a load balancer's, or the tenant's for `AGENTS`"),
  REMOTE_GROUP(MatchField.REG6.all(), "The key of the remote port's group being tried"),
  MEASURED_IN(
      MatchField.REG6.slice(0, 16),
      "The zone of the outside address or port whose packet was measured"),
  SERVICE_PORT(
      MatchField.REG7.slice(0, 16),
      "The port number that the opener called, or its ICMP type and code"),
  MTU(Question.MTU, "An MTU, for the agent"),
  PROTOCOL(Quote.PROTOCOL, "The connection's IP protocol"),
  INGRESS(Association.SERVING, "The remote end opened the connection"),
  PIN(MatchField.REG7.slice(25, 7), "A member's slot, and a bit that makes it a pin"),
  OWNER(
      Question.OWNER,
      "What the connection is marked with: the port's key, or a hash of that and a balancer's listener"),
  REVERSED(MatchField.REG2.slice(31, 1), "The first packet that the tracker saw was a reply"),
  CLAIM(Association.CLAIM, "What the sender's switch says of the packet"),
  TURNED(
      MatchField.REG9.slice(2, 1),
      "The packet is one of several copies, and may go back into the tunnel"),
  HUSHED(Question.HUSHED, "One of the agent's tables has flagged it"),
  QUESTION(Question.CODE, "Why it goes to the agent"),
  TOO_LARGE(MatchField.REG9.slice(12, 1), "It exceeds the MTU"),
  MEASURED(MatchField.REG9.slice(13, 1), "This switch has measured it against its network's MTU"),
  ONLY_REPLY(
      MatchField.REG9.slice(14, 1), "It may be only a reply, which the gateway cannot vouch for"),
  COUNTED(
      MatchField.REG9.slice(15, 1),
      "It was cut from a fragment, which an unfiltered port has counted"),
  DIGIT(
      MatchField.REG9.slice(4, 4),
      "One hexadecimal digit of the port number. While groups are tried, how many eighths of the remote address are loaded"),
  TALLY(MatchField.REG9.slice(16, 16), "That digit in unary"),
  WANTED(MatchField.REG9.slice(16, 8), "The lengths of the prefixes that are yet to be tried"),
  ERROR_FOR(MatchField.REG9.slice(16, 16), "The zone of the port whose packet an error quotes"),
  TALLIES(
      MatchField.XREG5.all(),
      "All four digits in unary; the high half of an IPv6 next hop or server; or what a gateway translates to"),
  LABEL_MARK(
      InterfaceMap.MARK.all(), "The hash of an interface's label, as a packet enters or leaves"),
  LEFT(Quote.REMOTE_HIGH, "One side of a comparison, or the high half of an IPv6 address"),
  RIGHT(Quote.REMOTE_LOW, "The other side, or the low half");

  @SuppressWarnings("ImmutableEnumChecker") // A slice is a record of an enum and two numbers.
  private final Slice slice;

  private final String meaning;

  Register(Slice slice, String meaning) {
    this.slice = slice;
    this.meaning = meaning;
  }

  public Slice slice() {
    return slice;
  }

  public String meaning() {
    return meaning;
  }

  public Slice bits(int offset, int bits) {
    return slice.field().slice(slice.offset() + offset, bits);
  }

  public Slice lowBits(int bits) {
    return bits(0, bits);
  }

  public Match is(long value) {
    return Match.ANY.with(slice, value);
  }

  public Action set(long value) {
    return Action.set(slice, value);
  }

  public Action copyFrom(MatchField field) {
    return copyFrom(field.all());
  }

  public Action copyFrom(Register other) {
    return copyFrom(other.slice);
  }

  public Action copyFrom(Slice bits) {
    return Action.move(bits, lowBits(bits.bits()));
  }

  public Action copyTo(MatchField field) {
    return Action.move(lowBits(field.bits()), field.all());
  }

  /** Sets the owner, the seat and the zone at once. */
  public static Action choose(Resource owner, Port.Binding binding) {
    return choose(owner.key(), binding);
  }

  public static Action choose(int owner, Port.Binding binding) {
    long place = SEAT.slice.place(binding.seat()) | ZONE.slice.place(binding.zone());
    return Action.set(MatchField.XREG1, OWNER.slice.place(owner) << Integer.SIZE | place);
  }

  /**
   * Begins one port's turn at the filter: sets its first flags and clears the others. An unfiltered
   * port is tracked for the sake of the other end, but not while it receives no claims: it would
   * learn its open connections backwards.
   */
  public static Action beginFiltering(boolean inbound, Port port, Port.Binding binding) {
    long flags =
        INBOUND.flag(inbound)
            | FILTERED.flag(port.filtered())
            | ALLOWED.flag(!port.filtered())
            | PAIRED.flag(!inbound && !port.pairs().isEmpty())
            | ARRIVING.flag(binding.equals(port.migratingTo()))
            | UNTRACKED.flag(!port.filtered() && binding.byNumber());
    return Action.set(FILTERED.slice.field(), flags);
  }

  /** Begins a packet's turn at a gateway, and clears the filter's flags and its group. */
  public static Action beginTranslating(boolean leaving) {
    long flags = TRANSLATING.flag(true) | LEAVING.flag(leaving);
    return Action.set(MatchField.XREG2, flags << Integer.SIZE);
  }

  /** Loads the network that a routed or balanced frame came from, and keeps the port's own. */
  public static List<Action> toSourceNetwork() {
    return List.of(ROUTER.copyFrom(NETWORK), NETWORK.copyFrom(Packets.SOURCE_NETWORK));
  }

  /** Clears the filter's flags, so that the agent's own packet passes no sender's groups. */
  public static Action skipFiltering() {
    return Action.set(FILTERED.slice.field(), UNTRACKED.flag(true));
  }

  private long flag(boolean on) {
    return on ? slice.mask() : 0;
  }
}
