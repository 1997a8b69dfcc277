package dev.tern.confirm.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Loop;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Tells which switches are known to be out of reach. A replica that has lost both a switch and its
 * twin may be cut off itself, and so may this member. Its word then counts only while a majority
 * says that no chassis controller is at work which this member does not hear.
 */
public final class Absences {
  /** Asks the other controllers which chassis controllers they hear. */
  public interface Inquiry {
    /** Answers once, on any thread, and with nothing unless a majority has answered. */
    void ask(Consumer<Optional<Set<String>>> answer);
  }

  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(250);

  /** An answer counts for this long from its question. */
  private static final long VALID_NANOS = SECONDS.toNanos(2);

  private final Tiers tiers;
  private volatile Inquiry inquiry = answer -> answer.accept(Optional.of(Set.of()));
  private volatile Set<String> heardHere = Set.of();
  private Optional<Set<String>> heardElsewhere = Optional.empty();
  private long reviewedAt;
  private long askedAt;
  private boolean asking;
  private boolean missesNobody;

  Absences(Tiers tiers) {
    this.tiers = tiers;
  }

  /** Until this is called, the member is taken to be the only one. */
  public void inquireBy(Inquiry others) {
    inquiry = others;
  }

  /** The chassis controllers that have reported within a second. Any thread may call this. */
  public Set<String> heardHere() {
    return heardHere;
  }

  /** Whether a replica has lost the switch, and it is known that none reaches it. */
  boolean away(int switchKey) {
    boolean away = false;
    for (Tier tier : tiers.each()) {
      boolean lost = false;
      int witnesses = 0;
      for (Voice voice : tier.owner(switchKey).plausible) {
        if (voice.view().fresh()) {
          LaggingSwitch entry = voice.view().lagging(switchKey);
          if (entry == null || entry.contact() == Contact.REACHED) {
            return false;
          }
          lost |= entry.contact().lost();
          witnesses += entry.contact() == Contact.LOST_BY_BOTH ? 2 : 1;
        }
      }
      away |= lost && (witnesses > 1 || missesNobody);
    }
    return away;
  }

  public void tick(Loop loop) {
    long now = loop.nanoTime();
    if (Math.abs(now - reviewedAt) < REVIEW_NANOS) {
      return;
    }
    review(now);
    boolean due = !missesNobody || now - askedAt >= ASK_AGAIN_NANOS;
    if (!asking && due && tiers.all().anyMatch(Absences::hasLoneWitness)) {
      asking = true;
      inquiry.ask(
          answer ->
              loop.execute(
                  () -> {
                    asking = false;
                    askedAt = now;
                    heardElsewhere = answer;
                    review(loop.nanoTime());
                  }));
    }
  }

  private void review(long now) {
    reviewedAt = now;
    heardHere =
        tiers.voices().stream()
            .filter(voice -> voice.view().fresh())
            .map(voice -> voice.link().node())
            .collect(Collectors.toUnmodifiableSet());
    missesNobody =
        heardElsewhere.filter(heardHere::containsAll).isPresent() && now - askedAt < VALID_NANOS;
  }

  /** The question is asked before the twin is given up, since a silent member delays the answer. */
  private static boolean hasLoneWitness(Replicas replicas) {
    List<Voice> heard = Tiers.heard(replicas).filter(voice -> voice.view().prompt()).toList();
    return heard.size() == 1
        && heard.getFirst().view().lagging().stream()
            .anyMatch(entry -> entry.contact() != Contact.REACHED);
  }
}
