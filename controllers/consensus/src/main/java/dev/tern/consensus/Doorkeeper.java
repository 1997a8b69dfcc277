package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Gate;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.Promises;
import dev.tern.consensus.gate.Report;
import dev.tern.consensus.gate.Report.Standing;
import dev.tern.consensus.gate.Voters;
import dev.tern.consensus.jraft.Forgeries;
import dev.tern.consensus.jraft.Internals;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Fatal;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Gate} on the loop: asks peers, answers them, and carries out its effects. */
final class Doorkeeper implements Gate.Effects {
  private static final Logger LOG = LoggerFactory.getLogger(Doorkeeper.class);

  final Gate gate;
  private final NodeImpl node;
  private final DataFolder folder;
  private final Peers peers;
  private final String self;
  private final List<String> listed;
  private volatile List<String> lastMembers = List.of();

  Doorkeeper(
      String self,
      List<String> listed,
      NodeImpl node,
      DataFolder folder,
      Peers peers,
      boolean mayFound) {
    this.self = self;
    this.listed = listed;
    this.node = node;
    this.folder = folder;
    this.peers = peers;
    gate = new Gate(self, folder.promises(), members(), folder.noteAtStart(), mayFound, this);
  }

  List<String> members() {
    List<String> members = PeerNames.names(node.getCurrentConf());
    lastMembers = members;
    return members;
  }

  /** For other threads, which must not wait for JRaft's lock: a hung disk can hold it for good. */
  List<String> lastMembers() {
    return lastMembers;
  }

  /**
   * For JRaft's timer. A member that is catching up may pass a time when it was the only one, and
   * would elect itself without a message that the gate could stop.
   */
  boolean mayTimeOut() {
    return gate.state() == Gate.State.OPEN
        || !PeerNames.names(node.getCurrentConf()).equals(List.of(self));
  }

  void tick() {
    gate.saved(folder.promises().log());
    if (gate.state() != Gate.State.OPEN) {
      for (PeerLink link : peers.links()) {
        if (link.hasRoom()) {
          link.send(
              FrameType.QUESTION,
              out -> out.writeLong(gate.round()).writeBoolean(gate.recalls(link.name())));
        }
      }
    }
  }

  void asked(PeerLink from, ByteBuf in) {
    long round = in.readLong();
    if (in.isReadable() && in.readBoolean() && peers.vouchedFor(from.name())) {
      rejoin();
    }
    Report report = report();
    from.send(
        FrameType.REPORT,
        out -> {
          out.writeLong(round).writeLong(report.cluster()).writeLong(report.term());
          out.writeLong(report.log().term()).writeLong(report.log().index());
          Wire.writeString(out, report.standing().name());
          Wire.writeList(out, report.voters().current(), Wire::writeString);
          Wire.writeList(out, report.voters().former(), Wire::writeString);
          Wire.writeList(out, report.listed(), Wire::writeString);
          out.writeBoolean(report.forgetful());
        });
  }

  /** Lets it stand. If it wins, its first entry makes it a member for the others too. */
  private void rejoin() {
    Voters voters = voters();
    if (gate.state() == Gate.State.OPEN && !voters.contains(self) && !node.isLeader()) {
      LOG.warn("{} is no member, but has the best disk that is left, and joins again", self);
      node.resetPeers(
          PeerNames.configuration(
              Stream.concat(voters.current().stream(), Stream.of(self)).toList()));
    }
  }

  private Voters voters() {
    return new Voters(members(), PeerNames.names(Internals.formerMembers(node)));
  }

  /** Release 0.3.0 ends its report after the members. */
  private static Report read(ByteBuf in) {
    long cluster = in.readLong();
    long term = in.readLong();
    var log = new LogEnd(in.readLong(), in.readLong());
    Standing standing = Standing.valueOf(Wire.readString(in));
    var voters = new Voters(names(in), names(in));
    List<String> listed = names(in);
    boolean forgetful = in.isReadable() ? in.readBoolean() : log.equals(LogEnd.EMPTY);
    return new Report(cluster, term, log, standing, voters, listed, forgetful);
  }

  private static List<String> names(ByteBuf in) {
    return in.isReadable() ? Wire.readList(in, Wire::readString) : List.of();
  }

  void answered(PeerLink from, ByteBuf in) {
    long round = in.readLong();
    long roundBefore = gate.round();
    gate.heard(from.name(), round, read(in));
    if (gate.round() != roundBefore && !gate.mayFollow()) {
      tick();
    }
  }

  /** Only messages that the loop hands to JRaft can make a new leader, so the reads agree. */
  @Override
  public Report report() {
    Promises disk = folder.promises();
    LogEnd log = disk.log();
    Standing standing = gate.mayFollow() ? Standing.FOLLOWER : Standing.UNPROVEN;
    if (node.isLeader()) {
      log = new LogEnd(disk.term(), node.getLastLogIndex());
      standing = Standing.LEADER;
    }
    return new Report(
        disk.cluster(), disk.term(), log, standing, voters(), listed, folder.forgetful());
  }

  @Override
  public long nowSeconds() {
    return Instant.now().getEpochSecond();
  }

  @Override
  public void spendVote(long term) {
    try {
      folder.doubtNote();
    } catch (IOException e) {
      Fatal.stop(e);
    }
    if (term > 0) {
      Forgeries.spendVote(node, term);
    }
  }

  @Override
  public void madeUp() {
    try {
      folder.madeUp();
    } catch (IOException e) {
      Fatal.stop(e);
    }
  }

  @Override
  public void opened() {
    try {
      folder.keepNote();
    } catch (IOException e) {
      Fatal.stop(e);
    }
    LOG.info("the restart gate is open, at log entry {}", folder.promises().log().index());
  }
}
