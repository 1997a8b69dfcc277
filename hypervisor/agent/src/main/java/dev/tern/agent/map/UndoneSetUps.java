package dev.tern.agent.map;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.Linux;
import dev.tern.node.Pause;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The user-space datapath makes a new device promiscuous by writing back all the flags that it read
 * earlier. That sets the device down if its owner has set it up meanwhile. This sets it up again.
 *
 * <p>The kernel says which flags each write has changed. One that is meant to set a device down
 * does not also make it promiscuous.
 */
public final class UndoneSetUps implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(UndoneSetUps.class);
  private static final Duration READINGS_APART = Duration.ofMillis(5);

  private static final int AF_NETLINK = 16;
  private static final int RAW_AND_CLOSED_ON_EXEC = 3 | 0x8_0000;
  private static final int ROUTE = 0;
  private static final int LINK_NEWS = 1;
  private static final int EINTR = 4;
  private static final int ENOBUFS = 105;

  private static final short ERROR = 2;
  private static final short NEW_LINK = 16;
  private static final short SET_LINK = 19;
  private static final short REQUEST = 1;

  // Places in a message: its header, and then an errno or the kernel's ifinfomsg.
  private static final int TYPE = 4;
  private static final int OPTIONS = 6;
  private static final int ERRNO = 16;
  private static final int INDEX = 20;
  private static final int FLAGS = 24;
  private static final int CHANGED = 28;
  private static final int BYTES = 32;

  private static final int UP = 1;
  private static final int PROMISCUOUS = 0x100;

  /** What has changed of a device that has just come. */
  private static final int EVERYTHING = -1;

  private final Database database;

  public UndoneSetUps(Database database) {
    this.database = database;
  }

  @Override
  public void run() {
    try (Arena arena = Arena.ofConfined();
        Linux.Descriptor socket = Linux.SOCKET.open(AF_NETLINK, RAW_AND_CLOSED_ON_EXEC, ROUTE)) {
      MemorySegment address = arena.allocateFrom(JAVA_INT, AF_NETLINK, 0, LINK_NEWS);
      Linux.BIND.call(socket.number(), address.address(), address.byteSize());
      MemorySegment message = arena.allocate(BYTES, Integer.BYTES);
      while (true) {
        receive(socket, message);
        short type = message.get(JAVA_SHORT, TYPE);
        if (type == ERROR) {
          LOG.warn("cannot set a device up again: errno {}", -message.get(JAVA_INT, ERRNO));
        } else if (type == NEW_LINK
            && undoesSetUp(message.get(JAVA_INT, FLAGS), message.get(JAVA_INT, CHANGED))) {
          mend(socket, message.get(JAVA_INT, INDEX), message);
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot watch for devices that the switch sets down: {}", e.getMessage());
    }
  }

  private static boolean undoesSetUp(int flags, int changed) {
    int both = UP | PROMISCUOUS;
    return changed != EVERYTHING && (changed & both) == both && (flags & both) == PROMISCUOUS;
  }

  /** The kernel drops what does not fit of a message. */
  private static void receive(Linux.Descriptor socket, MemorySegment message) throws IOException {
    while (true) {
      try {
        Linux.RECVFROM.call(socket.number(), message.address(), BYTES);
        return;
      } catch (Linux.Refusal e) {
        if (e.errno() != EINTR && e.errno() != ENOBUFS) {
          throw e;
        }
      }
    }
  }

  /** It goes by the index, since a namesake may be a guest's that is not labelled yet. */
  private void mend(Linux.Descriptor socket, int index, MemorySegment message) throws IOException {
    Bridge bridge = currentBridge();
    if (!bridge.datapathType().equals("netdev")) {
      return;
    }
    for (Interface row : bridge.interfaces()) {
      if (row.isDevice() && DeviceIndexes.of(row.name()) == index) {
        LOG.info("the switch set {} down as it opened it; setting it up again", row.name());
        message.fill((byte) 0).set(JAVA_INT, 0, BYTES);
        message.set(JAVA_SHORT, TYPE, SET_LINK);
        message.set(JAVA_SHORT, OPTIONS, REQUEST);
        message.set(JAVA_INT, INDEX, index);
        message.set(JAVA_INT, FLAGS, UP);
        message.set(JAVA_INT, CHANGED, UP);
        Linux.SENDTO.call(socket.number(), message.address(), BYTES);
      }
    }
  }

  /** The switch may have read a new row before the agent has. */
  private Bridge currentBridge() {
    long ticket = database.ticket();
    while (true) {
      Database.Reading reading = database.reading();
      if (reading != null && reading.ticket() >= ticket) {
        return reading.bridge();
      }
      Pause.sleep(READINGS_APART);
    }
  }
}
