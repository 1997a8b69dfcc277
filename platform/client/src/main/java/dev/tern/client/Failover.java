package dev.tern.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.client.CallEffect.Verdict;
import dev.tern.node.http.NotAfter;
import dev.tern.node.http.RepeatedKey;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * One request's tries at the input controllers, run on the caller's thread. A silent controller's
 * try stays open while the next is asked, because a paused controller and a long wait look alike.
 * At most one try is open at each controller, and the first final answer wins. A controller whose
 * answer is arriving is not silent.
 */
final class Failover {
  private static final long ASK_ANOTHER_NANOS = SECONDS.toNanos(1);
  private static final long BETWEEN_ROUNDS_NANOS = MILLISECONDS.toNanos(100);
  private static final long LONGEST_OUTAGE_NANOS = SECONDS.toNanos(60);

  private record Ended(
      int controller, @Nullable HttpResponse<byte[]> response, @Nullable Throwable failure) {}

  private final HttpClient http;
  private final List<HttpRequest> copies;
  private final AtomicInteger lastAnswered;
  private final CallEffect effect;
  private final Proof proof;
  private final String key;
  private final BlockingQueue<Ended> ended;
  private final Map<Integer, Future<?>> open = new HashMap<>();
  private final Map<Integer, String> reasons = new TreeMap<>();
  private final Patience patience;
  private final long silenceNanos;
  private final Arrivals arrivals = new Arrivals();
  private final long startNanos = System.nanoTime();
  private long servedNanos = startNanos;
  private long deadline;
  private String lastReason = "no answer yet";
  private int tries;
  private long nextTryNanos = System.nanoTime();
  private boolean mayHaveArrived;
  private boolean repeats;
  private boolean repeatsOneOfKnownAge;

  /** The wall clock, since it also runs while the machine sleeps. */
  private final InstantSource clock;

  /** No try from before this time can have been applied. */
  private Instant doubtBegan;

  /** Each controller's time when it last called a try late while none was in doubt. */
  private final Map<Integer, Instant> clocks = new HashMap<>();

  /** Those that have called one late since. They may be right, so the deadline stands. */
  private final Set<Integer> calledLate = new HashSet<>();

  /** The time added for an arriving answer. It is taken back once too many have broken off. */
  private long lentNanos;

  private int brokenAnswers;

  /** A refusal of a write that is not kept for its key, and so says nothing of another try. */
  private @Nullable Answer unkept;

  /**
   * {@code copies} has the request as addressed to each controller. The next is asked after so long
   * a {@code silence}.
   */
  Failover(
      HttpClient http,
      List<HttpRequest> copies,
      AtomicInteger lastAnswered,
      CallEffect effect,
      Proof proof,
      String key,
      Patience patience,
      Duration silence,
      InstantSource clock) {
    this.clock = clock;
    this.doubtBegan = clock.instant();
    this.silenceNanos = silence.toNanos();
    this.http = http;
    this.copies = copies;
    this.lastAnswered = lastAnswered;
    this.effect = effect;
    this.proof = proof;
    this.key = key;
    this.patience = patience;
    this.deadline = startNanos + patience.time().toNanos();
    this.ended = new ArrayBlockingQueue<>(copies.size());
  }

  /**
   * A refusal that is {@link Verdict#UNKEPT} stands only once no other try can be applied.
   *
   * @param alsoUnkept picks other refusals for which that holds
   * @param savedEarlier counts the client's writes so far, for the message on giving up
   * @param repeatedKey see {@link TernClient#repeats}
   */
  Answer run(
      Predicate<Answer> alsoUnkept, AtomicInteger savedEarlier, @Nullable RepeatedKey repeatedKey) {
    int first = lastAnswered.get();
    repeats = repeatedKey != null;
    // Once that change is answered, the later ones have ages of their own.
    Instant since = repeatedKey == null || savedEarlier.get() > 0 ? null : repeatedKey.since();
    repeatsOneOfKnownAge = since != null;
    if (since != null && since.isBefore(doubtBegan)) {
      doubtBegan = since;
    }
    try {
      for (long now = System.nanoTime(); now - deadline < 0; now = System.nanoTime()) {
        if (unkept != null && open.isEmpty()) {
          boolean keyLookedUp = unkept.isTerns() && unkept.status() != 401;
          if (mayHaveArrived || (repeatedKey != null && !keyLookedUp)) {
            break;
          }
          return unkept;
        } else if (unkept != null) {
          nextTryNanos = deadline;
        } else if (now - nextTryNanos >= 0) {
          if (onlyAddsDoubt(now)) {
            break;
          }
          if (!keyMayBeForgotten()) {
            ask((first + tries++) % copies.size());
          } else if (open.isEmpty()) {
            break;
          } else {
            nextTryNanos = now + BETWEEN_ROUNDS_NANOS;
          }
        }
        long nanos = Math.min(nextTryNanos - now, deadline - now);
        Ended next = ended.poll(Math.min(nanos, ASK_ANOTHER_NANOS), NANOSECONDS);
        if (next == null) {
          arrivals.lastNanos().ifPresent(this::heard);
          tell(0);
        }
        Answer answer = next == null ? null : finalAnswer(next, alsoUnkept);
        if (answer != null) {
          return answer;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      open.values().forEach(attempt -> attempt.cancel(true));
    }
    throw unavailable(savedEarlier.get(), repeatedKey);
  }

  /** An earlier request under the same key may still be applied. Call it before {@link #run}. */
  void followsOneInDoubt(Instant since) {
    mayHaveArrived = true;
    doubtBegan = since;
  }

  Instant doubtBegan() {
    return doubtBegan;
  }

  /** Another try could then be applied a second time. */
  private boolean keyMayBeForgotten() {
    return effect == CallEffect.ONCE
        && (repeats || leftOneInDoubt())
        && (calledLate.size() == copies.size()
            || clock.instant().isAfter(doubtBegan.plus(RepeatedKey.LIFE)));
  }

  /** Whether a try other than the one that was answered may still be applied. */
  boolean leftOneInDoubt() {
    return mayHaveArrived || !open.isEmpty();
  }

  /** A write's try that the deadline cuts short turns "not applied" into "may have been". */
  private boolean onlyAddsDoubt(long now) {
    long forAnAnswer = Math.min(ASK_ANOTHER_NANOS, patience.time().toNanos() / 3);
    return effect != CallEffect.NONE
        && tries >= copies.size()
        && !leftOneInDoubt()
        && deadline - now < forAnAnswer;
  }

  private void heard(long nanos) {
    if (!open.isEmpty() && nanos + silenceNanos - nextTryNanos > 0) {
      nextTryNanos = nanos + silenceNanos;
      lastReason = "the answer is arriving";
      if (patience.obedient()) {
        long more = Math.max(0, nanos + patience.time().toNanos() - deadline);
        deadline += more;
        lentNanos += more;
      }
    }
  }

  private void ask(int controller) {
    if (open.containsKey(controller)) {
      nextTryNanos = System.nanoTime() + BETWEEN_ROUNDS_NANOS;
      return;
    }
    if (!repeats && !leftOneInDoubt()) {
      doubtBegan = clock.instant();
    }
    var attempt = http.sendAsync(dated(controller), arrivals);
    open.put(controller, attempt);
    reasons.putIfAbsent(controller, "no answer");
    attempt.whenComplete(
        (response, failure) -> ended.add(new Ended(controller, response, failure)));
    nextTryNanos = System.nanoTime() + silenceNanos;
  }

  /** A client cannot call back a try that a proxy holds, so the controller must know its age. */
  private HttpRequest dated(int controller) {
    if (effect != CallEffect.ONCE) {
      return copies.get(controller);
    }
    Instant end =
        Collections.max(List.of(doubtBegan, clocks.getOrDefault(controller, doubtBegan)))
            .plus(RepeatedKey.LIFE);
    return HttpRequest.newBuilder(copies.get(controller), (_, _) -> true)
        .header(NotAfter.HEADER, end.toString())
        .build();
  }

  /** The answer, or null after noting why the request must be sent again, and when. */
  private @Nullable Answer finalAnswer(Ended attempt, Predicate<Answer> alsoUnkept) {
    open.remove(attempt.controller);
    long pauseNanos = tries % copies.size() == 0 ? BETWEEN_ROUNDS_NANOS : 0;
    if (attempt.response == null) {
      lastReason = noteFailure(attempt.failure);
      if (lentNanos > 0 && ++brokenAnswers > copies.size() + 1) {
        deadline -= lentNanos;
        lentNanos = 0;
      }
    } else {
      var answer = new Answer(attempt.response.statusCode(), attempt.response.body(), proof);
      Verdict verdict =
          effect != CallEffect.NONE && alsoUnkept.test(answer)
              ? Verdict.UNKEPT
              : effect.judge(answer);
      if (verdict == Verdict.FINAL) {
        lastAnswered.set(attempt.controller);
        return answer;
      }
      if (answer.hasType(NotAfter.PROBLEM) && (repeatsOneOfKnownAge || leftOneInDoubt())) {
        calledLate.add(attempt.controller);
      } else if (answer.hasType(NotAfter.PROBLEM)) {
        calledLate.clear();
        clocks.put(attempt.controller, Instant.parse(answer.problem().path("now").asString()));
      }
      unkept = verdict == Verdict.UNKEPT ? answer : unkept;
      mayHaveArrived |= verdict == Verdict.IN_DOUBT;
      lastReason = answer.detail();
      OptionalLong retryAfter = retryAfterNanos(attempt.response);
      if (answer.status() == 429) {
        pauseNanos = retryAfter.orElse(ASK_ANOTHER_NANOS);
      }
      if (patience.obedient()) {
        retryAfter.ifPresent(nanos -> obey(answer.status(), nanos));
      }
      tell(answer.status());
    }
    reasons.put(attempt.controller, lastReason);
    nextTryNanos = System.nanoTime() + pauseNanos;
    return null;
  }

  /** A proxy may give a date, which counts as no advice. */
  private static OptionalLong retryAfterNanos(HttpResponse<?> response) {
    return response.headers().firstValue("Retry-After").stream()
        .filter(seconds -> seconds.matches("\\d{1,6}"))
        .mapToLong(seconds -> SECONDS.toNanos(Long.parseLong(seconds)))
        .findFirst();
  }

  private void obey(int status, long retryAfterNanos) {
    long now = System.nanoTime();
    long renewed = now + retryAfterNanos + patience.time().toNanos();
    if (status == 429) {
      servedNanos = now;
      deadline = Math.max(deadline, renewed);
    } else if (status == 503) {
      deadline = Math.max(deadline, Math.min(renewed, servedNanos + LONGEST_OUTAGE_NANOS));
    }
  }

  private void tell(int status) {
    var soFar = Duration.ofNanos(System.nanoTime() - startNanos);
    patience.watcher().accept(new Patience.Wait(status, lastReason, soFar));
  }

  private String noteFailure(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
      return "cannot connect";
    }
    if (cause instanceof SSLHandshakeException) {
      return cause.getCause() instanceof CertificateException e
              && e.getCause() instanceof CertPathBuilderException
          ? "TLS failed: its certificate is not from a trusted authority; give the cluster's ca.pem"
          : "TLS failed: " + cause.getMessage();
    }
    mayHaveArrived = true;
    return "the connection broke";
  }

  private UnavailableException unavailable(int savedEarlier, @Nullable RepeatedKey repeatedKey) {
    boolean unknown = repeatedKey != null || (effect != CallEffect.NONE && leftOneInDoubt());
    var message = new StringBuilder("no input controller could serve the request");
    Instant since = null;
    if (unknown && effect == CallEffect.STEPWISE) {
      message.append("; some or all of it may have been done, and it is safe to ask again");
    } else if (keyMayBeForgotten()) {
      message.append("; it may have been applied, too long ago for its key to prevent a repeat");
    } else if (unknown) {
      since = effect == CallEffect.NONE ? null : doubtBegan;
      message
          .append("; it may have been applied, under idempotency key ")
          .append(effect == CallEffect.NONE ? repeatedKey : new RepeatedKey(key, since));
    } else if (effect != CallEffect.NONE) {
      message.append("; this change was not applied");
    }
    if (savedEarlier > 0) {
      message.append("; earlier changes that were saved: ").append(savedEarlier);
    }
    reasons.forEach(
        (controller, reason) ->
            message.append("\n  " + copies.get(controller).uri().getAuthority() + ": " + reason));
    return new UnavailableException(message.toString(), unknown, savedEarlier > 0, since);
  }
}
