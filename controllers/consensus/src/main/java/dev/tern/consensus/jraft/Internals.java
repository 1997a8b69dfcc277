package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** What can be reached only by reflection. See {@code JRaftQuirksTest}. */
public final class Internals {
  private Internals() {}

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
    return ((ConfigurationEntry) read(node, "conf")).getOldConf();
  }

  /** The node's own call gives only what its apply thread has got round to. */
  public static long committedIndex(NodeImpl node) {
    return ((BallotBox) read(node, "ballotBox")).getLastCommittedIndex();
  }

  private static Object read(NodeImpl node, String name) {
    try {
      Field field = NodeImpl.class.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(node);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft keeps its " + name + " elsewhere", e);
    }
  }

  /**
   * Makes a follower act as if its leader had been silent for a whole timeout. It then asks for
   * pre-votes, and grants them, so a leader that a majority still hears keeps its post. JRaft has
   * no call for this, and a shorter timeout would also cut its votes short.
   */
  public static void forgetLeaderWasHeard(NodeImpl node) {
    try {
      Field heardAtMillis = NodeImpl.class.getDeclaredField("lastLeaderTimestamp");
      heardAtMillis.setAccessible(true);
      heardAtMillis.setLong(node, Long.MIN_VALUE / 2);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft keeps its leader's lease elsewhere", e);
    }
  }
}
