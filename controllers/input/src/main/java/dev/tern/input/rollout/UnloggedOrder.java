package dev.tern.input.rollout;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.map.Rollout;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last {@link Rollout}, at a feature level whose log cannot take it. Each member files the
 * newest that it hears of, and offers that to the others. An order counts once a majority has filed
 * it, and only then do chassis nodes hear of it. Thread-safe.
 */
final class UnloggedOrder {
  private static final Logger LOG = LoggerFactory.getLogger(UnloggedOrder.class);
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final OrderFile file;
  private final Executor writer;
  private @Nullable Rollout newest;
  private @Nullable Rollout filed;
  private @Nullable Rollout agreed;

  /** False also if that is not known, as after a restart. */
  private boolean firstOfItsStep;

  private boolean unrivalled;
  private boolean writing;
  private @Nullable Long failedAt;

  UnloggedOrder(OrderFile file, Executor writer) {
    this.file = file;
    this.writer = writer;
    filed = file.read();
    newest = filed;
  }

  /** The newest that a majority is known to have filed. */
  synchronized @Nullable Rollout agreed() {
    return agreed;
  }

  /** Whether no other order of its step can have been agreed, so that none has led to a later. */
  synchronized boolean unrivalled() {
    return unrivalled;
  }

  /** Files and offers it, unless a newer one is known. */
  synchronized void propose(@Nullable Rollout next) {
    if (next != null && next.newerThan(newest)) {
      newest = next;
    }
  }

  /** Whether this member knows of no other order, whether agreed or not. */
  synchronized boolean endsWith(@Nullable Rollout order) {
    return Objects.equals(newest, order);
  }

  /** Whether a majority has filed just what this member takes for {@link #agreed}. */
  synchronized boolean confirmedBy(Poll poll) {
    return endsWith(agreed) && filedByMost(poll);
  }

  private boolean filedByMost(Poll poll) {
    Rollout.Age age = ageOf(newest);
    long others = poll.all().stream().filter(it -> Objects.equals(it.filed(), age)).count();
    return poll.majorityWith(endsWith(filed) ? others : others - 1);
  }

  synchronized void hear(Poll poll, long nowNanos) {
    poll.all().forEach(word -> propose(word.offered()));
    if (filedByMost(poll)) {
      Rollout.Age age = ageOf(newest);
      long others =
          poll.all().stream()
              .filter(it -> it.firstOfItsStep() && Objects.equals(it.filed(), age))
              .count();
      agreed = newest;
      unrivalled = poll.majorityWith(endsWith(filed) && firstOfItsStep ? others : others - 1);
    }
    Rollout unfiled = endsWith(filed) ? null : newest;
    if (unfiled != null && !writing && (failedAt == null || nowNanos - failedAt > RETRY_NANOS)) {
      writing = true;
      writer.execute(() -> write(unfiled, nowNanos));
    }
  }

  private void write(Rollout order, long nowNanos) {
    try {
      file.write(order);
      written(order);
    } catch (IOException e) {
      LOG.warn("cannot save the rollout's last step: {}", e.toString());
      failed(nowNanos);
    }
  }

  private synchronized void written(Rollout order) {
    firstOfItsStep =
        filed == null || filed.began() != order.began() || filed.step() != order.step();
    filed = order;
    failedAt = null;
    writing = false;
  }

  private synchronized void failed(long nowNanos) {
    failedAt = nowNanos;
    writing = false;
  }

  synchronized Word word(Set<Integer> heard, Set<Integer> fit, @Nullable Rollout offered) {
    return new Word(heard, fit, ageOf(filed), firstOfItsStep, offered);
  }

  /** The newest, if one of these members has yet to file it. */
  synchronized @Nullable Rollout offerTo(Poll poll) {
    Rollout.Age age = ageOf(newest);
    return age != null
            && poll.all().stream().anyMatch(it -> it.filed() == null || age.after(it.filed()))
        ? newest
        : null;
  }

  private static Rollout.@Nullable Age ageOf(@Nullable Rollout order) {
    return order == null ? null : order.age();
  }
}
