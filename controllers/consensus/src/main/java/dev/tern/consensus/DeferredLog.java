package dev.tern.consensus;

import dev.tern.consensus.Rejection.Kind;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A log for those who must be built before it: its own state machine, and the ports at which its
 * witnesses call. Until {@link #startAs}, it answers as a member that is starting: it is not ready,
 * vouches for nothing and refuses requests.
 */
public final class DeferredLog<R> implements ReplicatedLog<R> {
  private final CompletableFuture<ReplicatedLog<R>> started = new CompletableFuture<>();
  private final Rejection refusal;
  private final LogStatus starting;

  public DeferredLog(String name) {
    refusal = new Rejection(Kind.UNAVAILABLE, name + " is starting");
    starting = new LogStatus(name, "waiting", null, 0, 0, 0, List.of(), refusal.reason());
  }

  /** From now on, every call goes to this log. */
  public void startAs(ReplicatedLog<R> log) {
    started.complete(log);
  }

  private <T> T ask(Function<ReplicatedLog<R>, T> question, T meanwhile) {
    return started.isDone() ? question.apply(started.join()) : meanwhile;
  }

  private <T> CompletableFuture<T> request(Function<ReplicatedLog<R>, CompletableFuture<T>> call) {
    return started.isDone()
        ? call.apply(started.join())
        : CompletableFuture.failedFuture(new RejectedException(refusal));
  }

  private void onceStarted(Consumer<ReplicatedLog<R>> task) {
    if (started.isDone()) {
      task.accept(started.join());
    } else {
      started.thenAccept(task);
    }
  }

  @Override
  public void propose(byte[] command, boolean urgent, Consumer<Outcome<R>> done) {
    if (started.isDone()) {
      started.join().propose(command, urgent, done);
    } else {
      done.accept(new Outcome.Refused<>(refusal));
    }
  }

  @Override
  public CompletableFuture<Void> stragglersArrived() {
    return request(ReplicatedLog::stragglersArrived);
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return request(ReplicatedLog::readBarrier);
  }

  @Override
  public CompletableFuture<Void> witnessBarrier(boolean urgent) {
    return request(it -> it.witnessBarrier(urgent));
  }

  /** Tasks that come before the start wait for it, and then run in any order. */
  @Override
  public Executor applyThread() {
    return task -> onceStarted(log -> log.applyThread().execute(task));
  }

  @Override
  public boolean ready() {
    return ask(ReplicatedLog::ready, false);
  }

  @Override
  public boolean restartsWithAll() {
    return ask(ReplicatedLog::restartsWithAll, false);
  }

  @Override
  public long trailsNanos() {
    return ask(ReplicatedLog::trailsNanos, 0L);
  }

  @Override
  public boolean leads() {
    return ask(ReplicatedLog::leads, false);
  }

  @Override
  public LogStatus status() {
    return ask(ReplicatedLog::status, starting);
  }

  @Override
  public List<Member> voters() {
    return ask(ReplicatedLog::voters, List.of());
  }

  @Override
  public CompletableFuture<Void> changeMembers(Set<String> wanted, Runnable beforeEachStep) {
    return request(log -> log.changeMembers(wanted, beforeEachStep));
  }

  @Override
  public CompletableFuture<StateMachine.Image> backUp() {
    return request(ReplicatedLog::backUp);
  }

  /** The folder may hold a doubt, so it is in doubt until that has been read. */
  @Override
  public boolean inDoubt() {
    return ask(ReplicatedLog::inDoubt, true);
  }

  @Override
  public boolean witnessed() {
    return ask(ReplicatedLog::witnessed, false);
  }

  @Override
  public @Nullable DiskTrouble diskTrouble() {
    return ask(it -> Optional.ofNullable(it.diskTrouble()), Optional.<DiskTrouble>empty())
        .orElse(null);
  }

  @Override
  public void tellMembers(Supplier<byte[]> note) {
    onceStarted(it -> it.tellMembers(note));
  }

  @Override
  public Optional<byte[]> noteOf(String member, long sinceNanos) {
    return ask(it -> it.noteOf(member, sinceNanos), Optional.empty());
  }

  @Override
  public @Nullable String lackOfRoom() {
    return ask(it -> Optional.ofNullable(it.lackOfRoom()), Optional.<String>empty()).orElse(null);
  }

  @Override
  public long spareBytes() {
    return ask(ReplicatedLog::spareBytes, Long.MAX_VALUE / 2);
  }

  @Override
  public long era() {
    return ask(ReplicatedLog::era, 0L);
  }

  @Override
  public void doubt(long era, String evidence, boolean corroborated) {
    onceStarted(log -> log.doubt(era, evidence, corroborated));
  }

  @Override
  public CompletableFuture<Void> trustDisk() {
    return request(ReplicatedLog::trustDisk);
  }

  @Override
  public void close() {
    onceStarted(ReplicatedLog::close);
  }
}
