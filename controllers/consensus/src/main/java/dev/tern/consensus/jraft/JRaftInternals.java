package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/** What can be reached only by reflection. See {@code JRaftQuirksTest}. */
public final class JRaftInternals {
  private static final Field CONF = field(NodeImpl.class, "conf");
  private static final Field BALLOT_BOX = field(NodeImpl.class, "ballotBox");
  private static final Field HEARD_AT_MILLIS = field(NodeImpl.class, "lastLeaderTimestamp");
  private static final Field TERM = field(NodeImpl.class, "currTerm");
  private static final Field LOG = field(NodeImpl.class, "logManager");

  private JRaftInternals() {}

  /**
   * Loading JRaft's node takes over SIGUSR2, with no way to opt out. The JVM samples threads with
   * that signal, so a flight recording would miss samples, and JRaft would write files instead. By
   * reflection, because naming {@code sun.misc} is a warning that cannot be suppressed.
   */
  static void loadKeepingSignal() {
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      Method handle = signal.getMethod("handle", signal, handler);
      Object usr2 = signal.getConstructor(String.class).newInstance("USR2");
      Object original = handle.invoke(null, usr2, handler.getField("SIG_IGN").get(null));
      Class.forName(NodeImpl.class.getName());
      handle.invoke(null, usr2, original);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load JRaft", e);
    }
  }

  /** The members before a change that is under way; else none. JRaft tells only a leader's. */
  public static Configuration formerMembers(NodeImpl node) {
    return ((ConfigurationEntry) read(CONF, node)).getOldConf();
  }

  /** Of the log's last entry that sets the members. */
  public static long membersIndex(NodeImpl node) {
    return ((ConfigurationEntry) read(CONF, node)).getId().getIndex();
  }

  /** The node's own call gives only what its apply thread has got round to. */
  public static long committedIndex(NodeImpl node) {
    return ((BallotBox) read(BALLOT_BOX, node)).getLastCommittedIndex();
  }

  /** Also before it has been saved. */
  public static long term(NodeImpl node) {
    return (long) read(TERM, node);
  }

  public static LogManager log(NodeImpl node) {
    return (LogManager) read(LOG, node);
  }

  /** Cuts a follower's log short, as JRaft does at a conflict of terms, and waits for the disk. */
  public static void dropAfter(NodeImpl node, long index) {
    LogManager log = log(node);
    Lock lock = (Lock) read(field(LogManagerImpl.class, "writeLock"), log);
    try {
      Method cut =
          LogManagerImpl.class.getDeclaredMethod("unsafeTruncateSuffix", long.class, Lock.class);
      cut.setAccessible(true);
      lock.lock();
      try {
        cut.invoke(log, index, lock);
      } finally {
        lock.unlock();
      }
      // Else it takes the next entries, whose numbers it has seen on disk, for saved already.
      field(LogManagerImpl.class, "diskId").set(log, log.getLastLogId(true));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft cuts its log otherwise", e);
    }
  }

  static Field field(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("this version of JRaft has no " + name, e);
    }
  }

  static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }

  /** Until a follower takes its leader for gone, unless it hears from it. */
  public static long nanosUntilTimeout(NodeImpl node) {
    long silentMillis = Utils.monotonicMs() - (long) read(HEARD_AT_MILLIS, node);
    return TimeUnit.MILLISECONDS.toNanos(node.getOptions().getElectionTimeoutMs() - silentMillis);
  }

  /**
   * Makes a follower act as if its leader had been silent for a whole timeout. It then asks for
   * pre-votes, and grants them, so a leader that a majority still hears keeps its post. JRaft has
   * no call for this, and a shorter timeout would also cut its votes short.
   */
  public static void forgetLeaderWasHeard(NodeImpl node) {
    try {
      HEARD_AT_MILLIS.setLong(node, Long.MIN_VALUE / 2);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft keeps its leader's lease elsewhere", e);
    }
  }
}
