package dev.tern.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.Message;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.Member;
import dev.tern.node.Pause;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One bare JRaft node, "a" of three. Each test shows what it does alone, and with the workaround.
 */
class JRaftQuirksTest {
  private static final int NEVER_MILLIS = 600_000;

  @TempDir Path data;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);
  private final List<Long> termsLed = new CopyOnWriteArrayList<>();
  private DataFolder folder;
  private NodeImpl node;

  /** Member b agrees to everything, and never stands. Member c is down. */
  private void start(int electionTimeoutMillis) throws IOException {
    RaftNodes.setProperties();
    folder = new DataFolder(data, member, false, 4096);
    node = RaftNodes.create("a");
    var machine =
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            entries.forEachRemaining(_ -> {});
          }

          @Override
          public void onLeaderStart(long term) {
            termsLed.add(term);
          }
        };
    LinkRpcFactory.Outbox peers =
        (peer, request, _, callback) ->
            CompletableFuture.runAsync(
                () -> {
                  if (peer.equals("b")) {
                    callback.complete(agreement(request), null);
                  } else {
                    callback.complete(null, new RemotingException("down"));
                  }
                });
    var storage = folder.storage(RuntimeException::printStackTrace);
    assertThat(
            RaftNodes.start(
                node,
                electionTimeoutMillis,
                List.of("a", "b", "c"),
                storage,
                machine,
                peers,
                new ElectionTimer(1_000_000, () -> 0, () -> true),
                new VoteTimer(() -> 0)))
        .isTrue();
  }

  private static Message agreement(Message request) {
    return switch (request) {
      case RequestVoteRequest vote ->
          RequestVoteResponse.newBuilder()
              .setTerm(vote.getTerm() - (vote.getPreVote() ? 1 : 0))
              .setGranted(true)
              .build();
      case AppendEntriesRequest append ->
          AppendEntriesResponse.newBuilder()
              .setTerm(append.getTerm())
              .setSuccess(true)
              .setLastLogIndex(append.getPrevLogIndex())
              .build();
      default ->
          TimeoutNowResponse.newBuilder()
              .setTerm(((TimeoutNowRequest) request).getTerm())
              .setSuccess(true)
              .build();
    };
  }

  @AfterEach
  void stop() throws Exception {
    node.shutdown();
    node.join();
    folder.close();
    Files.deleteIfExists(NoteFile.pathOf(member));
  }

  @Test
  void aFollowerStandsByADeadLeaderUntilItForgetsIt() throws IOException {
    start(NEVER_MILLIS);
    SyntheticMessages.deliver(node, SyntheticMessages.heartbeat(node, "b", 1, LogEnd.EMPTY));
    assertThat(granted(node.handlePreVoteRequest(askedByC(2, true)))).isFalse();
    JRaftInternals.forgetLeaderWasHeard(node);
    assertThat(granted(node.handlePreVoteRequest(askedByC(2, true)))).isTrue();
  }

  @Test
  void anEmptyMemberVotesInAnyTermUnlessItsVoteIsSpent() throws IOException {
    start(NEVER_MILLIS);
    assertThat(granted(node.handleRequestVoteRequest(askedByC(4, false)))).isTrue();
    SyntheticMessages.spendVote(node, 5);
    assertThat(granted(node.handleRequestVoteRequest(askedByC(5, false)))).isFalse();
  }

  @Test
  void aFollowerLearnsOfACommitOnlyFromAHeartbeat() throws Exception {
    start(NEVER_MILLIS);
    var saved = new CompletableFuture<Message>();
    node.handleAppendEntriesRequest(
        SyntheticMessages.heartbeat(node, "b", 1, LogEnd.EMPTY).toBuilder()
            .addEntries(EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_NO_OP))
            .build(),
        CorrectedReplies.closure(saved::complete));
    assertThat(saved).succeedsWithin(Duration.ofSeconds(60));
    assertThat(node.getLastCommittedIndex()).isZero();
    SyntheticMessages.deliver(node, SyntheticMessages.heartbeat(node, "b", 1, new LogEnd(1, 1)));
    await(() -> node.getLastCommittedIndex() == 1);
  }

  @Test
  void aLeaderWithAMajorityGrantsPreVotes() throws IOException {
    start(150);
    await(() -> !termsLed.isEmpty());
    RequestVoteRequest vote = askedByC(1000, true);
    await(() -> granted(node.handlePreVoteRequest(vote)) && node.isLeader());
    assertThat(granted(CorrectedReplies.toPreVote(node, vote, termsLed.getLast()))).isFalse();
  }

  @Test
  void aCandidateThatAnOldLogDoesNotListGetsNoPreVote() throws IOException {
    start(NEVER_MILLIS);
    RequestVoteRequest vote =
        askedByC(2, true).toBuilder().setServerId(PeerNames.id("new").toString()).build();
    assertThat(granted(node.handlePreVoteRequest(vote))).isFalse();
    assertThat(granted(CorrectedReplies.toPreVote(node, vote, 0))).isTrue();
  }

  @Test
  void aFailedTransferStartsTheSameTermAgain() throws IOException {
    start(150);
    await(() -> !termsLed.isEmpty() && node.transferLeadershipTo(PeerNames.id("b")).isOk());
    await(() -> termsLed.stream().distinct().count() < termsLed.size());
  }

  @Test
  void theJvmKeepsItsSamplingSignal() throws Exception {
    start(NEVER_MILLIS);
    Class<?> signal = Class.forName("sun.misc.Signal");
    Class<?> handler = Class.forName("sun.misc.SignalHandler");
    Method handle = signal.getMethod("handle", signal, handler);
    Object usr2 = signal.getConstructor(String.class).newInstance("USR2");
    Object present = handle.invoke(null, usr2, handler.getField("SIG_IGN").get(null));
    handle.invoke(null, usr2, present);
    assertThat(present.getClass().getName()).doesNotContain("jraft");
  }

  private RequestVoteRequest askedByC(long term, boolean preVote) {
    return RequestVoteRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(PeerNames.id("c").toString())
        .setPeerId(node.getServerId().toString())
        .setPreVote(preVote)
        .setTerm(term)
        .setLastLogTerm(term)
        .setLastLogIndex(1000)
        .build();
  }

  private static boolean granted(Message reply) {
    return ((RequestVoteResponse) reply).getGranted();
  }

  private static void await(BooleanSupplier condition) {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      assertThat(tries).isLessThan(3000);
      Pause.sleep(Duration.ofMillis(10));
    }
  }
}
