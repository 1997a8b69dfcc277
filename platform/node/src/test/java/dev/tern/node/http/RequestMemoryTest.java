package dev.tern.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.http.RequestMemory.Lease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  private static final long MIB = 1 << 20;

  private final RequestMemory room = new RequestMemory(128 * MIB);
  private final List<Lease> all = new ArrayList<>();
  private final List<Lease> evicted = new ArrayList<>();

  @AfterEach
  void endAll() {
    all.forEach(Lease::end);
  }

  private Lease lease(int caller) {
    Lease lease = room.lease(evicted::add);
    lease.chargeTo(caller, caller == 0);
    all.add(lease);
    return lease;
  }

  /** Gives the caller's leases, oldest first. */
  private List<Lease> fill(int caller, boolean idle) {
    List<Lease> leases = new ArrayList<>();
    for (Lease next = lease(caller); next.tryHold(8 * MIB); next = lease(caller)) {
      next.idle(idle);
      leases.add(next);
    }
    return leases;
  }

  @Test
  void aCallerFillsOnlyItsShare() {
    List<Lease> held = fill(1, true);
    assertThat(held).hasSize(4);
    assertThat(lease(1).crowded()).isTrue();
    assertThat(held.getFirst().crowded()).isFalse();
    assertThat(lease(2).tryHold(8 * MIB)).isTrue();
    held.getFirst().end();
    assertThat(lease(1).tryHold(8 * MIB)).isTrue();
    assertThat(evicted).isEmpty();
  }

  @Test
  void oneHugeAnswerDoesNotShutItsCallerOut() {
    lease(1).hold(60 * MIB);
    assertThat(lease(1).crowded()).isFalse();
    assertThat(lease(1).tryHold(8 * MIB)).isTrue();
  }

  @Test
  void aFullRoomEndsTheOldestIdleRequestOfALargerHolder() {
    fill(0, true);
    fill(1, false);
    fill(2, false);
    fill(3, false);
    List<Lease> stalled = fill(4, true);
    assertThat(fill(5, false)).hasSize(2);
    assertThat(evicted).isEqualTo(stalled.subList(0, 2));
    lease(6).hold(MIB);
    assertThat(evicted).isEqualTo(stalled.subList(0, 3));
  }

  @Test
  void trustedCallersHaveTheirOwnRoom() {
    for (int caller = 1; caller <= 4; caller++) {
      fill(caller, false);
    }
    assertThat(lease(5).tryHold(MIB)).isFalse();
    assertThat(fill(0, true)).hasSize(16);
  }
}
