package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Eras;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.LogMarks;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.net.LogDoubt;
import dev.tern.node.Fatal;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a leader's log against a follower's by {@link LogMarks}, before JRaft does so by terms. A
 * follower thus takes no entry for the leader's that only has the same numbers. Used on the loop.
 *
 * <ul>
 *   <li>If it has an entry of the leader's term that the leader lacks, the leader has gone back,
 *       and is deposed.
 *   <li>If an entry of an earlier term differs, it is dropped, as in any conflict.
 *   <li>If it knows that entry to be committed, saved changes are lost, and the log is in doubt.
 * </ul>
 */
final class LogMatching {
  private static final Logger LOG = LoggerFactory.getLogger(LogMatching.class);

  /**
   * A field that JRaft skips: the mark of the entry that a request goes on from, and the leader's
   * last index.
   */
  private static final int STAMP = 1000;

  private final String self;
  private final NodeImpl node;
  private final LogManager log;
  private final LogMarks marks;
  private final DataFolder folder;
  private final Applier<?> applier;
  private final RestartGateRunner gateRunner;

  LogMatching(
      String self,
      NodeImpl node,
      LogMarks marks,
      DataFolder folder,
      Applier<?> applier,
      RestartGateRunner gateRunner) {
    this.self = self;
    this.node = node;
    this.log = JRaftInternals.log(node);
    this.marks = marks;
    this.folder = folder;
    this.applier = applier;
    this.gateRunner = gateRunner;
  }

  long markAt(long index) {
    return marks.at(index);
  }

  /** For a leader's request that goes on from this entry. */
  Message stamp(Message request, long index) {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addFixed64(marks.at(index))
            .addFixed64(log.getLastLogIndex());
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(STAMP, field.build()).build())
        .build();
  }

  /** Whether JRaft may have the request. This member's log may be cut short for that. */
  boolean admits(AppendEntriesRequest request) {
    long leaderTerm = request.getTerm();
    long index = request.getPrevLogIndex();
    if (!admits(request, leaderTerm, new LogEnd(request.getPrevLogTerm(), index))) {
      return false;
    }
    long mark = markIn(request);
    int end = 0;
    for (EntryMeta entry : request.getEntriesList()) {
      if (++index > log.getLastLogIndex()) {
        break;
      }
      end += (int) entry.getDataLen();
      ByteBuffer upToIt = request.getData().substring(0, end).asReadOnlyByteBuffer();
      mark =
          entry.getType() == EntryType.ENTRY_TYPE_DATA
              ? LogMarks.ofBatch(upToIt)
              : LogMarks.ofMembers(mark, entry.getPeersList(), entry.getOldPeersList());
      if (!reconcile(leaderTerm, new LogEnd(entry.getTerm(), index), mark)) {
        return false;
      }
    }
    return true;
  }

  boolean admits(InstallSnapshotRequest request) {
    return admits(request, request.getTerm(), DataFolder.endOf(request.getMeta()));
  }

  private boolean admits(Message request, long leaderTerm, LogEnd from) {
    List<Long> stamp = stampOf(request);
    long last = log.getLastLogIndex();
    if (!stamp.isEmpty()
        && last > stamp.getLast()
        && log.getTerm(last) == leaderTerm
        && leaderTerm == folder.promises().term()) {
      depose(leaderTerm, last);
      return false;
    }
    return reconcile(leaderTerm, from, markIn(request));
  }

  private static List<Long> stampOf(Message request) {
    return request.getUnknownFields().getField(STAMP).getFixed64List();
  }

  private static long markIn(Message request) {
    return stampOf(request).isEmpty() ? LogMarks.UNKNOWN : stampOf(request).getFirst();
  }

  /** Takes one entry of the leader's log, and says whether this member may follow that log. */
  private boolean reconcile(long leaderTerm, LogEnd theirs, long mark) {
    long index = theirs.index();
    long ownTerm = log.getTerm(index);
    LogEnd applied = applier.applied();
    boolean namesake = ownTerm == theirs.term() && LogMarks.differ(mark, marks.at(index));
    boolean lost =
        (namesake && index <= Math.max(applied.index(), JRaftInternals.committedIndex(node)))
            || (index <= applied.index() && theirs.term() > applied.term());
    // A deposed leader's log may differ too, and JRaft refuses it for its term.
    if (!(namesake || lost) || leaderTerm < folder.promises().term()) {
      return true;
    }
    if (ownTerm == leaderTerm) {
      depose(leaderTerm, index);
      return false;
    } else if (lost) {
      stop(leaderTerm, index);
      return false;
    } else if (gateRunner.doubted() && Eras.of(leaderTerm) <= Eras.of(folder.promises().term())) {
      return false;
    }
    LOG.warn("dropping log entry {}, since the leader has another of the same term there", index);
    JRaftInternals.dropAfter(node, index - 1);
    return true;
  }

  private void depose(long term, long index) {
    LOG.warn(
        "the leader of term {} has forgotten its entry {}, and must lead no more", term, index);
    SyntheticMessages.spendVote(node, term + 1);
  }

  /** Raft cannot take back what this member has applied. */
  private void stop(long leaderTerm, long index) {
    long era = Eras.of(leaderTerm);
    // A sole voter that hears of another leader is an old image, and must not stop the others.
    if (era > Eras.of(applier.applied().term()) || gateRunner.members().equals(List.of(self))) {
      Fatal.stop(
          new IllegalStateException(
              folder.path()
                  + " holds changes that a forced recovery gave up; move it away, and start again"));
    }
    String evidence = "%s has applied another entry %d than the leader's".formatted(self, index);
    gateRunner.doubt(new LogDoubt(era, evidence), true);
  }
}
