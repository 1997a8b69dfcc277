package dev.tern.chassis.drive;

import dev.tern.node.Loop;
import java.util.ArrayList;
import java.util.List;

/** Tasks that one loop gathers for another, so that any number of them cost one wake-up. */
final class Mailbox {
  private final Loop receiver;
  private List<Runnable> tasks = new ArrayList<>();

  Mailbox(Loop receiver) {
    this.receiver = receiver;
  }

  void add(Runnable task) {
    tasks.add(task);
  }

  /** Has the receiver run the tasks in order, between two more and with nothing else. */
  void send(Runnable first, Runnable last) {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>();
    receiver.execute(
        () -> {
          first.run();
          for (int i = 0; i < batch.size(); i++) {
            batch.get(i).run();
          }
          last.run();
        });
  }
}
