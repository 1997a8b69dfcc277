package dev.tern.input.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.schema.Access;
import dev.tern.input.Groups;
import dev.tern.input.event.Followers.Watch;
import dev.tern.model.Resource;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FollowersTest {
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicLong installed = new AtomicLong(99);
  private final Groups groups = new Groups(1 << 20, nanos::get);
  private final AtomicBoolean ready = new AtomicBoolean(true);
  private final Followers followers =
      new Followers(
          groups.history, new ConfigMachine()::upPorts, ready::get, installed::get, Runnable::run);

  private Watch watch(int tenant) {
    return followers.watch(
        new FollowerFilter(new Access(tenant, "", Access.Role.TENANT, ""), Resource.NO_KEY));
  }

  @Test
  void onlyItsOwnNewsWakeAReaderWhichSkipsWhatItSleptThrough() {
    Watch first = watch(1);
    Watch second = watch(2);
    Watch idle = watch(9);
    groups.add("1");
    assertThat(first.woken().join().group()).isEqualTo(1);
    assertThat(second.woken()).isNotDone();
    groups.add("2");
    assertThat(second.woken().join().group()).isEqualTo(2);
    assertThat(idle.woken()).isNotDone();
    followers.wake(idle);
    assertThat(idle.woken().join().group()).isEqualTo(3);
  }

  @Test
  void theFollowerOfASwitchSleepsThroughChangesThatMoveNoPort() {
    Watch ofAll = followers.watch(new FollowerFilter(Access.OPERATOR, Resource.NO_KEY));
    Watch ofOne = followers.watch(new FollowerFilter(Access.OPERATOR, 7));
    groups.add("1");
    assertThat(ofAll.woken().join().group()).isEqualTo(1);
    followers.wake(ofOne);
    assertThat(ofOne.woken().join().group()).isEqualTo(2);
  }

  @Test
  void aChangeWakesItsReadersOnceItIsInstalledOrLate() {
    installed.set(0);
    Watch first = watch(1);
    Watch second = watch(2);
    groups.add("1");
    groups.add("2");
    installed.set(1);
    assertThat(first.woken().join().group()).isEqualTo(1);
    assertThat(watch(9).from().group()).isEqualTo(2);
    assertThat(second.woken()).isNotDone();
    nanos.set(100_000_000);
    assertThat(second.woken().join().group()).isEqualTo(2);
  }

  @Test
  void aNodeThatMayLackChangesWakesEveryone() {
    Watch idle = watch(9);
    ready.set(false);
    assertThat(idle.woken().join()).isEqualTo(idle.from());
  }
}
