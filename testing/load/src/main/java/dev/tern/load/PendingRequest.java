package dev.tern.load;

import dev.tern.load.Exchange.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A change or a read on its way. {@link Courier} owns its state. */
final class PendingRequest {
  final String path;
  final @Nullable String key;
  final @Nullable String body;
  final String tenant;
  final long scheduledUs;
  final long giveUpUs;

  /** Told once, with the deciding answer, or null on giving up. */
  final Consumer<@Nullable Attempt> onOutcome;

  final List<Attempt> attempts = new ArrayList<>(1);
  final BitSet awaitedNodes = new BitSet();
  long lastSentUs;
  long retryAtUs;
  boolean decided;

  /** The load cannot go on without it, so no 429 is final. */
  boolean needed;

  PendingRequest(
      String path,
      @Nullable String key,
      @Nullable String body,
      String tenant,
      long scheduledUs,
      long giveUpUs,
      Consumer<@Nullable Attempt> onOutcome) {
    this.path = path;
    this.key = key;
    this.body = body;
    this.tenant = tenant;
    this.scheduledUs = scheduledUs;
    this.giveUpUs = giveUpUs;
    this.onOutcome = onOutcome;
  }

  /** Whether it got a 429, and no sending of it can still be saved. */
  boolean surelyRefused() {
    return awaitedNodes.isEmpty()
        && attempts.stream().noneMatch(Attempt::outcomeUnknown)
        && attempts.stream().anyMatch(attempt -> attempt.status() == 429);
  }

  Exchange exchange() {
    return new Exchange(path, key, body, tenant, scheduledUs, attempts);
  }

  static String failure(Exchange exchange) {
    if (exchange.attempts().isEmpty()) {
      return exchange.key() + " was never sent: too many changes were unanswered";
    }
    Attempt last = exchange.attempts().getLast();
    return exchange.key() + " got " + last.status() + " " + last.answer();
  }
}
