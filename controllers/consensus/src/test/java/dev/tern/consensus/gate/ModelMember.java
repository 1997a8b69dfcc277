package dev.tern.consensus.gate;

import dev.tern.consensus.gate.GateReport.Standing;
import dev.tern.consensus.gate.GateWorld.Weakness;
import dev.tern.node.receipt.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One process of a textbook Raft member behind the real {@link RestartGate} and {@link
 * VoteHoldback}. Like JRaft, a leader sends entries before its own disk has them, remembers
 * acknowledgements from processes that have since died, and changes the members through a joint
 * configuration.
 */
final class ModelMember implements RestartGate.Effects, MemberLives.Effects {
  private record Reply(boolean granted, long term) {}

  final String name;
  final Disk disk;
  final RestartGate gate;

  /** Null in a world where no process outlives its successor's start. */
  final MemberLives lives;

  private final GateWorld world;
  private final List<String> listed;
  private final VoteHoldback voteHoldback = new VoteHoldback();
  private final Set<String> votes = new TreeSet<>();
  private final Map<String, Integer> acknowledged = new HashMap<>();
  private final Map<String, GateReport> reports = new TreeMap<>();
  private final int drawnAtStart;
  private final ReceiptComparison receiptComparison = new ReceiptComparison(this::has);

  /** The processes to which it had a link when its last hearing began. */
  private Set<ModelMember> cleared = Set.of();

  private List<Entry> log;

  /** Stands in for the log's voters, after this member was recalled. */
  private Voters rejoined;

  private boolean candidate;
  private int committed;
  boolean leader;

  ModelMember(GateWorld world, String name, Disk disk, List<String> listed, boolean mayFound) {
    this.world = world;
    this.name = name;
    this.disk = disk;
    this.listed = listed;
    drawnAtStart = world.drawn.size();
    log = disk.open();
    committed = disk.snapshotLength();
    BootNote note =
        world.weakness == Weakness.NO_GATE || world.resuming
            ? new BootNote(disk.promises(), true)
            : disk.noteAtStart();
    gate = new RestartGate(name, disk.promises(), voters().current(), note, mayFound, this);
    lives = world.fenced ? new MemberLives(name, disk.livesAtStart(), gate, this) : null;
    gate.start();
  }

  long term() {
    return disk.promises().term();
  }

  List<Entry> log() {
    return log;
  }

  Voters voters() {
    if (rejoined != null) {
      return rejoined;
    }
    return log.isEmpty() ? new Voters(listed, List.of()) : log.getLast().voters();
  }

  private boolean has(Receipt receipt) {
    return receipt.index() <= log.size()
        && log.get((int) receipt.index() - 1).value() == receipt.content();
  }

  /** The question and its answer may each be held up. */
  void hearWitness() {
    Set<ModelMember> linked = Set.copyOf(world.running.values());
    world.askWitness(
        this,
        receipts -> {
          receipts.forEach(receiptComparison::shown);
          cleared = linked;
          if (refuted()) {
            stepDown();
          }
        });
  }

  private boolean refuted() {
    Promises saved = disk.promises();
    return world.weakness != Weakness.NO_RECEIPTS
        && receiptComparison.refutation(
                new Promises(1, saved.term(), "", saved.log()), voters().current())
            != null;
  }

  /** The processes that it may count on just now. */
  private Predicate<ModelMember> clears() {
    if (world.witness == null) {
      return _ -> true;
    }
    Set<ModelMember> now = refuted() ? Set.of() : cleared;
    return peer -> world.weakness == Weakness.HEARS_ONCE ? !now.isEmpty() : now.contains(peer);
  }

  private static boolean quorum(Voters voters, Predicate<String> agrees) {
    return Voters.majority(voters.current(), agrees)
        && (voters.former().isEmpty() || Voters.majority(voters.former(), agrees));
  }

  private void saveLog() {
    disk.saveLog(log);
    gate.saved(Entry.end(log));
  }

  void stepDown() {
    if (leader) {
      disk.saveLog(log);
    }
    leader = false;
    candidate = false;
  }

  /** As in JRaft, a leader that no majority follows gives up. */
  void checkQuorum() {
    Predicate<String> follows =
        peer -> world.running.containsKey(peer) && world.member(peer).gate.mayFollow();
    if (leader && !quorum(voters(), follows)) {
      stepDown();
    }
  }

  private void meet(long term) {
    if (term > term()) {
      stepDown();
      disk.saveVote(term, "");
    }
  }

  @Override
  public void spendVote(long term) {
    disk.doubtNote();
    if (world.weakness != Weakness.KEEPS_OLD_TERM) {
      meet(term);
      if (term > 0 && term == term() && disk.promises().vote().isEmpty()) {
        disk.saveVote(term, name);
      }
    }
  }

  /** With no help from a clock. */
  @Override
  public long lifeAbove(long life) {
    long next = (((life >> 20) + 1) << 20) + world.random.nextInt(1 << 20);
    world.drawn.add(next);
    return next;
  }

  @Override
  public boolean beganEarlier(long life) {
    return world.drawn.subList(0, drawnAtStart).contains(life);
  }

  @Override
  public void doubtNote() {
    disk.doubtNote();
  }

  @Override
  public void saveLives(Map<String, Long> known) {
    disk.saveLives(known);
  }

  /** What goes ahead of each message, as a link's hello and pings do. */
  Map<String, Long> told() {
    return lives == null ? Map.of() : new TreeMap<>(lives.known());
  }

  /** Whether it takes the message that follows. */
  boolean hears(String sender, Map<String, Long> told) {
    if (lives == null) {
      return true;
    }
    lives.learn(told);
    return lives.admits(sender, told.getOrDefault(sender, 0L));
  }

  boolean superseded() {
    return lives != null && lives.superseded();
  }

  @Override
  public long nowSeconds() {
    return world.nowSeconds();
  }

  @Override
  public void madeUp() {
    disk.madeUp();
  }

  @Override
  public void opened() {
    disk.keepNote();
  }

  void ask(String peer) {
    long round = gate.round();
    boolean recall = gate.recalls(peer);
    if (gate.state() != RestartGate.State.OPEN) {
      world.call(this, peer, it -> it.asked(recall), (_, report) -> heard(peer, round, report));
    }
  }

  private GateReport asked(boolean recall) {
    if (recall && gate.state() == RestartGate.State.OPEN && !voters().contains(name) && !leader) {
      rejoined =
          new Voters(
              Stream.concat(voters().current().stream(), Stream.of(name)).sorted().toList(),
              List.of());
      meet(term() + 1);
    }
    return report();
  }

  private void heard(String peer, long round, GateReport report) {
    gate.heard(peer, round, report);
    reports.put(peer, report);
    if (world.weakness == Weakness.ONE_ROUND && gate.round() == round + 1 && !gate.mayFollow()) {
      reports.forEach((from, earlier) -> gate.heard(from, round + 1, earlier));
    }
  }

  @Override
  public GateReport report() {
    Standing standing =
        leader ? Standing.LEADER : gate.mayFollow() ? Standing.FOLLOWER : Standing.UNPROVEN;
    Promises saved = disk.promises();
    boolean unsynced = leader && world.weakness != Weakness.REPORTS_ONLY_DISK;
    LogEnd end = unsynced ? Entry.end(log) : saved.log();
    return new GateReport(
        saved.cluster(), term(), end, standing, voters(), listed, List.of(), 0, disk.forgetful());
  }

  @Override
  public String toString() {
    return "%s%s%s, term %d, log %d/%d, committed %d, voters %s%s, file %s: %s"
        .formatted(
            gate.state(),
            leader ? " leader" : "",
            disk.forgetful() ? " forgetful" : "",
            term(),
            Entry.end(log).term(),
            log.size(),
            committed,
            String.join("", voters().current()),
            voters().former(),
            String.join("", listed),
            gate.waitingFor());
  }

  private boolean mayStand() {
    return !leader && voters().contains(name) && gate.mayCampaign(Entry.end(log));
  }

  private List<String> otherVoters() {
    return voters().all().distinct().filter(other -> !other.equals(name)).toList();
  }

  private Reply reply(boolean granted) {
    return new Reply(granted, gate.mayFollow() ? term() : 0);
  }

  /** What a timeout does. It raises no term unless a majority would vote. */
  void preVote() {
    if (!mayStand()) {
      return;
    }
    long term = term() + 1;
    LogEnd end = Entry.end(log);
    Set<String> willing = new TreeSet<>(Set.of(name));
    for (String peer : otherVoters()) {
      world.call(
          this,
          peer,
          voter ->
              voter.reply(
                  voter.gate.mayVote(term, end)
                      && term >= voter.term()
                      && end.reaches(voter.votesBy())),
          (_, reply) -> {
            meet(reply.term);
            if (reply.granted
                && willing.add(peer)
                && term == term() + 1
                && quorum(voters(), willing::contains)) {
              campaign();
            }
          });
    }
  }

  void campaign() {
    if (!mayStand()) {
      return;
    }
    long term = term() + 1;
    LogEnd end = Entry.end(log);
    disk.saveVote(term, name);
    candidate = true;
    votes.clear();
    votes.add(name);
    for (String peer : otherVoters()) {
      world.call(
          this,
          peer,
          voter -> voter.reply(voter.vote(name, term, end)),
          (voter, reply) -> {
            meet(reply.term);
            if (reply.granted && world.weakness == Weakness.COUNTS_VOTES_AT_ONCE) {
              count(peer, term);
            } else if (reply.granted && clears().test(voter)) {
              voteHoldback.granted(
                  term,
                  running -> echo(voter, running),
                  counts -> {
                    if (counts) {
                      count(peer, term);
                    }
                  });
            }
          });
    }
  }

  private void echo(ModelMember voter, Consumer<Boolean> answered) {
    world.call(this, voter.name, running -> running == voter, (_, same) -> answered.accept(same));
  }

  private boolean vote(String asker, long term, LogEnd theirs) {
    if (!gate.mayVote(term, theirs)) {
      return false;
    }
    meet(term);
    if (term == term() && disk.promises().vote().isEmpty() && theirs.reaches(votesBy())) {
      disk.saveVote(term, asker);
    }
    return term == term() && disk.promises().vote().equals(asker);
  }

  /** As {@code LeaversVote}, but also once the removal is committed. */
  private LogEnd votesBy() {
    int length = log.size();
    while (length > 0 && !log.get(length - 1).voters().contains(name)) {
      length--;
    }
    return Entry.end(length == 0 ? log : log.subList(0, length));
  }

  private void count(String voter, long term) {
    if (candidate && term == term() && votes.add(voter) && quorum(voters(), votes::contains)) {
      candidate = false;
      leader = true;
      acknowledged.clear();
      world.history.elected(name, term, log);
      propose();
    }
  }

  void propose() {
    if (leader) {
      add(voters());
    }
  }

  private void add(Voters voters) {
    log = new ArrayList<>(log);
    log.add(new Entry(term(), world.nextValue(), voters));
    rejoined = null;
    otherVoters().forEach(this::replicate);
  }

  /** Whether it leads, and no change of members is under way. */
  boolean mayChange() {
    return leader
        && voters().former().isEmpty()
        && committed > 0
        && log.get(committed - 1).term() == term()
        && log.get(committed - 1).voters().equals(voters());
  }

  void change(List<String> members) {
    add(new Voters(members, voters().current()));
  }

  /** The leader's own disk finishes its writes. */
  void sync() {
    if (leader) {
      saveLog();
      acknowledge(name, log.size());
    }
  }

  void snapshot() {
    if (committed > disk.snapshotLength()) {
      saveLog();
      disk.saveSnapshot(log.subList(0, committed));
    }
  }

  void replicate(String peer) {
    replicate(peer, log.size());
  }

  /** Sends no more than this many entries, counted from the first. */
  void replicate(String peer, int length) {
    long term = term();
    int snapshot = disk.snapshotLength();
    int known = committed;
    List<Entry> entries = log.subList(0, Math.clamp(length, snapshot, log.size()));
    Predicate<ModelMember> clears =
        world.weakness == Weakness.HOLDS_ONLY_VOTES ? _ -> true : clears();
    if (leader && voters().contains(peer)) {
      world.call(
          this,
          peer,
          follower -> clears.test(follower) ? follower.append(term, entries, snapshot, known) : 0L,
          (_, theirTerm) -> {
            meet(theirTerm);
            if (leader && theirTerm == term && term() == term) {
              acknowledge(peer, entries.size());
            }
          });
    }
  }

  /** Returns this member's term, or 0 if it takes no part. */
  private long append(long term, List<Entry> entries, int snapshot, int known) {
    if (!gate.mayFollow()) {
      return 0;
    }
    meet(term);
    if (term == term()) {
      candidate = false;
      int shared = Entry.shared(log, entries);
      if (shared < entries.size()) {
        world.history.replaced(log, shared);
        if (shared < committed) {
          world.forked(name);
          return 0;
        }
        if (shared < snapshot) {
          disk.saveSnapshot(entries.subList(0, snapshot));
        }
        log = entries;
        rejoined = null;
        saveLog();
      }
      committed = Math.max(committed, Math.min(known, entries.size()));
    }
    return term();
  }

  /** As in JRaft, each entry has a ballot of its own, and one that is won commits all before it. */
  private void acknowledge(String member, int length) {
    acknowledged.merge(member, length, Math::max);
    for (int upTo = length; upTo > committed && log.get(upTo - 1).term() == term(); upTo--) {
      int needed = upTo;
      Voters voters = log.get(upTo - 1).voters();
      if (quorum(voters, each -> acknowledged.getOrDefault(each, 0) >= needed)) {
        committed = upTo;
        world.history.committed(log.subList(0, upTo));
        if (world.witness != null) {
          world.witness.add(
              Receipt.of(1, name, false, term(), upTo, log.get(upTo - 1).value(), upTo));
        }
        if (voters.equals(voters()) && !voters.former().isEmpty()) {
          add(new Voters(voters.current(), List.of()));
        } else if (!voters.contains(name)) {
          stepDown();
        }
      }
    }
  }
}
