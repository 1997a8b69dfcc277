package dev.tern.system.model;

import dev.tern.system.model.Feature.Dialogue;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Station.Kind;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * What the manual promises for the next packet of one connection, and what it rules out.
 *
 * <p>Packets pass both ways just if today's rules allow the first, as long as one station of each
 * pair knows who opened it. Where none may, a packet is not promised. It may then also pass as part
 * of a connection that the server could open, but never by one end's rule for each reading.
 */
final class Verdicts {
  enum Verdict {
    FORBIDDEN,
    PERMITTED,
    REQUIRED;

    static Verdict of(boolean permitted, boolean required) {
      return !permitted ? FORBIDDEN : required ? REQUIRED : PERMITTED;
    }
  }

  private final Dialogue dialogue;
  private final Memory memory;
  private final Predicate<Machine> isClient;

  /** The server has spoken where its switch may have taken it for the opener, unchallenged. */
  private boolean guessed;

  /** The switches may hold the server for the opener. */
  private boolean turned;

  /** The client's switch has learnt of it from a packet that could have been a reply too. */
  private boolean twoWay;

  /** Some packet of the client's could have been. */
  private boolean mayBeTwoWay;

  /**
   * Both ends have sent before they heard, as of this count of upsets. It then needs the rules for
   * both directions, so it still ends with its own.
   */
  private OptionalInt contested = OptionalInt.empty();

  /**
   * A sequence has gone on where nobody knew its opener, and the rules allowed either. It may need
   * the rules for both directions from then on.
   */
  private boolean pickedUp;

  /** An appliance has met a sequence in its middle, and the rules allowed either part. */
  private boolean pickedUpByAnAppliance;

  /** An end, an address or a translation has changed, so the two ends may know different flows. */
  private boolean inherited;

  /**
   * It has crossed switches that disagree on who has its addresses, and so on who its client is.
   */
  private boolean muddled;

  /**
   * @param isClient says whether replies are meant for a port
   */
  Verdicts(Dialogue dialogue, Memory memory, Predicate<Machine> isClient) {
    this.dialogue = dialogue;
    this.memory = memory;
    this.isClient = isClient;
  }

  void inherit() {
    inherited = true;
  }

  boolean pickedUp() {
    return pickedUp;
  }

  boolean pickedUpByAnAppliance() {
    return pickedUpByAnAppliance;
  }

  boolean inDoubt() {
    return turned || muddled;
  }

  /** Takes in what a packet that is about to be judged may do to the switches. */
  void before(List<Way> ways, boolean reply) {
    muddled |= !ways.stream().allMatch(Way::agreed);
    mayBeTwoWay |= !reply && ways.stream().allMatch(way -> leaves(way, false, true));
    if (contested.isPresent()) {
      turned |= contested.getAsInt() != memory.upsets() || ways.stream().anyMatch(Way::inPieces);
    } else if (!reply && !memory.rolesKnown()) {
      turned |= guessed;
    }
    pickedUp |=
        !memory.rolesKnown()
            && ways.stream().anyMatch(way -> inTheMiddle(way) && fitsBothParts(way, reply));
    // An unfiltered port's fragments say nothing of their part.
    turned |=
        !reply
            && guessed
            && ways.stream()
                .anyMatch(
                    way -> way.inPieces() && way.stations.getFirst().kind() == Kind.UNFILTERED);
  }

  Verdict on(Way way, boolean reply) {
    Body body = way.sent.body();
    if (way.bare) {
      // Only a switch that has forgotten the connection may let its member open one instead.
      boolean opens = leaves(way, true, true) && (way.bounces() || enters(way, true, true));
      return Verdict.of(opens && !memory.serverHolds(), false);
    }
    if (way.bounces()) {
      // It is measured before it meets its receiver's groups.
      boolean leaves =
          leaves(way, reply, false) || Groups.letOut(way, !reply, dialogue.service(true));
      boolean known =
          (!reply || memory.heldByAll(false))
              && !missesErrors(way, way.stations.getFirst(), !reply);
      return Verdict.of(leaves, known && due(way) && judge(way, reply) == Verdict.REQUIRED);
    }
    if (reply
        && dialogue.sequenced()
        && !body.opens()
        && !body.isError()
        && way.neighbour.isPresent()
        && way.stations.getFirst().arriving()
        && judge(way, true) != Verdict.REQUIRED) {
      // No machine can vouch for the SYN-ACK of a guest that has just moved.
      return Verdict.of(leaves(way, true, false), false);
    }
    if (!body.opens()
        && way.stations.stream()
            .skip(answersAfterMoving(way) ? 1 : 0)
            .anyMatch(this::refusesStray)) {
      return Verdict.FORBIDDEN;
    }
    Verdict verdict = judge(way, reply);
    if (verdict == Verdict.FORBIDDEN
        && !body.peer(way.packet).equals(way.packet.from().address())) {
      // An error from a router on the way may also pass as that router's own packet.
      return Verdict.of(Groups.letInAnything(way), false);
    }
    boolean unread = body.isError() && missesErrors(way, way.stations.getLast(), reply);
    boolean needsMore =
        pickedUp && !way.balanced() && (!leaves(way, reply, true) || !enters(way, reply, true));
    return verdict == Verdict.REQUIRED
            && (unread || needsMore || !due(way) || (reply && mayBeBalanced(way)))
        ? Verdict.PERMITTED
        : verdict;
  }

  /** Only a client whose switch has known the connection from its start needs no agent. */
  private boolean missesErrors(Way way, Station end, boolean client) {
    return way.family().errorsNeedAnAgent()
        && end.kind() == Kind.FILTERED
        && !way.world.hasAgent(end.switchName())
        && (!client || memory.upsets() > 1 || end.arriving() || guessed || inherited || inDoubt());
  }

  /** A segment that nobody remembers could belong to a balancer, and its client would reset it. */
  private boolean mayBeBalanced(Way back) {
    return back.fromATarget
        && dialogue.sequenced()
        && back.sent.cutting().at() == 0
        && !memory.serverIsSure()
        && !memory.callerHolds();
  }

  private boolean due(Way way) {
    return way.promised
        && (!way.sent.body().fragile() || memory.sawAll())
        && !muddled
        && !way.stranded();
  }

  /** A migrating guest may hear a SYN on one switch, and answer it on the other. */
  private boolean answersAfterMoving(Way way) {
    return dialogue.owed().isPresent()
        && way.stations.getFirst().arriving()
        && way.stations.stream().skip(1).anyMatch(memory::mayKnow);
  }

  /** An answer or an error needs a connection. */
  private boolean refusesStray(Station station) {
    return station.kind() == Kind.FILTERED && !memory.mayKnow(station);
  }

  private Verdict judge(Way way, boolean reply) {
    if (!way.translated()
        && !way.balanced()
        && way.stations.stream().allMatch(each -> each.kind() == Kind.UNFILTERED)) {
      return Verdict.of(true, !inDoubt() && (!reply || hasOrListsItsDestination(way)));
    }
    if (!reply
        && way.receiver.isPresent()
        && way.stations.get(way.stations.size() - 2).kind() == Kind.MASQUERADE) {
      // The address that it calls has passed to a router, through which the server may have called.
      return Verdict.of(guessed && enters(way, false, true), false);
    }
    if (reply && (!passesRouters(way) || byAnotherListener(way) || unaskedAtAGateway(way))) {
      return Verdict.FORBIDDEN;
    }
    boolean straight = leaves(way, reply, false) && enters(way, reply, false);
    if (contested.isPresent() && !inDoubt() && way.promised) {
      way.world.note(straight ? "contested" : "contested and revoked");
      return Verdict.of(straight, reversed(way, reply) && !way.sent.body().isError());
    }
    if (!reply && !turned) {
      return Verdict.of(straight, carried(way, false));
    }
    if (reply && memory.mirrors(way) && !inDoubt() && rolesHold(way)) {
      boolean swaps = dialogue.symmetric() && !way.translated() && reversed(way, true);
      return Verdict.of(straight || swaps, straight && carried(way, true));
    }
    boolean reversed = reversed(way, reply);
    if (way.stations.stream().noneMatch(memory::mayKnow)) {
      // To all switches it is a first packet.
      return Verdict.of(reply ? reversed : straight, way.sent.body().opens());
    }
    boolean toClient = !reply || muddled || way.receiver.stream().allMatch(isClient);
    boolean mixed =
        (muddled || (toClient ? inherited : !reachesAnHeir(way) || leaves(way, reply, true)))
            && (leaves(way, reply, false) || leaves(way, reply, true))
            && (enters(way, reply, true) || (toClient && enters(way, reply, false)));
    // Between two outside addresses each tenant sees only the outside, and may have called it.
    boolean crossed =
        way.stations.size() > 2
            && toClient
            && leaves(way, reply, reply)
            && enters(way, reply, !reply);
    // It may contest the connection, which then needs the rules for both directions.
    boolean contests =
        (mayBeTwoWay || way.stations.size() > 2)
            && !memory.rolesKnown()
            && !reversed
            && (guessed || leaves(way, reply, true));
    return Verdict.of(
        (straight && toClient) || reversed || mixed || crossed,
        !contests
            && straight
            && reply
            && !turned
            && memory.mirrors(way)
            && carried(way, true)
            && !misleads(way));
  }

  /** A route's next hop takes a flow's replies only then. */
  private static boolean hasOrListsItsDestination(Way back) {
    String address = back.packet.to().address();
    return back.receiver.stream()
        .allMatch(
            port ->
                port.address(back.family()).equals(address) || port.lists(back.family(), address));
  }

  /** A member's answer leaves by today's listener, which its client may never have called. */
  private boolean byAnotherListener(Way back) {
    return !muddled
        && back.draw.isEmpty()
        && !back.sent.body().isError()
        && back.receivedAs
            .filter(listener -> !listener.equals(dialogue.service(false)))
            .isPresent();
  }

  /**
   * A guest that has come to a server's own address needs its egress rules to reach the outside.
   */
  private boolean unaskedAtAGateway(Way back) {
    return !muddled
        && !back.balanced()
        && back.stations.size() > 1
        && back.stations.get(1).kind() == Kind.ENTRANCE
        && back.sender
            .filter(port -> port.address(back.family()).equals(back.sent.from().address()))
            .filter(port -> !memory.mayHaveBeenAsked(port))
            .isPresent()
        && !leaves(back, true, true);
  }

  /** For a reply that is not for the client. An appliance may be on its way back instead. */
  private static boolean reachesAnHeir(Way back) {
    return back.stations.size() <= 2
        && back.receiver.stream()
            .allMatch(port -> port.address(back.family()).equals(back.packet.to().address()));
  }

  /** Whether the stations know enough to pass a packet that the rules allow. */
  private boolean carried(Way way, boolean reply) {
    Body body = way.sent.body();
    if (reply
        && way.balanced()
        && !memory.serverHolds()
        && (way.inPieces() || !memory.callerHolds())) {
      return false;
    }
    if (body.isError()) {
      return memory.passedAll(!reply) && !guessed;
    }
    if (!body.opens()) {
      return memory.heldByAll(dialogue.owed().isPresent());
    }
    return !reply || (way.inPieces() ? memory.heldByAll(false) : memory.vouchedFor());
  }

  private boolean rolesHold(Way back) {
    return memory.rolesKnown() && (!back.inPieces() || memory.heldByAll(false)) && !misleads(back);
  }

  /**
   * A migrating client's other switch may not know, and so believe a partner that has forgotten.
   */
  private boolean misleads(Way back) {
    return back.receiver.filter(Machine::migrating).isPresent()
        && (!memory.sure(1) || back.inPieces())
        && enters(back, true, true);
  }

  /** A router's address lets in only what it was asked for, and lets out only what could open. */
  private boolean passesRouters(Way back) {
    for (int i = 0; i < back.stations.size(); i++) {
      Station station = back.stations.get(i);
      if (station.kind() == Kind.MASQUERADE
          && !(i % 2 == 0
              ? memory.mayKnow(station) && (muddled || back.receiver.stream().allMatch(isClient))
              : leaves(back, true, true))) {
        return false;
      }
    }
    return true;
  }

  /** Whether it could belong to a connection that the server has opened. */
  private boolean reversed(Way way, boolean reply) {
    return (way.sent.body().opens() || turned || guessed)
        && leaves(way, reply, true)
        && enters(way, reply, true);
  }

  /** A balancer opens no connection. */
  private boolean leaves(Way way, boolean reply, boolean reversed) {
    return !(reversed && way.balanced())
        && Groups.letOut(way, reply != reversed, dialogue.service(reversed));
  }

  private boolean enters(Way way, boolean reply, boolean reversed) {
    return !(reversed && way.draw.isPresent())
        && Groups.letIn(way, reply != reversed, dialogue.service(reversed));
  }

  /**
   * @param due the way on which it had to arrive, if any
   * @param mayHaveArrived whether it came out anywhere, or could have unseen
   */
  void after(List<Way> ways, boolean reply, Body body, List<Way> due, boolean mayHaveArrived) {
    boolean unknown =
        ways.stream().flatMap(way -> way.stations.stream()).noneMatch(memory::mayKnow);
    memory.touch(ways, reply);
    if (body.isError()) {
      return;
    }
    if (dialogue.owed().isPresent() && ways.stream().anyMatch(Way::inPieces)) {
      memory.greetInPieces();
    }
    if (due.isEmpty() && mayHaveArrived) {
      memory.mayHaveMissed();
    }
    // An heir that has tracked nothing vouches for nothing, so even its answer may open a flow.
    turned |=
        reply
            && inherited
            && mayHaveArrived
            && !memory.serverIsSure()
            && !memory.sure(0)
            && ways.stream().anyMatch(way -> enters(way, true, true));
    if (reply && body.opens()) {
      boolean trusted =
          !ways.isEmpty() && memory.rolesKnown() && ways.stream().anyMatch(memory::mirrors);
      guessed |=
          ways.stream().allMatch(way -> leaves(way, true, true))
              && !(trusted && memory.serverIsSure());
      if (unknown && ways.size() == 1 && !due.isEmpty() && picksUp(due.getFirst())) {
        contested = OptionalInt.of(memory.upsets());
        return;
      }
      if (contested.isEmpty() && due.size() == 1 && contests(due.getFirst())) {
        contested = OptionalInt.of(memory.upsets());
      }
      turned |= mayHaveArrived && (due.isEmpty() || unknown);
      // An end that may no longer reply may open such a flow itself.
      turned |=
          dialogue.symmetric()
              && due.isEmpty()
              && ways.stream().anyMatch(way -> leaves(way, true, true));
    }
    if (!due.isEmpty() && !due.getFirst().bounces() && !inDoubt() && contested.isEmpty()) {
      boolean inPieces = due.getFirst().inPieces();
      if (!reply && !memory.holds(0)) {
        twoWay = !inPieces && leaves(due.getFirst(), false, true);
      }
      boolean afresh = body.starts() && dialogue.owed().isPresent();
      pickedUp &= !afresh;
      pickedUpByAnAppliance =
          !afresh && (pickedUpByAnAppliance || (!reply && teachesAnAppliance(due.getFirst())));
      memory.learn(reply, body, inPieces, dialogue.sequenced());
      guessed &= reply || inPieces || !memory.serverIsSure();
    }
  }

  private boolean contests(Way back) {
    return twoWay
        && back.stations.size() == 2
        && memory.holds(0)
        && !memory.rolesKnown()
        && !back.inPieces()
        && !dialogue.symmetric()
        && reversed(back, true);
  }

  private boolean teachesAnAppliance(Way forth) {
    return inTheMiddle(forth)
        && memory.restsOnASyn()
        && forth
            .receiver
            .filter(port -> port.forwardsTo(forth.family(), forth.packet.to().address()))
            .isPresent()
        && fitsBothParts(forth, false);
  }

  private boolean inTheMiddle(Way way) {
    Body body = way.sent.body();
    return dialogue.sequenced() && body.opens() && !body.starts();
  }

  /** Between two outside addresses, each guest's rules count by themselves. */
  private boolean fitsBothParts(Way way, boolean reply) {
    boolean leaves = leaves(way, reply, false) && leaves(way, reply, true);
    boolean enters = enters(way, reply, false) && enters(way, reply, true);
    return way.stations.size() > 2 ? leaves || enters : leaves && enters;
  }

  /** Whether a segment of the server's, which nobody knows, must leave the connection contested. */
  private boolean picksUp(Way back) {
    return inTheMiddle(back)
        && !back.translated()
        && memory.mirrors(back)
        && !back.stations.getLast().arriving()
        && fitsBothParts(back, true);
  }

  @Override
  public String toString() {
    return memory
        + (guessed ? ", guessed" : "")
        + (contested.isPresent() ? ", contested" : "")
        + (turned ? ", turned" : "")
        + (inherited ? ", inherited" : "")
        + (muddled ? ", muddled" : "");
  }
}
