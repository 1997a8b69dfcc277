package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.session.Session;
import dev.tern.confirm.report.LaggingSwitch;

/**
 * Settles with the twin's last word which replica drives one switch, and how far its table is
 * trusted.
 */
final class TwinReview {
  /** A switch that is out of reach for this long, with no monitor in place, is read afresh. */
  private static final long BLIND_NANOS = SECONDS.toNanos(1);

  private final SwitchControl control;
  private final DrivingDuty duty;
  private final TableVerification trust;
  private final FlowMonitor monitor;
  private long inSightAt;

  TwinReview(SwitchControl control) {
    this.control = control;
    duty = control.duty;
    trust = control.trust;
    monitor = control.monitor;
  }

  void review() {
    reviewDuty();
    reviewTrust();
    reviewDoubt();
  }

  private void reviewDuty() {
    boolean drove = duty.driving();
    boolean planned = duty.twinsCover(control.partition.twin).vouches();
    duty.review(
        control.session != null && !control.silence.stalled() && !control.waitsForLeader(),
        control.partition.twin,
        control.backlog,
        control.driver);
    if (duty.driving() != drove) {
      control.author = VersionAuthor.UNKNOWN; // The twin has written since, or will.
      control.jobs.changedHands(planned);
      LaggingSwitch twins = duty.twinsEntry();
      if (duty.driving() && twins != null && !twins.spoiled().isEmpty()) {
        trust.foundWrong();
      }
      if (duty.driving()) {
        tookOver(control.partition.twin);
      }
    }
  }

  private void tookOver(TwinWord twin) {
    control.floor.inherit(control.partition.twinsHead);
    // What it has just read of the twin may have lain unread for the whole standstill.
    if (twin.absent() && control.driver.justWoke() && !monitor.inPlace()) {
      trust.nobodyWatched();
    }
  }

  private void reviewTrust() {
    Session session = control.session;
    TwinSwitchState twins = duty.twinsCover(control.partition.twin);
    boolean answers = session != null && !control.silence.stalled();
    if (session != null && monitor.wanted()) {
      if (control.author.anotherRelease() && control.jobs.idle()) {
        monitor.stop(session, null);
      } else if (!duty.driving() && answers && twins.vouches() && !control.jobs.justWroteMuch()) {
        boolean right = trust.checked() || monitor.overlapped(twins);
        monitor.stop(session, monitor.inPlace() && right ? twins : null);
        control.needTicks();
      }
    }
    if (monitor.inPlace() || answers) {
      inSightAt = control.driver.now;
    } else if (control.driver.now - inSightAt > BLIND_NANOS) {
      trust.lostSight();
    }
    boolean vouched = twins.vouches() && control.session != null;
    if (duty.driving() || monitor.wanted()) {
      if (vouched && !trust.vouches() && !trust.wrong()) {
        trust.leftToOthers(true);
      }
    } else if (twins.serves()) {
      trust.leftToOthers(vouched);
      if (vouched) {
        control.floor.forgetSeal();
      }
    }
  }

  /** A table that the twin has listed stays listed when it changes hands, or the twin dies. */
  private void reviewDoubt() {
    LaggingSwitch twins = duty.twinsEntry();
    if (trust.checked()) {
      trust.doubted(false);
    } else if (twins != null && twins.condition() != LaggingSwitch.Condition.SOUND) {
      trust.doubted(trust.doubted() || twins.driven());
    } else if (!duty.driving() && duty.twinsCover(control.partition.twin).vouches()) {
      trust.doubted(false);
    }
  }

  /** What the twin is to be told. */
  TwinSwitchState cover() {
    if (!duty.driving() || control.session == null || control.waitsForLeader()) {
      return duty.cover().drives() ? TwinSwitchState.NONE : duty.cover();
    } else if (control.silence.stalled()) {
      return TwinSwitchState.STALLED;
    }
    return trust.vouches() && monitor.inPlace() ? monitor.vouching() : TwinSwitchState.SERVES;
  }
}
