package dev.tern.consensus.net;

import com.google.protobuf.Message;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.MemberLives;
import dev.tern.consensus.gate.Voters;
import dev.tern.node.ClusterFile;
import dev.tern.node.Identity;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This member's links to the other input controllers, owned by the loop. It dials those in its
 * cluster file and accepts any other, if its certificate is an input controller's. A link serves
 * both directions, whoever dialed it, so running members reach a new machine without being told its
 * address. Until it is {@link #vouchedFor}, such a peer can only be caught up. Requests to one peer
 * keep to one link for as long as it lives, and so stay in order.
 */
public final class Peers {
  /** What arrives, on the loop. */
  public interface Listener {
    /** The reply may be given from any thread. */
    void called(PeerLink from, Message request, Consumer<Message> reply);

    void frame(PeerLink from, FrameType type, ByteBuf body);

    /** A long frame is on its way in, and holds up the peer's others. At most once in a tick. */
    void receiving(PeerLink from);

    /** Each peer pings at each of its ticks. */
    void pinged(String peer);

    Pong pong(String peer);

    /** A peer has answered a ping. */
    void answered(PeerLink from, long roundTripNanos, Pong pong);

    /** {@link #link} now gives another answer for this peer. */
    void relinked(String peer);

    /** The same for {@link #sideLink} alone. */
    default void sideRelinked(String peer) {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  private static final int TIMEOUTS_BEFORE_STRANGERS = 10;

  /** A member that is being removed may have to finish that. */
  private static final int TIMEOUTS_OF_A_LAST_SAY = 20;

  private static final int TIMEOUTS_BEFORE_A_TAKEOVER = 10;
  private static final int TIMEOUTS_OF_A_CLAIM = 1000;

  public final VoterCertificates certificates = new VoterCertificates();
  final Loop loop;
  final Member self;
  final long process;
  final LongSupplier clusterId;
  final Listener listener;
  long ticks;
  final VoterRollCall rollCall = new VoterRollCall();
  public final PeerNotes notes = new PeerNotes();
  LogEnd logAsVoter = LogEnd.EMPTY;
  LongUnaryOperator marks = _ -> 0;
  boolean awaitsWitness;
  boolean hearsWitness;
  private long silentTicks;
  private long ticksWithoutMajority;
  private long waitingProcess;

  private final List<PeerLink> open = new ArrayList<>();
  private final Map<String, PeerLink> chosen = new ConcurrentHashMap<>();
  private final Map<String, PeerLink> chosenSides = new HashMap<>();
  private final List<Loop.Handle> handles = new ArrayList<>();
  private final Set<String> strangers = new TreeSet<>();

  /** Those that this process has seen leave the voters. */
  private final Set<String> departed = new TreeSet<>();

  private final Set<String> everVoters = new TreeSet<>();
  private final Set<String> turnedAway = new TreeSet<>();

  /** By process: the tick from which it has asked for a name that no other was heard to use. */
  private final Map<Long, Long> claims = new HashMap<>();

  /** The names that have lately said hello here, each with the tick. */
  private final Map<String, Long> greetings = new HashMap<>();

  private final Set<Member> sought = new HashSet<>();
  private @Nullable ClusterFile file;
  private List<Member> listed = List.of();
  private List<Member> heard = List.of();
  private String lack = "";
  private Map<String, Long> removed = Map.of();
  private Roster own;
  private @Nullable MemberLives lives;
  private volatile LogDoubt doubt = LogDoubt.NONE;
  private PendingVoters growth = PendingVoters.NONE;
  private volatile List<Member> voters = List.of();

  /**
   * Creates it with no links.
   *
   * @param process a number that no other process has had
   * @param clusterId gives 0 while the id is unknown
   */
  public Peers(Loop loop, Member self, long process, LongSupplier clusterId, Listener listener) {
    this.loop = loop;
    this.self = self;
    this.own =
        new Roster(
            self,
            List.of(),
            List.of(),
            Map.of(),
            LogDoubt.NONE,
            growth,
            false,
            List.of(),
            "",
            Map.of());
    this.process = process;
    this.clusterId = clusterId;
    this.listener = listener;
  }

  public void start(ClusterFile cluster, MemberLives lives) {
    this.lives = lives;
    file = cluster;
    listed = cluster.inputs();
    handles.add(
        Links.serve(
            loop, cluster.endpoint(self, Service.RAFT), _ -> true, () -> new PeerLink(this, null)));
    for (Member peer : cluster.inputs()) {
      if (!peer.equals(self)) {
        var endpoint = cluster.endpoint(peer, Service.RAFT);
        handles.add(Links.dial(loop, endpoint, () -> new PeerLink(this, peer.name())));
        handles.add(Links.dial(loop, endpoint, () -> PeerLink.dialedAsSide(this, peer.name())));
      }
    }
  }

  public void stop() {
    handles.forEach(Loop.Handle::cancel);
    open.forEach(link -> link.close("shutting down"));
  }

  /** From now on, a peer that has sent nothing for this many ticks counts as away. */
  public void tick(long silentTicks) {
    this.silentTicks = silentTicks;
    ticks++;
    claims.values().removeIf(since -> ticks - since > TIMEOUTS_OF_A_CLAIM * silentTicks);
    greetings.values().removeIf(then -> ticks - then > TIMEOUTS_BEFORE_A_TAKEOVER * silentTicks);
    for (PeerLink link : List.copyOf(open)) {
      link.expireCalls(loop.nanoTime());
    }
    for (PeerLink link : links()) {
      if (link.hasRoom()) {
        link.ping(clusterId.getAsLong(), own);
      }
    }
  }

  /**
   * Takes the voters as this member's log has them, once in each tick.
   *
   * @param whole false while the log may be passing through lists of long ago
   */
  public void noteVoters(List<String> names, boolean whole) {
    everVoters.addAll(names);
    if (whole) {
      departed.addAll(everVoters);
    }
    departed.removeAll(names);
    if (whole) {
      names.stream().flatMap(this::linksOf).forEach(link -> certificates.add(link.certificate));
      rosters()
          .filter(it -> names.contains(it.speaker().name()))
          .map(Roster::removed)
          .forEach(certificates::recall);
      removed = certificates.ofOthersThan(names);
    }
    heard =
        rosters()
            .map(Roster::speaker)
            .distinct()
            .sorted(Comparator.comparing(Member::name))
            .toList();
    own = roster(names);
    if (own.lacksProof() || names.contains(self.name())) {
      seekUnlisted();
    }
    ticksWithoutMajority = names.isEmpty() || hearsMajority(names) ? 0 : ticksWithoutMajority + 1;
    List<Member> inTouch =
        Stream.concat(Stream.of(own), rosters())
            .map(Roster::speaker)
            .filter(member -> names.contains(member.name()))
            .distinct()
            .toList();
    voters = names.size() > 1 && 2 * inTouch.size() > names.size() ? inTouch : List.of();
  }

  /**
   * A proof may need everyone whom any disk names, and an election any voter. In a replacement, the
   * newcomer and the member that leaves are missing from each other's cluster files, so the others
   * tell where they are.
   */
  private void seekUnlisted() {
    for (Member peer : rosters().flatMap(roster -> roster.heard().stream()).toList()) {
      String name = peer.name();
      if (namedWithThis(name) && !lists(name) && link(name) == null && sought.add(peer)) {
        var endpoint = Objects.requireNonNull(file).endpoint(peer, Service.RAFT);
        handles.add(Links.dial(loop, endpoint, () -> new PeerLink(this, null)));
      }
    }
  }

  /** A newcomer that no member has accepted yet keeps to its cluster file. */
  private boolean namedWithThis(String name) {
    return own.names(name)
        || rosters().anyMatch(roster -> roster.names(name) && roster.names(self.name()));
  }

  /** Takes the log's end, after {@link #noteVoters}. */
  public void noteLog(LogEnd end) {
    logAsVoter = own.voters().contains(self.name()) ? end : LogEnd.EMPTY;
  }

  /** Takes the way from an entry's index to its mark, which hellos give of the log's end. */
  public void markBy(LongUnaryOperator markAt) {
    marks = markAt;
  }

  /** Members that hear no witness wait for one whom a reboot keeps from leading until it has. */
  public void noteWitnesses(boolean awaits, boolean hears) {
    awaitsWitness = awaits;
    hearsWitness = hears;
  }

  /** All but this member and that peer. */
  List<String> votersBeside(String peer) {
    return own.voters().stream()
        .filter(name -> !name.equals(peer) && !name.equals(self.name()))
        .toList();
  }

  /** The best log that a voter which is heard, and may stand, has shown on a new link. */
  public LogEnd bestLogInReach() {
    return open.stream()
        .filter(link -> isVoter(link.name()) && hears(link.name()) && mayStand(link.name()))
        .map(PeerLink::recentLog)
        .reduce(LogEnd.EMPTY, LogEnd::max);
  }

  /** Without a leader, a shut gate opens only once it has heard everyone. */
  private boolean mayStand(String voter) {
    Roster said = claimedBy(voter);
    return said == null
        || (said.voters().contains(voter)
            && said.lack().isEmpty()
            && (!said.lacksProof() || own.voters().stream().allMatch(this::hears)));
  }

  /** Takes this member's {@link Roster#lack}, to tell the others. */
  public void noteLack(String evidence) {
    lack = evidence;
  }

  /**
   * The evidence, if most of these members lack a committed entry. In a sound cluster they cannot.
   */
  public @Nullable String lackOfMost(List<String> members) {
    List<String> lacks =
        members.stream().map(this::lackOf).filter(said -> !said.isEmpty()).toList();
    return 2 * lacks.size() > members.size() ? lacks.getFirst() : null;
  }

  /** Empty if it is not heard. */
  public String lackOf(String member) {
    return hears(member) ? saidBy(member).findFirst().map(Roster::lack).orElse("") : "";
  }

  private Roster roster(List<String> voterNames) {
    List<String> onFile = listed.stream().map(Member::name).toList();
    return new Roster(
        self,
        voterNames,
        onFile,
        lives().known(),
        doubt,
        growth,
        lives().lacksProof(),
        heard,
        lack,
        removed);
  }

  MemberLives lives() {
    return Objects.requireNonNull(lives);
  }

  /** Takes the roster of a peer that has a say. */
  void learn(Roster theirs) {
    // Without an id, the peer may be of another cluster. One that leads alone has its own log.
    boolean alone = theirs.voters().equals(List.of(theirs.speaker().name()));
    if (clusterId.getAsLong() != 0 && !alone) {
      doubt = doubt.orLater(theirs.doubt());
    }
    lives().learn(theirs.lives());
    reviewLinks();
  }

  /** A new life or doubt is passed on at once, ahead of whatever else this member sends. */
  void reviewLinks() {
    own = roster(own.voters());
    for (PeerLink link : List.copyOf(open)) {
      link.review(clusterId.getAsLong(), own);
    }
  }

  public void raise(LogDoubt raised) {
    doubt = doubt.orLater(raised);
    reviewLinks();
  }

  /** The latest that any member has raised. For any thread. */
  public LogDoubt doubt() {
    return doubt;
  }

  /** Whether this member has said that its log has all these voters. */
  public boolean knows(String member, Collection<String> names) {
    return saidBy(member).anyMatch(roster -> roster.voters().containsAll(names));
  }

  /** Whether it has said that its cluster file lists them all. */
  public boolean hasOnFile(String member, Collection<String> names) {
    return saidBy(member).anyMatch(roster -> roster.listed().containsAll(names));
  }

  /**
   * Whether its gate is shut, and too few of these members run and are listed with it to end that.
   */
  public boolean cannotGetProof(String newcomer, Collection<String> members) {
    Roster said = claimedBy(newcomer);
    return said != null
        && said.lacksProof()
        && !Voters.majority(
            members,
            member ->
                hears(member)
                    && (said.listed().contains(member) || hasOnFile(member, List.of(newcomer))));
  }

  /** Its latest word on itself, whether or not it has a say. */
  private @Nullable Roster claimedBy(String peer) {
    return linksOf(peer)
        .max(Comparator.comparingLong(link -> link.pingedAtTick))
        .map(PeerLink::claimed)
        .orElse(null);
  }

  /** Whether the name is a voter's in a log that this member has. */
  boolean isVoter(String name) {
    return clusterId.getAsLong() != 0 && own.voters().contains(name);
  }

  /** Takes the growth that this member's disk has, to tell the others. */
  public void expect(PendingVoters saved) {
    growth = saved;
  }

  public PendingVoters growthAt(String member) {
    return saidBy(member)
        .map(Roster::growth)
        .filter(Objects::nonNull)
        .reduce(PendingVoters.NONE, PendingVoters::and);
  }

  /** Whether it has said that its disk has this growth, or is of a release that cannot save one. */
  public boolean hasSaved(String member, PendingVoters wanted) {
    return saidBy(member)
        .map(Roster::growth)
        .anyMatch(saved -> saved == null || saved.and(wanted).equals(saved));
  }

  private Stream<Roster> saidBy(String member) {
    return Stream.concat(Stream.of(own), rosters())
        .filter(roster -> roster.speaker().name().equals(member));
  }

  /**
   * The voters that are in touch, with the addresses that they gave, or none if they are no
   * majority. So whoever keeps the last list knows a member of every later majority. A sole voter
   * gives none either, since it may be an old image. For any thread.
   */
  public List<Member> voters() {
    return voters;
  }

  /**
   * Whether a peer of this name has a say in the log. A voter has, and for the sake of a member
   * whose log is behind, so has a voter at another peer with a say, and one that the cluster file
   * lists, unless this process has seen it removed. Only a member that has long heard no majority
   * takes any input controller's word: the voters may have changed without it. Even then it takes
   * none from a certificate that it knows as a former voter's.
   */
  public boolean vouchedFor(String name) {
    boolean lost = ticksWithoutMajority > TIMEOUTS_BEFORE_STRANGERS * silentTicks;
    return own.names(name)
        || (lists(name) && !departed.contains(name))
        || (lost && linksOf(name).noneMatch(link -> certificates.contains(link.certificate)))
        || rosters()
            .filter(roster -> !roster.speaker().name().equals(name))
            .filter(roster -> !departed.contains(roster.speaker().name()))
            .anyMatch(roster -> roster.names(name));
  }

  /** Whether a say that last had its ground at this tick still stands. */
  boolean sayLasts(long vouchedAtTick) {
    return ticks - vouchedAtTick <= TIMEOUTS_OF_A_LAST_SAY * silentTicks;
  }

  Stream<PeerLink> linksOf(String peer) {
    return open.stream().filter(link -> link.name().equals(peer));
  }

  /** A peer's second link is mostly idle, and its roster may be old. */
  private Stream<Roster> rosters() {
    return open.stream()
        .filter(
            link ->
                open.stream()
                    .noneMatch(
                        other ->
                            other.name().equals(link.name())
                                && other.pingedAtTick > link.pingedAtTick))
        .flatMap(link -> Stream.ofNullable(link.roster()));
  }

  private boolean lists(String name) {
    return listed.stream().anyMatch(peer -> peer.name().equals(name));
  }

  /** May be called from any thread. */
  public @Nullable PeerLink link(String peer) {
    return chosen.get(peer);
  }

  /** The link for long commands, on which they hold up no ping; or else the usual one. */
  public @Nullable PeerLink sideLink(String peer) {
    PeerLink side = chosenSides.get(peer);
    return side == null ? link(peer) : side;
  }

  /** One link to each peer that has any. */
  public Collection<PeerLink> links() {
    return chosen.values();
  }

  /** Whether a majority of these members, counting this one, was heard lately. */
  public boolean hearsMajority(Collection<String> members) {
    return members.stream().filter(this::hears).count() > members.size() / 2;
  }

  public boolean hears(String member) {
    return member.equals(self.name())
        || open.stream()
            .anyMatch(link -> link.name().equals(member) && ticks - link.heardAtTick < silentTicks);
  }

  public long ticks() {
    return ticks;
  }

  /** Whether it has sent anything well after this tick. */
  public boolean heardSince(String peer, long tick) {
    return open.stream().anyMatch(link -> link.name().equals(peer) && link.heardAtTick > tick + 1);
  }

  /** The peers that were last turned away for having another cluster's id. */
  public Set<String> strangers() {
    return strangers;
  }

  /** Whether some link is carrying so much that answers over it may be late. */
  public boolean congested() {
    return links().stream().anyMatch(link -> link.congested(loop.nanoTime()));
  }

  /** Whether the holder of a certificate may take part in the log under this name. */
  boolean admits(Identity holder, String name) {
    if (holder.name().equals(name) && (holder.input() || lists(name))) {
      return true;
    }
    if (turnedAway.add(holder.name())) {
      LOG.warn(
          "ignoring a peer with the certificate of {}: 'tern certs' did not make that for an input"
              + " controller of the peer's name",
          holder.name());
    }
    return false;
  }

  /**
   * Whether another process than this link's still answers under the name. Then a later life must
   * wait, or a replaced machine that boots again would put out a voter before it could take its
   * place.
   *
   * @param otherFolder whether the process may have another folder than the name's last holder,
   *     which may then still run. It gets time to link, since this member may just have started or
   *     woken
   */
  boolean nameIsInUse(String name, PeerLink link, boolean otherFolder) {
    boolean inUse =
        open.stream()
            .filter(other -> other.name().equals(name) && other.process != link.process)
            .anyMatch(
                other ->
                    other.pingedAtTick >= 0
                        && ticks - other.heardAtTick < TIMEOUTS_BEFORE_A_TAKEOVER * silentTicks);
    if (inUse && waitingProcess != link.process) {
      waitingProcess = link.process;
      LOG.warn(
          "ignoring {}a second process as {} for as long as the first answers",
          name.equals(link.name()) ? "" : link.name() + ", whose data folder has met ",
          name);
    }
    if (inUse || !claims.containsKey(link.process)) {
      claims.put(link.process, ticks);
    }
    long waited = ticks - claims.getOrDefault(link.process, ticks);
    return inUse || (otherFolder && waited <= TIMEOUTS_BEFORE_A_TAKEOVER * silentTicks);
  }

  /**
   * Whether a peer that lacks proof, or is no voter here, knows a later life under another name,
   * which is in use. It may be a replaced machine that has met another. What is heard must be
   * believed, so its link must end.
   *
   * <p>A mere hello shows a name in use, since its holder may still be turning this member away.
   *
   * @param greeting whether the link is new, and the name's holder may have yet to link
   */
  boolean bringsRival(PeerLink link, Map<String, Long> theirs, boolean greeting) {
    return theirs.entrySet().stream()
        .filter(it -> !it.getKey().equals(link.name()) && it.getValue() > lives().of(it.getKey()))
        .anyMatch(
            it ->
                it.getKey().equals(self.name())
                    ? keepsOwnName(link, it.getValue())
                    : greetings.containsKey(it.getKey())
                        || nameIsInUse(
                            it.getKey(),
                            link,
                            greeting && (isVoter(it.getKey()) || lists(it.getKey()))));
  }

  /**
   * One that most members shun must learn why, from one of them. A sole voter may be an old image.
   */
  private boolean keepsOwnName(PeerLink link, long rival) {
    return lives().wouldYieldTo(rival)
        && own.voters().size() > 1
        && !(link.dialed
            && isVoter(link.name())
            && ticksWithoutMajority > TIMEOUTS_BEFORE_A_TAKEOVER * silentTicks);
  }

  /** Logs of two clusters can agree in term and index, and must never be mixed. */
  boolean sameCluster(PeerLink link, long theirs) {
    long ours = clusterId.getAsLong();
    if (ours == 0 || theirs == 0 || ours == theirs) {
      strangers.remove(link.name());
      return true;
    }
    if (strangers.add(link.name())) {
      LOG.warn("ignoring {}, whose data folder belongs to another cluster", link.name());
    }
    link.heardAtTick = Long.MIN_VALUE / 2;
    link.close("another cluster");
    return false;
  }

  void opened(PeerLink link) {
    open.add(link);
  }

  /** Takes a hello's word on its own name, though the link may yet be turned away. */
  void meet(String name, long life) {
    lives().learn(Map.of(name, life));
    if (lives().admits(name, life)) {
      greetings.put(name, ticks);
    }
  }

  void greeted(PeerLink link) {
    if (link.name().equals(self.name())) {
      link.close("the peer has this member's name");
      return;
    }
    for (PeerLink other : open) {
      if (other.name().equals(link.name()) && other.process != link.process) {
        other.close("the peer has restarted");
      }
    }
    PeerLink current = chosenLike(link).get(link.name());
    if (current == null || current.process != link.process) {
      chosenLike(link).put(link.name(), link);
      relinked(link);
    }
  }

  void closed(PeerLink link) {
    open.remove(link);
    if (chosenLike(link).remove(link.name(), link)) {
      open.stream()
          .filter(other -> other.name().equals(link.name()) && other.side == link.side)
          .findFirst()
          .ifPresent(other -> chosenLike(link).put(other.name(), other));
      relinked(link);
    }
  }

  private Map<String, PeerLink> chosenLike(PeerLink link) {
    return link.side ? chosenSides : chosen;
  }

  private void relinked(PeerLink link) {
    if (link.side) {
      listener.sideRelinked(link.name());
    } else {
      listener.relinked(link.name());
    }
  }
}
