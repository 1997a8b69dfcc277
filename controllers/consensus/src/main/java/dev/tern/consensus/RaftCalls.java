package dev.tern.consensus;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.google.protobuf.Message;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Eras;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.RestartGate;
import dev.tern.consensus.gate.VoteHoldback;
import dev.tern.consensus.jraft.AppliedEntryFilter;
import dev.tern.consensus.jraft.CorrectedReplies;
import dev.tern.consensus.jraft.LeaversVote;
import dev.tern.consensus.jraft.LogMarks;
import dev.tern.consensus.jraft.PreVoteOrder;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.jraft.VoteTimer;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Every Raft message to and from JRaft passes here, on the loop, and this is where the {@link
 * RestartGate}, the {@link ReceiptGuard} and the {@link LogMatching} are enforced. It also tells
 * followers of each commit at once, which JRaft leaves to the next heartbeat.
 */
final class RaftCalls {
  private static final PingRequest PING = PingRequest.newBuilder().setSendTimestamp(0).build();

  private final NodeImpl node;
  private final DataFolder folder;
  private final Peers peers;
  private final RestartGate gate;
  private final ReceiptGuard receiptGuard;
  private final LogMatching matching;
  private final PreVoteOrder preVotes;
  private final VoteTimer voteTimer;
  private final Supplier<LogEnd> snapshotEnd;
  private final VoteHoldback voteHoldback = new VoteHoldback();

  /** Requests to take a snapshot that are not answered yet. JRaft answers on its own threads. */
  private final Set<RpcRequestClosure> installs = ConcurrentHashMap.newKeySet();

  /** News of a commit whose entry has not come yet, as a heartbeat from the leader. */
  private @Nullable AppendEntriesRequest earlyCommit;

  private long earlyMark;

  /** Who last sent entries or a heartbeat, and as leader of which term. */
  private @Nullable Leader lastLeader;

  RaftCalls(
      NodeImpl node,
      DataFolder folder,
      Peers peers,
      RestartGate gate,
      ReceiptGuard receiptGuard,
      LogMatching matching,
      PreVoteOrder preVotes,
      VoteTimer voteTimer,
      Supplier<LogEnd> snapshotEnd) {
    this.snapshotEnd = snapshotEnd;
    this.preVotes = preVotes;
    this.voteTimer = voteTimer;
    this.node = node;
    this.folder = folder;
    this.peers = peers;
    this.gate = gate;
    this.receiptGuard = receiptGuard;
    this.matching = matching;
  }

  /** Every request ends, since the {@link VoteTimer} lets a candidacy last until then. */
  void send(String peer, Message request, long timeoutMillis, InvokeCallback done) {
    InvokeCallback callback =
        request instanceof RequestVoteRequest vote && !vote.getPreVote()
            ? awaited(vote, done)
            : done;
    PeerLink link = peers.link(peer);
    if (link == null) {
      fail(callback, "there is no link to " + peer);
    } else if (request instanceof RequestVoteRequest vote) {
      if (!gate.mayCampaign(logOf(vote))) {
        fail(callback, "the restart gate is not open");
      } else if (vote.getPreVote()) {
        askPreVote(link, vote, timeoutMillis, ifCleared(link, vote, callback));
      } else {
        askVote(link, vote, timeoutMillis, ifCleared(link, vote, callback));
      }
    } else if (request instanceof AppendEntriesRequest append) {
      if (mayLead(link, append.getTerm(), callback)) {
        link.call(matching.stamp(append, append.getPrevLogIndex()), timeoutMillis, callback);
      }
    } else if (request instanceof InstallSnapshotRequest install) {
      if (mayLead(link, install.getTerm(), callback)) {
        long index = install.getMeta().getLastIncludedIndex();
        link.call(matching.stamp(install, index), timeoutMillis, callback);
      }
    } else if (request instanceof GetFileRequest) {
      link.call(
          request, timeoutMillis, (reply, error) -> offLoop(() -> callback.complete(reply, error)));
    } else {
      link.call(request, timeoutMillis, callback);
    }
  }

  private static void fail(InvokeCallback call, String reason) {
    call.complete(null, new RemotingException(reason));
  }

  private InvokeCallback awaited(RequestVoteRequest vote, InvokeCallback done) {
    voteTimer.asked(vote.getTerm());
    return (reply, error) -> {
      done.complete(reply, error);
      voteTimer.ended(vote.getTerm(), reply instanceof RequestVoteResponse && !granted(reply));
    };
  }

  /** In a later term, the log may no longer be that from which the request was made. */
  private boolean mayLead(PeerLink link, long term, InvokeCallback refused) {
    boolean may = receiptGuard.clears(link) && term == folder.promises().term();
    if (!may) {
      fail(refused, "this member is not cleared to lead");
    }
    return may;
  }

  /** A refusal is passed on in any case, since a member may learn the term from nothing else. */
  private InvokeCallback ifCleared(PeerLink voter, RequestVoteRequest vote, InvokeCallback count) {
    return (reply, error) -> {
      receiptGuard.review();
      if (!granted(reply) || (receiptGuard.clears(voter) && !outranked(vote))) {
        count.complete(reply, error);
      } else {
        fail(count, "this member is not cleared to lead");
      }
    };
  }

  /**
   * Whether a member in reach has a better log than this candidate. If this machine was rolled
   * back, it may once have saved that log's entries. It then needed new links, whose hellos tell of
   * them, so an election over old links waits for nobody. What an earlier era lost has been given
   * up.
   */
  private boolean outranked(RequestVoteRequest vote) {
    LogEnd best = peers.bestLogInReach();
    return !logOf(vote).reaches(best) && Eras.of(best.term()) >= Eras.of(vote.getTerm());
  }

  private void askPreVote(PeerLink to, RequestVoteRequest vote, long millis, InvokeCallback done) {
    if (preVotes.yielding(vote.getTerm(), System.nanoTime())) {
      fail(done, "another member stands first");
      return;
    }
    long askedNanos = System.nanoTime();
    preVotes.asked(vote.getTerm(), askedNanos);
    to.call(
        vote,
        millis,
        (reply, error) -> {
          if (preVotes.ignores(vote.getTerm(), askedNanos, System.nanoTime())) {
            fail(done, "another member stands first");
          } else {
            done.complete(reply, error);
          }
        });
  }

  private void askVote(PeerLink to, RequestVoteRequest vote, long millis, InvokeCallback done) {
    to.expectVoting();
    VoteHoldback.Voter voter =
        running -> to.call(PING, millis, (_, error) -> running.accept(error == null));
    to.call(
        vote,
        millis,
        (reply, error) -> {
          if (granted(reply)) {
            voteHoldback.granted(
                vote.getTerm(),
                voter,
                counts -> {
                  if (counts) {
                    done.complete(reply, null);
                  } else {
                    fail(done, "the vote is late, or an earlier voter is gone");
                  }
                });
          } else {
            done.complete(reply, error);
          }
        });
  }

  private static boolean granted(@Nullable Object reply) {
    return reply instanceof RequestVoteResponse response && response.getGranted();
  }

  private Message vote(PeerLink from, RequestVoteRequest request) {
    Message response =
        Uncheck.get(() -> folder.answeringCandidate(() -> node.handleRequestVoteRequest(request)));
    if (granted(response)) {
      preVotes.voted(from.name(), System.nanoTime());
    }
    return response;
  }

  private Message preVote(PeerLink from, RequestVoteRequest vote) {
    Message response = CorrectedReplies.toPreVote(node, vote, folder.promises().term());
    if (granted(response) && wouldOnlyElectAgain(from)) {
      return ((RequestVoteResponse) response).toBuilder().setGranted(false).build();
    }
    if (granted(response)) {
      from.expectVoting();
      preVotes.granted(from.name(), vote.getTerm(), System.nanoTime());
    }
    return response;
  }

  /** Whether the asker has yet to get this member's request, or to hear from the winner. */
  private boolean wouldOnlyElectAgain(PeerLink asker) {
    long timeout = TimeUnit.MILLISECONDS.toNanos(node.getOptions().getElectionTimeoutMs());
    return (node.getNodeState() == State.STATE_CANDIDATE && voteTimer.awaitsVotes())
        || preVotes.awaitsWinner(asker.name(), timeout, System.nanoTime());
  }

  void receive(PeerLink from, Message request, RpcRequestClosure done) {
    gate.saved(folder.promises().log());
    if (!admits(from, request)) {
      if (request instanceof RequestVoteRequest && gate.mayFollow()) {
        // A candidate whose term is behind can learn that from nobody else.
        long term = folder.promises().term();
        done.sendResponse(RequestVoteResponse.newBuilder().setTerm(term).setGranted(false).build());
      } else {
        done.run(new Status(RaftError.EBUSY, "this member may not follow"));
      }
      return;
    }
    switch (request) {
      case AppendEntriesRequest append -> {
        lastLeader = new Leader(from.name(), append.getTerm());
        preVotes.heardLeader(System.nanoTime());
        answer(
            done,
            node.handleAppendEntriesRequest(
                AppliedEntryFilter.after(snapshotEnd.get(), append), done));
        applyCommit();
      }
      case RequestVoteRequest asked -> {
        RequestVoteRequest vote = LeaversVote.eased(node, snapshotEnd.get().index(), asked);
        answer(done, vote.getPreVote() ? preVote(from, vote) : vote(from, vote));
      }
      case TimeoutNowRequest now -> answer(done, node.handleTimeoutNowRequest(now, done));
      case ReadIndexRequest read -> readIndex(read, done);
      case InstallSnapshotRequest install ->
          install(AppliedEntryFilter.after(node.getLastAppliedLogIndex(), install), done);
      case GetFileRequest get -> answerOffLoop(done, () -> CorrectedReplies.readFile(get, done));
      case PingRequest _ -> done.run(Status.OK());
      default -> throw new ProtocolException("not a request: " + request.getClass().getName());
    }
  }

  private void install(InstallSnapshotRequest request, RpcRequestClosure reply) {
    installs.add(reply);
    RpcRequestClosure done =
        CorrectedReplies.closure(
            response -> {
              installs.remove(reply);
              reply.sendResponse(response);
            });
    answerOffLoop(done, () -> node.handleInstallSnapshot(request, done));
  }

  /** Whether this member is copying or loading the leader's snapshot. */
  boolean installing() {
    return !installs.isEmpty();
  }

  private boolean admits(PeerLink from, Message request) {
    return switch (request) {
      case RequestVoteRequest vote ->
          gate.mayVote(vote.getTerm(), logOf(vote)) && from.rollCalled() && !outranked(vote);
      case AppendEntriesRequest append ->
          (append.getEntriesCount() > 0 ? takesLogOf(append.getTerm()) : gate.mayFollow())
              && matching.admits(append);
      case InstallSnapshotRequest install ->
          takesLogOf(install.getTerm()) && matching.admits(install);
      case TimeoutNowRequest _ ->
          gate.mayCampaign(folder.promises().log()) && !preVotes.othersFirst(System.nanoTime());
      default -> gate.mayFollow();
    };
  }

  /** A log that is in doubt must not replace this one, which may have all that it has lost. */
  private boolean takesLogOf(long term) {
    return gate.mayFollow() && Eras.of(term) > peers.doubt().era();
  }

  private static LogEnd logOf(RequestVoteRequest vote) {
    return new LogEnd(vote.getLastLogTerm(), vote.getLastLogIndex());
  }

  /** A handler that returns null answers through the closure. */
  private static void answer(RpcRequestClosure done, @Nullable Message response) {
    if (response != null) {
      done.sendResponse(response);
    }
  }

  private void answerOffLoop(RpcRequestClosure done, Supplier<@Nullable Message> handler) {
    offLoop(() -> answer(done, handler.get()));
  }

  /** For the steps of a snapshot transfer, which block. */
  private void offLoop(Runnable task) {
    ThreadPoolsFactory.runInThread(node.getGroupId(), task);
  }

  private void readIndex(ReadIndexRequest request, RpcRequestClosure done) {
    node.handleReadIndexRequest(
        request,
        new RpcResponseClosureAdapter<ReadIndexResponse>() {
          @Override
          public void run(Status status) {
            if (getResponse() == null) {
              done.run(status);
            } else if (!CorrectedReplies.mayConfirmRead(node)) {
              done.run(new Status(RaftError.EPERM, "the leader is being removed"));
            } else {
              done.sendResponse(getResponse());
            }
          }
        });
  }

  /** As leader of this term, has a follower stand for the next at once. */
  void askToStand(String peer, long term) {
    Message request = SyntheticMessages.callToStand(node, peer, term);
    send(peer, request, node.getOptions().getElectionTimeoutMs(), (_, _) -> {});
  }

  /** As leader of this term, tells the followers that its entry is committed. */
  void announceCommit(long term, long index) {
    long mark = matching.markAt(index);
    for (PeerLink link : peers.links()) {
      if (link.hasRoom()) {
        link.send(FrameType.COMMITTED, out -> out.writeLong(term).writeLong(index).writeLong(mark));
      }
    }
  }

  /** JRaft checks, as for any heartbeat, that the log has that very entry. Returns its index. */
  long commitAnnounced(PeerLink from, ByteBuf in) {
    long term = in.readLong();
    long index = in.readLong();
    if (gate.mayFollow() && term == folder.promises().term()) {
      earlyCommit = SyntheticMessages.heartbeat(node, from.name(), term, new LogEnd(term, index));
      earlyMark = in.readLong();
      applyCommit();
    }
    return index;
  }

  /**
   * Takes another sign of the leader's life for a heartbeat. JRaft's own pass through three
   * threads, and queue behind long entries.
   */
  void alive(PeerLink from) {
    if (lastLeader != null && lastLeader.name().equals(from.name())) {
      SyntheticMessages.deliver(
          node, SyntheticMessages.heartbeat(node, from.name(), lastLeader.term(), LogEnd.EMPTY));
    }
  }

  private void applyCommit() {
    if (earlyCommit != null && earlyCommit.getPrevLogIndex() <= node.getLastLogIndex()) {
      if (!LogMarks.differ(earlyMark, matching.markAt(earlyCommit.getPrevLogIndex()))) {
        SyntheticMessages.deliver(node, earlyCommit);
      }
      earlyCommit = null;
    }
  }
}
