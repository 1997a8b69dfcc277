package dev.tern.system.stacks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** A flow's two directions. Its server has port 53. */
record Talk(RawFlow asks, RawFlow answers) {
  static Talk between(int protocol, Vm client, int source, Vm server) {
    return new Talk(
        RawFlow.between(protocol, client, source, server, 53),
        RawFlow.between(protocol, server, 53, client, source));
  }

  /** To the guest's floating IP. */
  static Talk fromOutside(int protocol, Outside outside, Vm vm) {
    return new Talk(
        RawFlow.inward(protocol, outside, 9, vm, Outside.floating(53)),
        RawFlow.outward(protocol, vm, 53, outside, 9));
  }

  Talk reversed() {
    return new Talk(/* asks= */ answers, /* answers= */ asks);
  }

  void isOpen() {
    assertThat(List.of(asks, answers)).allMatch(way -> way.arrives(1));
  }

  void isOpenToFragments() {
    assertThat(List.of(asks, answers)).allMatch(way -> way.arrives(3));
  }

  /** Tries twice, as each direction may teach a switch what lets the other through. */
  void isShut() {
    assertThat(List.of(asks, answers, asks, answers)).noneMatch(RawFlow::passes);
    assertThat(List.of(asks, answers)).allMatch(way -> way.fragmentsPassing() == 0);
  }
}
