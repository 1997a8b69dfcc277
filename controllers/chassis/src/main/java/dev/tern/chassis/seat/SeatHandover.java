package dev.tern.chassis.seat;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import dev.tern.chassis.ovsdb.Interface;
import dev.tern.universal.Seat;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The seats that a bundle is about to give to interfaces that did not have them.
 *
 * @param fence stops every chart that gives one of them to another
 */
record SeatHandover(Set<Seat> seats, Fence fence) {
  /** Ends every other interface's request for those seats, and fences out whoever might ask. */
  BridgeTransaction preparation(Bridge bridge) {
    var transaction = new BridgeTransaction(bridge);
    Set<Integer> numbers = seats.stream().map(Seat::number).collect(Collectors.toSet());
    for (Interface each : bridge.interfaces()) {
      if (numbers.contains(each.request())
          && !seats.contains(new Seat(each.request(), each.mark()))) {
        transaction.withdrawRequest(each);
      }
    }
    if (!fence.reachedOn(bridge)) {
      fence.raise(transaction);
    }
    return transaction;
  }
}
