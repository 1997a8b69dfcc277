package dev.tern.confirm.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Loop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Gives the one verdict on whether a switch is out of reach. A replica that has lost both a switch
 * and its twin may be cut off itself, and so may this member. Its word then counts only while a
 * majority says that no chassis controller is at work which this member does not hear.
 */
public final class AbsenceJudge {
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

  AbsenceJudge(Tiers tiers) {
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

  /** Whether a wait may leave the switch out. */
  boolean away(int switchKey) {
    return verdict(switchKey, LaggingSwitch::contact) == Presence.AWAY;
  }

  /** The verdicts on the switches that some replica does not reach. */
  public Int2ObjectMap<Presence> disputed() {
    var verdicts = new Int2ObjectOpenHashMap<Presence>();
    tiers
        .all()
        .flatMap(Tiers::heard)
        .flatMap(voice -> voice.view().lagging().stream())
        .filter(entry -> entry.contact() != Contact.REACHED)
        .forEach(
            entry ->
                verdicts.computeIfAbsent(
                    entry.key(), (int key) -> verdict(key, LaggingSwitch::contact)));
    return verdicts;
  }

  /** A replica that is behind still has its connections, if it knows where the switch is. */
  private Presence verdict(int switchKey, Function<LaggingSwitch, Contact> contactOf) {
    boolean open = false;
    boolean lost = false;
    for (Voice voice : tiers.informed(switchKey)) {
      LaggingSwitch entry = voice.view().lagging(switchKey);
      Contact contact = entry == null ? Contact.REACHED : contactOf.apply(entry);
      if (contact == Contact.REACHED) {
        return Presence.REACHED;
      }
      open |= contact.open();
      lost |= contact.lost();
    }
    boolean alone = false;
    for (Tier tier : tiers.each()) {
      alone |= mayMissTwin(tier.owner(switchKey), switchKey);
    }
    return lost && !open && (!alone || missesNobody) ? Presence.AWAY : Presence.UNKNOWN;
  }

  private static boolean mayMissTwin(Replicas replicas, int switchKey) {
    int witnesses = 0;
    for (Voice voice : replicas.plausible) {
      if (voice.view().fresh()) {
        LaggingSwitch entry = voice.view().lagging(switchKey);
        witnesses += entry != null && entry.contact() == Contact.LOST_BY_BOTH ? 2 : 1;
      }
    }
    return witnesses < 2;
  }

  public void tick(Loop loop) {
    long now = loop.nanoTime();
    if (Math.abs(now - reviewedAt) < REVIEW_NANOS) {
      return;
    }
    review(now);
    boolean due = !missesNobody || now - askedAt >= ASK_AGAIN_NANOS;
    if (!asking && due && hasLoneWitness()) {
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
  private boolean hasLoneWitness() {
    boolean mixed = tiers.each().size() > 1;
    return tiers.all().anyMatch(AbsenceJudge::thin)
        && tiers
            .all()
            .filter(replicas -> mixed || thin(replicas))
            .flatMap(Tiers::heard)
            .flatMap(voice -> voice.view().lagging().stream())
            .anyMatch(entry -> entry.contact() != Contact.REACHED);
  }

  private static boolean thin(Replicas replicas) {
    return Tiers.heard(replicas).filter(voice -> voice.view().prompt()).count() < 2;
  }
}
