package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Eras;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.Promises;
import dev.tern.consensus.gate.ReceiptComparison;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.LogMarks;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.LogDoubt;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Member.Service;
import dev.tern.node.receipt.CallingCard;
import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.ShownReceipts;
import dev.tern.node.receipt.WitnessLinks;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves receipts with the lower layers, and keeps this member from leading while theirs refute its
 * {@link ReceiptComparison}. A member that has gone back, at either end of a link, needs a new
 * link. So the witnesses are heard before each link is used, and an ordinary election waits for
 * nothing. Used on the member's loop.
 */
final class ReceiptGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptGuard.class);
  private static final Gauge UNHEARD =
      Gauge.builder()
          .name("tern_log_unheard_witnesses")
          .help("Logical and chassis controllers with which no receipt can be left")
          .register();

  /** Longer than a hearing, or a witness's restart. */
  private static final long UNWITNESSED_NANOS = 5_000_000_000L;

  final WitnessBarriers barriers;
  private final String self;
  private final Executor loop;
  private final NodeImpl node;
  private final DataFolder folder;
  private final Applier<?> applier;
  private final Peers peers;
  private final WitnessLinks witnesses;
  private final ClusterFile file;
  private final StateMachine<?> machine;
  private final List<Runnable> postponed = new ArrayList<>();
  private List<Endpoint> dialed;
  private final ReceiptComparison receiptComparison = new ReceiptComparison(this::has);
  private final Set<PeerLink> cleared = new HashSet<>();
  private final ForgottenEntries forgotten;

  /** The input controllers that this member's folder or cluster file names. */
  private final Set<String> known;

  /** The cluster is being founded or restored, so no other file can know better. */
  private final boolean justBegun;

  /**
   * After a reboot, every disk may be an old copy. So a leader must be heard, or a witness, if need
   * be through a peer.
   */
  private boolean needsWitness;

  private boolean relaying;

  private volatile @Nullable String stranger;
  private volatile boolean heard;
  private long answeredNanos = System.nanoTime();
  private volatile boolean witnessed = true;
  private @Nullable Receipt refutation;

  /** A peer with an entry that this member wrote and has forgotten. */
  private @Nullable String reminder;

  private volatile boolean refuted;
  private volatile boolean alone = true;

  /** For the last entry that changed the state. */
  private volatile @Nullable Receipt receipt;

  ReceiptGuard(
      String self,
      ClusterFile cluster,
      Executor loop,
      Loop witnessesLoop,
      NodeImpl node,
      DataFolder folder,
      LogMarks marks,
      Applier<?> applier,
      Peers peers,
      StateMachine<?> machine) {
    this.file = cluster;
    this.machine = machine;
    this.self = self;
    this.loop = loop;
    this.node = node;
    this.folder = folder;
    this.applier = applier;
    this.peers = peers;
    forgotten = new ForgottenEntries(node, folder, marks);
    peers.markBy(marks::at);

    witnesses =
        new WitnessLinks(
            witnessesLoop,
            this::addresses,
            this::newest,
            (shown, judged) -> loop.execute(() -> weigh(shown, judged)));
    barriers =
        new WitnessBarriers(
            witnesses,
            witnessesLoop,
            loop,
            () -> receiptComparison.lacked(folder.promises(), voters()),
            receipts ->
                receiptComparison.lackedOf(receipts, folder.promises(), voters()).isEmpty());
    known = new HashSet<>(folder.livesAtStart().keySet());
    cluster.inputs().forEach(member -> known.add(member.name()));
    justBegun = folder.promises().log().index() <= 1;
    needsWitness = !justBegun && !folder.vouched();
    // Postponed hearings wait for a witness's answer, so the first review must dial them.
    dialed = needsWitness ? List.of() : addresses();
  }

  /** Those of the cluster file and any that call count too, since an old disk has an old map. */
  private List<Endpoint> addresses() {
    return Stream.of(machine.lowerNodes(), file.logical(), file.chassis(), machine.callers())
        .flatMap(List::stream)
        .map(member -> file.endpoint(member, Service.RECEIPTS))
        .distinct()
        .toList();
  }

  private List<String> voters() {
    return PeerNames.names(node.getCurrentConf());
  }

  /** They were members before this log's last change of them. */
  private Map<String, Long> removed() {
    return peers.certificates.ofOthersThan(voters());
  }

  /** A witness that was down has no late receipt, but its cluster file may tell of a growth. */
  void weigh(ShownReceipts shown, Runnable judged) {
    needsWitness = false;
    List<String> inputs = shown.inputs();
    Set<String> removed = removed().keySet();
    shown.receipts().stream()
        .filter(it -> !removed.contains(it.giver()) || it.hasOpening())
        .forEach(
            it -> {
              receiptComparison.shown(it);
              applier.shown(it.group());
            });
    long cluster = folder.promises().cluster();
    if (awaitsFirstHearing()
        && !justBegun
        && inputs.contains(self)
        && (shown.restarted()
            || shown.receipts().stream().noneMatch(receipt -> receipt.cluster() == cluster))) {
      inputs.stream()
          .filter(name -> !known.contains(name))
          .findFirst()
          .ifPresent(name -> stranger = name);
    }
    judge();
    if (Collections.disjoint(
        shown.receipts(), receiptComparison.lacked(folder.promises(), voters()))) {
      judged.run();
    }
  }

  void start() {
    review();
    afterHearing(() -> heard = true);
  }

  private void afterHearing(Runnable task) {
    if (!justBegun && machine.awaitsCallers()) {
      postponed.add(task);
      return;
    }
    witnesses.hear(
        () ->
            loop.execute(
                () -> {
                  review();
                  if (needsWitness) {
                    // The first to answer may have lost its folder, so all are heard again then.
                    postponed.add(task);
                  } else {
                    task.run();
                  }
                }));
  }

  void linked(PeerLink link) {
    long term = folder.promises().term();
    if (node.isLeader() && peers.bestLogInReach().term() > term) {
      // It may have resumed from an image, and must commit nothing with a third member first.
      SyntheticMessages.spendVote(node, term + 1);
    }
    forgotten.linked(link);
    judge();
    afterHearing(
        () -> {
          cleared.add(link);
          cleared.retainAll(peers.links());
        });
  }

  /** Call before this member writes the term's first batch. */
  void leads(long term) {
    forgotten.leads(term);
  }

  /** For the apply thread. */
  void changed(LogEnd entry, long digest, long group, boolean leading) {
    Receipt made =
        Receipt.of(
            folder.promises().cluster(), self, alone, entry.term(), entry.index(), digest, group);
    receipt = made.withOpening(applier.terms.opening());
    if (leading) {
      witnesses.giveSoon();
    }
  }

  private @Nullable Receipt newest() {
    // Its own receipt would pass for a sign that the witness has kept running.
    return refuted || awaitsFirstHearing() || stranger != null ? null : receipt;
  }

  private boolean has(Receipt shown) {
    // Not from the disk: a leader's may be behind what it has committed.
    LogEntry entry = JRaftInternals.log(node).getEntry(shown.index());
    if (entry == null) {
      LogEnd snapshot = applier.snapshotEnd();
      return shown.index() <= snapshot.index()
          && shown.term() <= snapshot.term()
          && applier.terms.allow(shown)
          && !applier.digests.refutes(shown);
    }
    return entry.getId().getTerm() == shown.term()
        && entry.getData() != null
        && Batch.digest(entry.getData()) == shown.content();
  }

  /** Call at each tick. */
  void review() {
    needsWitness &= node.getLeaderId() == null || node.isLeader();
    if (!postponed.isEmpty() && !machine.awaitsCallers() && !needsWitness) {
      postponed.forEach(this::afterHearing);
      postponed.clear();
    }
    if (!addresses().equals(dialed)) {
      dialed = addresses();
      witnesses.hear(() -> {});
    }
    int mapped = machine.lowerNodes().size();
    long answering = witnesses.answering();
    UNHEARD.set((double) Math.max(0, (mapped == 0 ? dialed.size() : mapped) - answering));
    peers.noteWitnesses(needsWitness, answering > 0);
    if (answering > 0 && node.getLeaderId() == null) {
      relayToRebootedPeers();
    }
    answeredNanos = answering > 0 ? System.nanoTime() : answeredNanos;
    witnessed = System.nanoTime() - answeredNanos < UNWITNESSED_NANOS;
    judge();
    long cluster = folder.promises().cluster();
    witnesses.present(
        node.getLeaderId() == null || cluster == 0
            ? null
            : new CallingCard(cluster, file.member(self), node.isLeader(), removed()));
    barriers.review();
  }

  /**
   * One that reaches no witness may have the only log with a saved change, and must get to lead.
   */
  private void relayToRebootedPeers() {
    if (relaying || rebootedPeers().findAny().isEmpty()) {
      return;
    }
    relaying = true;
    // The first to answer may have lost its folder, so all are heard again.
    afterHearing(
        () -> {
          relaying = false;
          if (witnesses.answering() > 0) {
            var shown = new ShownReceipts(receiptComparison.all(), List.of(), false);
            rebootedPeers().forEach(link -> link.send(FrameType.RECEIPTS, shown::write));
          }
        });
  }

  private Stream<PeerLink> rebootedPeers() {
    return peers.links().stream().filter(link -> link.awaitsWitness() && cleared.contains(link));
  }

  /** A follower may lack what it likes. */
  private void judge() {
    List<String> voters = voters();
    alone = voters.equals(List.of(self));
    Promises disk = folder.promises();
    boolean follows = node.getLeaderId() != null && !node.isLeader();
    refutation = follows ? null : receiptComparison.refutation(disk, voters);
    witnesses.keepAsking(!follows);
    if (node.isLeader()) {
      forgotten.leads(disk.term());
    }
    reminder = follows ? null : forgotten.holder(peers.links());
    refuted = refutation != null || reminder != null;
    if (refuted && node.isLeader()) {
      if (refutation != null && refutation.term() < disk.term()) {
        LOG.error("the log has lost saved changes: {}", evidence(refutation));
        // It won unwitnessed. Its log now outranks the true one, which it must never replace.
        peers.raise(new LogDoubt(Eras.of(disk.term()), evidence(refutation)));
      }
      SyntheticMessages.spendVote(node, disk.term() + 1);
    }
  }

  private static String evidence(Receipt lacked) {
    return "the lower layers hold a receipt from %s for group %d, which is not in the log"
        .formatted(lacked.giver(), lacked.group());
  }

  /** Whether to ask for a vote on this link, or to send a leader's messages. */
  boolean clears(PeerLink link) {
    return cleared.contains(link) && link.rollCalled() && !refuted;
  }

  /** For any thread. */
  boolean refuted() {
    return refuted;
  }

  /** What it lacks, for the operator; or empty. */
  String lack() {
    if (refutation != null) {
      return evidence(refutation);
    }
    return reminder == null
        ? ""
        : "%s has an entry that %s has forgotten".formatted(reminder, self);
  }

  /** Whether a peer has an entry that this member wrote and has forgotten. */
  boolean forgot() {
    return reminder != null;
  }

  /** For any thread. */
  boolean witnessed() {
    return witnessed;
  }

  /** The term of the entry that it lacks, or 0. */
  long lackedTerm() {
    return refutation == null ? 0 : refutation.term();
  }

  /** If this member is alone, an input controller that only the lower layers know; or null. */
  @Nullable String stranger() {
    return stranger;
  }

  boolean needsWitness() {
    return needsWitness;
  }

  /** A sole voter elects itself and commits with no link. */
  boolean awaitsFirstHearing() {
    return alone && !heard;
  }
}
