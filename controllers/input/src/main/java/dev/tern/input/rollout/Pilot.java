package dev.tern.input.rollout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.Release;
import dev.tern.input.http.ApiException;
import dev.tern.model.Switch;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.Rollout.Phase;
import dev.tern.node.map.Rollout.Wave;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides each step of a {@link Rollout}. It keeps only how long things have been as they are, so
 * any member can go on from the last step, and at worst waits once more. It takes a tier for gone
 * or failed only on a majority's word. One thread calls {@link #review} at a time.
 */
final class Pilot {
  static final String BY_OPERATOR = "an operator said so";

  /** Chassis nodes pass on a rollout that the log has lost as soon as they have linked. */
  private static final long BEGIN_NANOS = MILLISECONDS.toNanos(400);

  /** Long enough for a restart, and leaves half of the time in which a change is installed. */
  private static final long TIER_LOST_NANOS = SECONDS.toNanos(5);

  /** A table that has just changed hands is in doubt for a moment. */
  private static final long UNSOUND_NANOS = SECONDS.toNanos(2);

  private enum Spell {
    NEW_RELEASE,
    ONE_RELEASE,
    NEW_TIER_FAILED,
    UNSOUND,
    SOUND
  }

  /** The spell of one switch that only the old tier reaches. */
  private record Stranded(int key) {}

  private static final long NO_PROOF = -1;

  private final long settleNanos;
  private Map<Object, Long> since = new HashMap<>();
  private Map<Object, Long> ongoing = new HashMap<>();

  /** The group that the new tier is to install before the next step, as of the last two reviews. */
  private long proof = NO_PROOF;

  private long earlierProof = NO_PROOF;

  /** The last group that the new tier was seen to have installed while it was behind. */
  private long furthest;

  /** Those of the wave that have been seen with the new rules. */
  private final Set<Integer> taken = new HashSet<>();

  private @Nullable Rollout reviewed;
  private long now;

  Pilot(long settleNanos) {
    this.settleNanos = settleNanos;
  }

  /** Whether there is nothing to decide, so that no {@link Scene} is needed. */
  static boolean atRest(@Nullable Rollout rollout, List<Release> releases) {
    return releases.isEmpty()
        || (releases.size() == 1
            && (rollout == null || !rollout.open())
            && !lacksSwitches(rollout, releases.getFirst()));
  }

  private static boolean lacksSwitches(@Nullable Rollout rollout, Release only) {
    if (only.rules() < Rollout.FIRST_RULES) {
      return false;
    } else if (rollout == null) {
      return only.entries().values().stream().anyMatch(LaggingSwitch::ofAnotherRelease);
    }
    return rollout.open()
        || only.rules() != (rollout.phase() == Phase.DONE ? rollout.to() : rollout.from());
  }

  /** What this member saw before now counts no more. */
  void forget() {
    ongoing.clear();
    proof = NO_PROOF;
  }

  /** The next step, or the same rollout if none is due. */
  @Nullable Rollout review(@Nullable Rollout rollout, Scene scene, long nowNanos) {
    if (rollout != null && rollout.newerThan(reviewed)) {
      reviewed = rollout;
      taken.clear();
      forget();
    }
    now = nowNanos;
    since = ongoing;
    ongoing = new HashMap<>();
    earlierProof = proof;
    proof = NO_PROOF;
    Rollout next = byReleasesHeard(rollout, scene);
    if (next != null || rollout == null) {
      return next;
    }
    next = byNewTier(rollout, scene);
    if (next != null) {
      return next;
    }
    Release fresh = scene.release(rollout.to());
    return rollout.phase() == Phase.FORWARD && fresh != null && fresh.works()
        ? byWave(rollout, fresh, scene)
        : rollout;
  }

  /** Whether the next step waits for a group to be saved, and none has come by itself. */
  boolean wantsGroup(Scene scene) {
    return proof == earlierProof && proof > scene.group();
  }

  /** Call it in each review in which the spell holds. */
  private boolean lasted(Object spell, long nanos) {
    long began = since.getOrDefault(spell, now);
    ongoing.put(spell, began);
    return now - began >= nanos;
  }

  /**
   * Whether the tier has installed a group that was saved since this was first asked. In a quiet
   * cluster, one that hears nothing looks as well as any other. Call it in each review until then.
   */
  private boolean proved(Release fresh, Collection<Integer> switches, Scene scene) {
    if (scene.switches().isEmpty()) {
      return true;
    }
    proof = earlierProof == NO_PROOF ? scene.group() + 1 : earlierProof;
    return fresh.confirmed() >= proof
        && switches.stream().allMatch(key -> fresh.hasInstalled(key, proof));
  }

  /** A rollout begins when a newer release comes, and ends when one release is left. */
  private @Nullable Rollout byReleasesHeard(@Nullable Rollout rollout, Scene scene) {
    List<Release> heard = scene.releases();
    Release newest = heard.getLast();
    int rules = newest.rules();
    if (heard.size() > 1) {
      boolean news = rollout == null || rules > rollout.to();
      return news && lasted(Spell.NEW_RELEASE, BEGIN_NANOS) ? begin(rollout, scene) : null;
    } else if (!newest.works()
        || !lacksSwitches(rollout, newest)
        || !scene.others().hearsNothingBut(rules)
        || (rollout != null && rules == rollout.from() && mayGoBack(rollout, scene))) {
      return null;
    }
    boolean oldTierLost = lasted(Spell.ONE_RELEASE, TIER_LOST_NANOS);
    if (rollout != null && rules == rollout.to()) {
      return !rollout.stopped() && oldTierLost && proved(newest, List.of(), scene)
          ? rollout.done()
          : null;
    }
    return oldTierLost || newest.nodes().stream().allMatch(scene.mapped())
        ? Rollout.begin(rollout, scene.group(), rules, rules)
        : null;
  }

  /** Stops it if the new tier has failed, while the old one could do the work. */
  private @Nullable Rollout byNewTier(Rollout rollout, Scene scene) {
    Release old = scene.release(rollout.from());
    Release fresh = scene.release(rollout.to());
    if (old == null
        || !old.current()
        || !(rollout.phase() == Phase.FORWARD || mayGoBack(rollout, scene))
        || !scene.others().findsUnfit(rollout.to())) {
      return null;
    } else if (rollout.phase() == Phase.FORWARD && rollout.wave().number() == 0) {
      return fresh == null
              && scene.others().hearsNothingOf(rollout.to())
              && lasted(Spell.NEW_TIER_FAILED, TIER_LOST_NANOS)
          ? Rollout.begin(rollout, scene.group(), old.rules(), old.rules())
          : null;
    } else if (fresh == null || !fresh.current()) {
      // One that only trails is under load, which admission answers.
      boolean movesOn = fresh != null && fresh.confirmed() > furthest;
      furthest = fresh == null ? furthest : Math.max(furthest, fresh.confirmed());
      return !movesOn && lasted(Spell.NEW_TIER_FAILED, TIER_LOST_NANOS)
          ? rollout.stop("no replica of some shard of the new tier is at work")
          : null;
    }
    Set<Integer> lost = new HashSet<>(Soundness.stranded(rollout, old, fresh));
    lost.removeIf(key -> !lasted(new Stranded(key), TIER_LOST_NANOS));
    return scene.among(lost).stream()
        .findFirst()
        .map(first -> rollout.stop("the new tier cannot reach " + first.name()))
        .orElse(null);
  }

  private static Rollout begin(@Nullable Rollout last, Scene scene) {
    List<Release> heard = scene.releases();
    int newest = heard.getLast().rules();
    if (heard.stream().filter(scene::inMap).map(Release::rules).toList().equals(List.of(newest))) {
      return Rollout.begin(last, scene.group(), newest, newest); // The older tier is the newcomer.
    }
    int held = last == null ? 0 : last.phase() == Phase.DONE ? last.to() : last.from();
    int from = held < newest && scene.release(held) != null ? held : heard.getFirst().rules();
    return Rollout.begin(last, scene.group(), from, newest);
  }

  private Rollout byWave(Rollout rollout, Release fresh, Scene scene) {
    Wave wave = rollout.wave();
    Release old = scene.release(rollout.from());
    if (wave.number() == 0) {
      if (rollout.step() == 0 && old != null && holdsAnyOf(old, fresh, scene)) {
        return rollout.stop(
            "some switches have the new rules, by a rollout that has left no record");
      }
      return fresh.current() && anyWritable(scene, _ -> true) && proved(fresh, List.of(), scene)
          ? onward(rollout, scene)
          : rollout;
    }
    String flaw = Soundness.flaw(wave, fresh, scene);
    if (flaw != null) {
      return lasted(Spell.UNSOUND, UNSOUND_NANOS) ? rollout.stop(flaw) : rollout;
    }
    wave.switches().stream().filter(fresh::holds).forEach(taken::add);
    List<Integer> writable =
        scene.among(wave.switches()).stream()
            .map(Switch::key)
            .filter(key -> !scene.unwritable().contains(key))
            .toList();
    List<Integer> awaited =
        wave.hurried() ? writable.stream().filter(scene::isGateway).toList() : writable;
    boolean passed =
        taken.containsAll(awaited)
            && (wave.hurried()
                || (anyWritable(scene, fresh::holds) && lasted(Spell.SOUND, settleNanos)))
            && proved(fresh, awaited, scene)
            && (old == null
                || Soundness.stranded(rollout, old, fresh).stream().noneMatch(awaited::contains));
    return passed ? onward(rollout, scene) : rollout;
  }

  /** A wave waits for no switch that is away, but with all away it would show nothing. */
  private static boolean anyWritable(Scene scene, IntPredicate test) {
    return scene.switches().isEmpty()
        || scene.switches().stream()
            .anyMatch(it -> !scene.unwritable().contains(it.key()) && test.test(it.key()));
  }

  private static boolean holdsAnyOf(Release old, Release fresh, Scene scene) {
    return scene.switches().stream().anyMatch(it -> old.leaves(it.key()) && fresh.holds(it.key()));
  }

  /** A tier that takes no switch back has lost for good those that the new one has already. */
  private static Rollout onward(Rollout rollout, Scene scene) {
    Release fresh = scene.release(rollout.to());
    var moved = new HashSet<>(rollout.moved());
    if (!rollout.reversible() && fresh != null) {
      scene.switches().stream().map(Switch::key).filter(fresh::holds).forEach(moved::add);
    }
    Wave next = new Waves(scene).after(rollout.wave().number(), moved);
    return next == null ? rollout.done() : rollout.with(moved, next);
  }

  /** The way back closes when the input controllers have taken the new tier for their own. */
  static boolean mayGoBack(Rollout rollout, Scene scene) {
    Release old = scene.release(rollout.from());
    return rollout.reversible()
        && (rollout.phase() == Phase.FORWARD
            || (rollout.phase() == Phase.DONE
                && rollout.from() != rollout.to()
                && old != null
                && scene.inMap(old)));
  }

  /**
   * What {@code tern rollout next} makes of it.
   *
   * @param seenWave the wave that the operator means, so that a repeated request skips no other
   */
  static Rollout next(@Nullable Rollout rollout, @Nullable Integer seenWave, Scene scene) {
    if (rollout == null) {
      throw noRollout();
    } else if (rollout.phase() == Phase.DONE
        || (seenWave != null && seenWave != shownWave(rollout))) {
      return rollout;
    } else if (rollout.phase() == Phase.FORWARD) {
      return rollout.wave().number() == 0 || rollout.wave().hurried() ? rollout : rollout.hurried();
    } else if (rollout.phase() == Phase.HALTED) {
      return onward(rollout, scene);
    } else if (scene.releases().stream().noneMatch(each -> each.rules() > rollout.from())) {
      requireThat(scene.others().hearsNothingBut(rollout.from()));
      throw new Refusal(Problem.Code.CONFLICT, "no tier with newer rules runs; start one first");
    }
    int newest = scene.releases().getLast().rules();
    return Rollout.begin(rollout, scene.group(), rollout.from(), newest).again();
  }

  /** It is 0 after going back, so that a repeated {@link #next} does not hurry the first wave. */
  static int shownWave(Rollout rollout) {
    return rollout.phase() == Phase.BACK ? 0 : rollout.wave().number();
  }

  /** What {@code tern rollout back} makes of it. */
  static Rollout back(@Nullable Rollout rollout, Scene scene) {
    if (rollout == null || rollout.from() == rollout.to()) {
      throw noRollout();
    } else if (rollout.stopped()) {
      return rollout.again(); // An earlier 'next' that got no answer must not come after this.
    } else if (rollout.phase() == Phase.DONE && !mayGoBack(rollout, scene)) {
      requireThat(
          !rollout.reversible()
              || scene.release(rollout.from()) != null
              || scene.others().hearsNothingOf(rollout.from()));
      throw new Refusal(
          Problem.Code.CONFLICT,
          rollout.reversible()
              ? "the rollout is over, and the old tier has been retired"
              : "the rollout is over, and a tier of release 0.7.0 takes no switch back");
    }
    return rollout.stop(BY_OPERATOR);
  }

  private static void requireThat(boolean missesNoTier) {
    if (!missesNoTier) {
      throw new ApiException(503, "this input controller may miss a tier that runs; ask another");
    }
  }

  private static Refusal noRollout() {
    return new Refusal(
        Problem.Code.CONFLICT,
        "there is no rollout; one begins when a tier with newer rules starts");
  }
}
