package dev.tern.chassis.drive;

import dev.tern.chassis.table.Update;
import java.util.Arrays;

/**
 * An update, and those of its switches that are in one {@link SwitchPartition}. The compute loop
 * counts it as in flight until each of them has confirmed it, or is reported as lagging.
 */
final class Delivery implements Runnable {
  final Update update;
  final InFlight.Step step;
  private final SwitchPartition partition;

  // The compute loop fills these in before it hands the delivery over.
  private int[] keys = new int[2];
  private int count;

  // The driver's.
  long takenAt;
  private int waitingFor;

  Delivery(SwitchPartition partition, Update update, InFlight.Step step) {
    this.step = step;
    this.partition = partition;
    this.update = update;
  }

  void addSwitch(int key) {
    if (count == keys.length) {
      keys = Arrays.copyOf(keys, 8 * count);
    }
    keys[count++] = key;
  }

  /** Gives the update to its switches, on the driver's loop. */
  @Override
  public void run() {
    takenAt = partition.driver.now;
    waitingFor = count;
    for (int i = 0; i < count; i++) {
      partition.control(keys[i]).add(this);
    }
  }

  /** One of its switches has confirmed it, or has begun to lag. */
  void release() {
    if (--waitingFor == 0) {
      partition.finished(this);
    }
  }
}
