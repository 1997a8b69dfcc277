package dev.tern.consensus.gate;

import java.util.HashMap;
import java.util.Map;

/**
 * Makes one name one voter. The {@link RestartGate} bounds what a member's former self has
 * promised, which holds only if that self has ended. It may merely hang, and wake later.
 *
 * <p>So a process whose gate is shut begins a new life, with a higher number. A peer saves that
 * number before it answers, refuses lower ones from then on, and tells the others before it next
 * votes or acknowledges. Any majority with the former self includes a peer that took part in the
 * proof. A process whose note vouches for its disk carries on that disk's life. Used from one
 * thread.
 */
public final class MemberLives {
  /** The member whose lives these are. */
  public interface Effects {
    /** A life above this one, which no other process draws. */
    long lifeAbove(long life);

    /** Whether the life began before this process did. Either answer is safe. */
    boolean beganEarlier(long life);

    /** The note must not vouch for the disk until the gate has opened again. */
    void doubtNote();

    void saveLives(Map<String, Long> lives);
  }

  private final String self;
  private final RestartGate gate;
  private final Effects effects;
  private final long lifeOfFolder;
  private Map<String, Long> known;
  private volatile boolean superseded;

  /** Call before the gate starts, and before any peer is heard. */
  public MemberLives(String self, Map<String, Long> saved, RestartGate gate, Effects effects) {
    this.self = self;
    this.gate = gate;
    this.effects = effects;
    known = Map.copyOf(saved);
    lifeOfFolder = of(self);
    if (gate.state() == RestartGate.State.SHUT) {
      beginAbove(of(self));
    }
  }

  /** This process's own life, and the highest of each other name. */
  public Map<String, Long> known() {
    return known;
  }

  public long of(String name) {
    return known.getOrDefault(name, 0L);
  }

  /** The life whose place this process means to take; its own, once it has proof. */
  public long succeeds() {
    return lacksProof() ? lifeOfFolder : of(self);
  }

  public boolean lacksProof() {
    return gate.state() == RestartGate.State.SHUT;
  }

  /** Whether a later process has this one's name. It must then take no part. For any thread. */
  public boolean superseded() {
    return superseded;
  }

  /** Whether the process that has this life may be heard under this name. */
  public boolean admits(String name, long life) {
    return !superseded && life >= of(name);
  }

  /** Takes what a peer knows. Afterwards, answers to a former life of its own count no more. */
  public void learn(Map<String, Long> theirs) {
    theirs.forEach(
        (name, life) -> {
          if (life <= of(name) || superseded) {
            return;
          }
          if (!name.equals(self)) {
            save(name, life);
            return;
          }
          if (mayBeOver(life)) {
            gate.shut();
          }
          if (gate.state() == RestartGate.State.SHUT) {
            beginAbove(life);
            gate.askAnew();
          } else {
            superseded = true;
            effects.doubtNote();
          }
        });
  }

  /**
   * Takes only what a peer knows of this member's name, and only without proof. A life that was
   * drawn by a slow clock would otherwise make every disk that knows the former one seem to have
   * met a rival.
   */
  public void outbid(Map<String, Long> theirs) {
    if (lacksProof()) {
      learn(Map.of(self, theirs.getOrDefault(self, 0L)));
    }
  }

  /** Whether to learn of this later life under its own name would be the end of this process. */
  public boolean wouldYieldTo(long life) {
    return !lacksProof() && !mayBeOver(life);
  }

  /** A release without lives has filled this folder, maybe since that life ended. */
  private boolean mayBeOver(long life) {
    return of(self) == 0 && effects.beganEarlier(life);
  }

  private void beginAbove(long life) {
    effects.doubtNote();
    save(self, effects.lifeAbove(life));
  }

  private void save(String name, long life) {
    Map<String, Long> next = new HashMap<>(known);
    next.put(name, life);
    effects.saveLives(next);
    known = Map.copyOf(next);
  }
}
