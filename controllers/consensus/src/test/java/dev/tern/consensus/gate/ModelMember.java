package dev.tern.consensus.gate;

import dev.tern.consensus.gate.GateWorld.Weakness;
import dev.tern.consensus.gate.Report.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One process of a textbook Raft member behind the real {@link Gate} and {@link Ballot}. Like
 * JRaft, a leader sends entries before its own disk has them, and remembers acknowledgements from
 * processes that have since died.
 */
final class ModelMember implements Gate.Effects {
  record Entry(long term, long value) {}

  private record Reply(boolean granted, long term) {}

  record Disk(long term, String vote, List<Entry> log) {
    static final Disk EMPTY = new Disk(0, "", List.of());

    Promises promises() {
      return new Promises(log.isEmpty() ? 0 : 1, term, vote, end(log));
    }
  }

  /** What outlives a process. */
  static final class Machine {
    Disk disk = Disk.EMPTY;
    Note note;
  }

  final String name;
  final Machine machine;
  final Gate gate;
  private final GateWorld world;
  private final Ballot ballot = new Ballot();
  private final Set<String> votes = new TreeSet<>();
  private final Map<String, Integer> acknowledged = new HashMap<>();
  private final Map<String, Report> reports = new TreeMap<>();
  private List<Entry> log;
  private boolean candidate;
  private boolean noting;
  boolean leader;
  int committed;

  ModelMember(GateWorld world, String name, Machine machine) {
    this.world = world;
    this.name = name;
    this.machine = machine;
    log = machine.disk.log;
    Note note =
        world.weakness == Weakness.NO_GATE ? new Note(machine.disk.promises(), true) : machine.note;
    gate = new Gate(name, machine.disk.promises(), world.names, note, true, this);
    gate.start();
  }

  private static LogEnd end(List<Entry> log) {
    return log.isEmpty() ? LogEnd.EMPTY : new LogEnd(log.getLast().term, log.size());
  }

  long term() {
    return machine.disk.term;
  }

  private void save(long term, String vote) {
    machine.disk = new Disk(term, vote, log);
    if (noting) {
      machine.note = new Note(machine.disk.promises(), true);
    }
    gate.saved(end(log));
  }

  private void meet(long term) {
    if (term > term()) {
      leader = false;
      candidate = false;
      save(term, "");
    }
  }

  @Override
  public void spendVote(long term) {
    machine.note = new Note(machine.note == null ? Promises.NONE : machine.note.promises(), false);
    if (world.weakness != Weakness.KEEPS_OLD_TERM) {
      // Not through save, which would call the gate back.
      boolean fresh = term > term() || machine.disk.vote.isEmpty();
      machine.disk = new Disk(Math.max(term, term()), fresh ? name : machine.disk.vote, log);
    }
  }

  @Override
  public void opened() {
    noting = true;
    machine.note = new Note(machine.disk.promises(), true);
  }

  void ask(String peer) {
    long round = gate.round();
    if (gate.state() != Gate.State.OPEN) {
      world.call(this, peer, ModelMember::report, (_, report) -> heard(peer, round, report));
    }
  }

  private void heard(String peer, long round, Report report) {
    gate.heard(peer, round, report);
    reports.put(peer, report);
    if (world.weakness == Weakness.ONE_ROUND && gate.round() == round + 1 && !gate.mayFollow()) {
      reports.forEach((from, earlier) -> gate.heard(from, round + 1, earlier));
    }
  }

  @Override
  public void madeUp() {}

  @Override
  public Report report() {
    Standing standing =
        leader ? Standing.LEADER : gate.mayFollow() ? Standing.FOLLOWER : Standing.UNPROVEN;
    Promises disk = machine.disk.promises();
    boolean unsynced = leader && world.weakness != Weakness.REPORTS_ONLY_DISK;
    return new Report(
        disk.cluster(),
        term(),
        unsynced ? end(log) : disk.log(),
        standing,
        new Voters(world.names, List.of()),
        world.names,
        false);
  }

  void campaign() {
    if (leader || !gate.mayCampaign(end(log))) {
      return;
    }
    long term = term() + 1;
    LogEnd end = end(log);
    save(term, name);
    candidate = true;
    votes.clear();
    votes.add(name);
    for (String peer : world.peersOf(name)) {
      world.call(
          this,
          peer,
          voter ->
              new Reply(voter.vote(name, term, end), voter.gate.mayFollow() ? voter.term() : 0),
          (voter, reply) -> {
            meet(reply.term);
            boolean granted = reply.granted;
            if (granted && world.weakness == Weakness.COUNTS_VOTES_AT_ONCE) {
              count(peer, term);
            } else if (granted) {
              ballot.granted(term, task -> echo(voter, task), () -> count(peer, term));
            }
          });
    }
  }

  private void echo(ModelMember voter, Runnable task) {
    world.call(
        this,
        voter.name,
        running -> running == voter,
        (_, same) -> {
          if (same) {
            task.run();
          }
        });
  }

  private boolean vote(String asker, long term, LogEnd theirs) {
    if (!gate.mayVote(term, theirs)) {
      return false;
    }
    meet(term);
    if (term == term() && machine.disk.vote.isEmpty() && theirs.reaches(end(log))) {
      save(term, asker);
    }
    return term == term() && machine.disk.vote.equals(asker);
  }

  private void count(String voter, long term) {
    if (candidate && term == term() && votes.add(voter) && world.majority(votes.size())) {
      candidate = false;
      leader = true;
      acknowledged.clear();
      world.elected(this, log);
      propose();
    }
  }

  void propose() {
    if (leader) {
      log = new ArrayList<>(log);
      log.add(new Entry(term(), world.nextValue()));
      world.peersOf(name).forEach(this::replicate);
    }
  }

  /** The leader's own disk finishes its writes. */
  void sync() {
    if (leader) {
      save(term(), machine.disk.vote);
      acknowledge(name, log.size());
    }
  }

  void replicate(String peer) {
    long term = term();
    List<Entry> entries = log;
    if (leader) {
      world.call(
          this,
          peer,
          follower -> follower.append(term, entries),
          (_, theirTerm) -> {
            meet(theirTerm);
            if (leader && theirTerm == term && term() == term) {
              acknowledge(peer, entries.size());
            }
          });
    }
  }

  /** Takes the leader's whole log. Returns this member's term, or 0 if it takes no part. */
  private long append(long term, List<Entry> entries) {
    if (!gate.mayFollow()) {
      return 0;
    }
    meet(term);
    if (term == term()) {
      candidate = false;
      if (entries.size() > log.size() || !log.subList(0, entries.size()).equals(entries)) {
        log = entries;
        save(term, machine.disk.vote);
      }
    }
    return term();
  }

  private void acknowledge(String member, int length) {
    acknowledged.merge(member, length, Math::max);
    long holders = acknowledged.values().stream().filter(held -> held >= length).count();
    if (length > committed && world.majority(holders) && log.get(length - 1).term == term()) {
      committed = length;
      world.committed(term(), log.subList(0, length));
    }
  }
}
