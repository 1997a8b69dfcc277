package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Gate;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.Promises;
import dev.tern.consensus.gate.Report;
import dev.tern.consensus.gate.Report.Standing;
import dev.tern.consensus.jraft.Forgeries;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Fatal;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Gate} on the loop: asks peers, answers them, and carries out its effects. */
final class Doorkeeper implements Gate.Effects {
  private static final Logger LOG = LoggerFactory.getLogger(Doorkeeper.class);

  final Gate gate;
  private final NodeImpl node;
  private final DataFolder folder;
  private final Peers peers;

  Doorkeeper(String self, NodeImpl node, DataFolder folder, Peers peers, boolean mayFound) {
    this.node = node;
    this.folder = folder;
    this.peers = peers;
    gate = new Gate(self, folder.promises(), members(), folder.noteAtStart(), mayFound, this);
  }

  List<String> members() {
    return PeerNames.names(node.getCurrentConf());
  }

  void tick() {
    gate.saved(folder.promises().log());
    if (gate.state() != Gate.State.OPEN) {
      for (PeerLink link : peers.links()) {
        if (link.hasRoom()) {
          link.send(FrameType.QUESTION, out -> out.writeLong(gate.round()));
        }
      }
    }
  }

  void asked(PeerLink from, ByteBuf in) {
    long round = in.readLong();
    Report report = report();
    from.send(
        FrameType.REPORT,
        out -> {
          out.writeLong(round).writeLong(report.cluster()).writeLong(report.term());
          out.writeLong(report.log().term()).writeLong(report.log().index());
          Wire.writeString(out, report.standing().name());
          Wire.writeList(out, report.members(), Wire::writeString);
        });
  }

  void answered(PeerLink from, ByteBuf in) {
    long round = in.readLong();
    var report =
        new Report(
            in.readLong(),
            in.readLong(),
            new LogEnd(in.readLong(), in.readLong()),
            Standing.valueOf(Wire.readString(in)),
            Wire.readList(in, Wire::readString));
    long roundBefore = gate.round();
    gate.heard(from.name(), round, report);
    if (gate.round() != roundBefore && !gate.mayFollow()) {
      tick();
    }
  }

  /** Only messages that the loop hands to JRaft can make a new leader, so the reads agree. */
  private Report report() {
    Promises disk = folder.promises();
    if (node.isLeader()) {
      var log = new LogEnd(disk.term(), node.getLastLogIndex());
      return new Report(disk.cluster(), disk.term(), log, Standing.LEADER, members());
    }
    Standing standing = gate.mayFollow() ? Standing.FOLLOWER : Standing.UNPROVEN;
    return new Report(disk.cluster(), disk.term(), disk.log(), standing, members());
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
  public void opened() {
    try {
      folder.keepNote();
    } catch (IOException e) {
      Fatal.stop(e);
    }
    LOG.info("the restart gate is open, at log entry {}", folder.promises().log().index());
  }
}
