package dev.tern.node.map;

import dev.tern.node.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Where a logical or chassis controller gets its maps, and leaves its {@link Readiness}. All maps
 * of one post have the same count of chassis shards. Thread-safe.
 */
public final class MapPost {
  private final List<Consumer<ShardMap>> followers = new ArrayList<>();
  private final List<Runnable> relisters = new CopyOnWriteArrayList<>();
  private ShardMap map;
  private volatile Map<Integer, Float> busy = Map.of();
  private volatile List<Member> unfiledInputs = List.of();
  private volatile long switchesAt;
  private volatile Readiness readiness = Readiness.COLD;

  public MapPost(ShardMap first) {
    map = first;
  }

  public synchronized ShardMap map() {
    return map;
  }

  /** Gives the follower the present map and each later one, on its loop. */
  public synchronized void follow(Executor loop, Consumer<ShardMap> follower) {
    followers.add(next -> loop.execute(() -> follower.accept(next)));
    followers.getLast().accept(map);
  }

  public synchronized void deliver(ShardMap next) {
    if (!next.hasChassisShardsOf(map)) {
      throw new IllegalArgumentException("a controller's count of chassis shards cannot change");
    }
    if (!next.equals(map)) {
      map = next;
      followers.forEach(follower -> follower.accept(next));
    }
  }

  /**
   * The group through which all switches that keep up had confirmed everything, when the map was
   * last offered; or 0 if that is not known. It only says where best to load from.
   */
  public long switchesAt() {
    return switchesAt;
  }

  public void switchesAt(long group) {
    switchesAt = group;
  }

  /** The input controllers that vote, and to which the node's cluster file does not lead. */
  public List<Member> unfiledInputs() {
    return unfiledInputs;
  }

  void unfiledInputsAre(List<Member> now) {
    unfiledInputs = now;
  }

  /**
   * Runs the task whenever the controller's own links may not lead to the {@link #unfiledInputs}.
   */
  public void onRelisting(Executor loop, Runnable task) {
    relisters.add(() -> loop.execute(task));
  }

  void relistInputs(List<Member> unfiled) {
    unfiledInputsAre(unfiled);
    relisters.forEach(Runnable::run);
  }

  public boolean hasRemoved(String name) {
    return map().hasRemoved(name);
  }

  public void tell(Readiness now) {
    readiness = now;
  }

  /** The share of a core that each shard has lately taken, where the node measures that. */
  public void tellBusy(Map<Integer, Float> now) {
    busy = Map.copyOf(now);
  }

  NodeReport beat() {
    return new NodeReport(readiness, busy);
  }

  public Readiness readiness() {
    return readiness;
  }
}
