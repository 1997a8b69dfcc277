package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Appends an entry, and has it sent to the followers, on the caller's thread. JRaft's own {@code
 * apply} wakes one thread to gather tasks, which Tern has gathered already, and then one for each
 * follower. Neither step waits for a disk or a socket. See {@code JRaftQuirksTest}.
 */
public final class DirectAppends {
  /** What JRaft has handed to its pool during this thread's append. */
  private static final ScopedValue<List<Runnable>> HANDED_OVER = ScopedValue.newInstance();

  private static final Constructor<?> NEW_TASK;
  private static final Field ENTRY;
  private static final Field DONE;
  private static final Field TERM;
  private static final Method EXECUTE;

  static {
    try {
      Class<?> task = Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
      NEW_TASK = task.getDeclaredConstructor();
      ENTRY = task.getDeclaredField("entry");
      DONE = task.getDeclaredField("done");
      TERM = task.getDeclaredField("expectedTerm");
      EXECUTE = NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft appends in another way", e);
    }
    AccessibleObject.setAccessible(
        new AccessibleObject[] {NEW_TASK, ENTRY, DONE, TERM, EXECUTE}, true);
    ThreadPoolsFactory.registerThreadPool(RaftNodes.GROUP, new Pool());
  }

  private final NodeImpl node;

  public DirectAppends(NodeImpl node) {
    this.node = node;
  }

  /** As {@link NodeImpl#apply}. Call it without JRaft's locks. */
  public void append(Task task) {
    List<Runnable> handedOver = new ArrayList<>(2);
    ScopedValue.where(HANDED_OVER, handedOver).run(() -> execute(task));
    // Only now, since a replicator takes its own lock before the node's.
    handedOver.forEach(Runnable::run);
  }

  private void execute(Task task) {
    var entry = new LogEntry();
    entry.setData(task.getData());
    try {
      Object queued = NEW_TASK.newInstance();
      ENTRY.set(queued, entry);
      DONE.set(queued, task.getDone());
      TERM.setLong(queued, task.getExpectedTerm());
      EXECUTE.invoke(node, List.of(queued));
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("JRaft cannot append an entry", e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call JRaft", e);
    }
  }

  /** Like JRaft's own pool for odd jobs. */
  private static final class Pool extends ThreadPoolExecutor {
    Pool() {
      super(
          2,
          64,
          60,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new NamedThreadFactory("JRaft-Jobs-", true));
    }

    @Override
    public void execute(Runnable job) {
      if (HANDED_OVER.isBound()) {
        HANDED_OVER.get().add(job);
      } else {
        super.execute(job);
      }
    }
  }
}
