package dev.tern.consensus;

import dev.tern.consensus.jraft.RaftNodes;
import dev.tern.node.ClusterFile;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Host;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One input controller's membership in the Raft group. Every method may be called from any thread.
 * Callbacks and futures complete on the log's own threads, so they must not block. A future that
 * fails does so with a {@link RejectedException}.
 */
public interface ReplicatedLog<R> extends AutoCloseable {
  int MAX_COMMAND_BYTES = 8 << 20;

  /** From this size on, a command may be slow to cross a narrow line. Shorter ones pass it. */
  int LONG_COMMAND_BYTES = 64 << 10;

  /**
   * Opens the data folder and joins the other input controllers, without waiting for them.
   *
   * @param found permits founding a new cluster, which happens only if every input controller turns
   *     out to have an empty data folder
   */
  static <R> ReplicatedLog<R> start(
      Host host,
      ClusterFile cluster,
      String name,
      Path data,
      boolean found,
      StateMachine<R> machine) {
    RaftNodes.setProperties();
    try {
      return new RaftMember<>(host, cluster, cluster.member(name), data, found, machine);
    } catch (IOException e) {
      throw new IllegalStateException(
          e instanceof FileSystemException ? "cannot use the data folder: " + e : e.getMessage(),
          e);
    }
  }

  /**
   * Saves and applies a command, once at most. {@code done} is called once, within 10 seconds; with
   * {@link Outcome.Applied}, on the apply thread just after the entry was applied.
   *
   * @param urgent whether the leader should cut short its wait for more commands, and tell the
   *     followers of the commit at once
   */
  void propose(byte[] command, boolean urgent, Consumer<Outcome<R>> done);

  /**
   * Completes once no long command of this member is still on its way after its outcome was given
   * as unknown. It has then been applied here, or may be lost.
   */
  CompletableFuture<Void> stragglersArrived();

  /**
   * Completes, on the apply thread, once this member has applied everything that any member had
   * acknowledged before the call. Fails within 10 seconds otherwise.
   */
  CompletableFuture<Void> readBarrier();

  /**
   * Completes once a lower controller has a receipt for all that this member has applied, or none
   * can be reached. It fails if the log lacks a saved change. Await it before acknowledging one.
   *
   * @param urgent if not, it may wait a few milliseconds under load, so that others can share it
   */
  CompletableFuture<Void> witnessBarrier(boolean urgent);

  /**
   * Runs tasks in order, between entries, as if on the apply thread: never at the same time as the
   * state machine, and seeing all that it did. Callers bound what they queue.
   */
  Executor applyThread();

  /** Whether this member has passed the restart gate, has caught up and knows a leader. */
  boolean ready();

  /**
   * Whether it has just started, and lacks only an election or its replay to be {@link #ready}, as
   * when all members start at once. No member in reach has a log that goes much further.
   */
  boolean restartsWithAll();

  /** How long after the leader this member applies an entry, up to a second. */
  long trailsNanos();

  /** Whether this member believes that it leads. It may be wrong for a moment. */
  boolean leads();

  LogStatus status();

  /** The voters that it is in touch with, itself first, also those that its cluster file lacks. */
  List<Member> voters();

  /**
   * Has the other members told a few bytes several times a second, on links that no client can
   * crowd. The supplier is called on the log's loop.
   */
  void tellMembers(Supplier<byte[]> note);

  /** What a member has told since then, on the host's clock. Release 0.7.0 tells nothing. */
  Optional<byte[]> noteOf(String member, long sinceNanos);

  /**
   * Makes exactly these input controllers the voters, one step at a time. New ones must be running.
   * After a failure some steps may have been taken, and it is safe to call again.
   */
  default CompletableFuture<Void> changeMembers(Set<String> wanted) {
    return changeMembers(wanted, () -> {});
  }

  /**
   * The same, for a caller who may lose the right or the wish meanwhile.
   *
   * @param beforeEachStep ends the change by throwing; it must not block
   */
  CompletableFuture<Void> changeMembers(Set<String> wanted, Runnable beforeEachStep);

  /** Captures every command acknowledged before the call. The image writes a whole backup file. */
  CompletableFuture<StateMachine.Image> backUp();

  /** Whether there is evidence that the log has lost saved changes, and no new history yet. */
  boolean inDoubt();

  /** Whether it has lately been able to leave its receipts with some lower controller. */
  boolean witnessed();

  /** What is wrong with this member's disk, if anything. */
  @Nullable DiskTrouble diskTrouble();

  /** Why callers' changes should be refused, so that the disks' last room lasts; or null. */
  @Nullable String lackOfRoom();

  /** The free bytes of this member's disk that its reserve does not lack. It may be negative. */
  long spareBytes();

  /** A number for the history that this member has applied. A new one has a higher number. */
  long era();

  /**
   * There is evidence that this history has lost saved entries. Every member then refuses requests
   * until {@link #trustDisk} starts another.
   *
   * @param corroborated if not, it counts only just after the cluster came back from its disks
   *     alone
   */
  void doubt(long era, String evidence, boolean corroborated);

  /**
   * The operator lets this member go on without proof, or despite a {@link #doubt}, which starts a
   * new history. It is refused if the member waits for neither, unless one has just started.
   */
  CompletableFuture<Void> trustDisk();

  @Override
  void close();
}
