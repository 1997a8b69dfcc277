package dev.tern.confirm.seats;

import dev.tern.confirm.log.UpLog;
import dev.tern.confirm.report.Frames;
import dev.tern.confirm.report.LaggingSwitch.Sight;
import dev.tern.confirm.report.SeatReport;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings what chassis replicas say of seats into the {@link UpLog}. It looks only at a switch whose
 * word or record has changed, and leaves alone one for which it hears no replica.
 *
 * <p>The leader records a driving replica's news at once, and so that no replica sees a switch. Any
 * member records a difference that has lasted, so one that hears is enough. Only a driver's word is
 * upheld against the log: any other is recorded once, and members that hear different replicas do
 * not fight. A word is recorded only after its replica has looked at the switch again, or answered
 * an echo if it sees none, so that neither a late word nor a late view undoes a newer record.
 */
public final class SeatReports {
  /** How long a difference may last before every member that sees it steps in. */
  static final int PATIENCE_TICKS = 50;

  /** How long a replica that is newly heard may take to look at its switches. */
  static final int START_TICKS = 1000;

  /** Bounds what the commands between two ticks cost the apply thread. */
  private static final int SEATS_PER_TICK = 4096;

  /** A command costs at least as much as so many seats. */
  private static final int LEAST_SEATS = 512;

  private record Word(
      Replica from,
      long cluster,
      boolean driven,
      IntSet taken,
      long order,
      @Nullable SeatReport said) {
    Word(Replica from, long cluster, boolean driven, IntSet taken, long order) {
      this(from, cluster, driven, taken, order, null);
    }
  }

  /** How a replica stands among the others. */
  public interface Standing {
    /** See {@code Tiers.current}. */
    boolean current();

    /** See {@code Tiers.outranked}. */
    boolean outranked(int switchKey);
  }

  /** Of two replicas with a say that drive a switch, the one that spoke last has taken over. */
  private static final Comparator<Word> WEIGHT =
      Comparator.comparing(Word::driven).thenComparingLong(Word::order);

  private final Executor loop;
  private final List<Replica> replicas = new ArrayList<>();

  /** The same by shard count, and then by shard. */
  private final Map<Integer, Map<Integer, List<Replica>>> byShard = new TreeMap<>();

  /** The shards whose recorded switches must all be looked at again, by shard count. */
  private final Map<Integer, BitSet> toReconsider = new TreeMap<>();

  /** The switches whose word differs from their record, with the tick since when; oldest first. */
  private final Int2LongLinkedOpenHashMap differing = new Int2LongLinkedOpenHashMap();

  /** The switches to record, each with the {@link #order} after which an echo must be asked for. */
  private final Int2LongLinkedOpenHashMap due = new Int2LongLinkedOpenHashMap();

  @SuppressWarnings("NullAway.Init") // No replica counts until it is set.
  private UpLog log;

  /** Counts up, to tell which of two things happened first. */
  private long order;

  private long cluster;
  private long ticks;
  private int seatsLeft = SEATS_PER_TICK;
  private boolean recording;
  private boolean leads;

  public SeatReports(Executor loop) {
    this.loop = loop;
  }

  /** Appends a frame with a replica's word on a switch, or without one to take it back. */
  public static void write(ByteBuf out, int switchKey, @Nullable SeatReport report) {
    Wire.frame(
        out,
        Frames.SEATS,
        body -> {
          Wire.writeVarLong(body, switchKey);
          if (report != null) {
            report.write(body);
          }
        });
  }

  /** Gives what to run at each tick. */
  public Runnable recordIn(UpLog upLog) {
    log = upLog;
    return this::tick;
  }

  private void tick() {
    ticks++;
    seatsLeft = SEATS_PER_TICK;
    cluster = log.cluster();
    for (Replica replica : replicas) {
      long speaksOf = replica.loaded.getAsLong() == cluster ? cluster : 0;
      boolean wasCurrent = replica.current;
      replica.current = replica.standing.current();
      if (replica.speaksOf != speaksOf) {
        replica.speaksOf = speaksOf;
        replica.startedAt = ticks + START_TICKS;
        replica.reconsider();
      } else if (replica.startedAt == ticks || replica.current != wasCurrent) {
        replica.reconsider();
      }
    }
    reconsiderRecords();
    boolean led = leads;
    leads = log.leads();
    if (leads && !led) {
      List.copyOf(differing.keySet()).forEach(this::wordChanged);
    }
    while (!differing.isEmpty()
        && ticks - differing.get(differing.firstIntKey()) >= PATIENCE_TICKS) {
      due.putIfAbsent(differing.firstIntKey(), ++order);
      differing.removeFirstLong();
    }
    record();
  }

  public HeardSwitches hearing() {
    Map<Integer, Shards> started = new TreeMap<>();
    var others = new IntOpenHashSet();
    for (Replica replica : replicas) {
      if (replica.speaksOf != 0 && ticks >= replica.startedAt) {
        started
            .computeIfAbsent(replica.shard.count(), count -> new Shards(count, new BitSet()))
            .indexes()
            .set(replica.shard.index());
      } else if (replica.speaksOf != 0) {
        others.addAll(replica.words.keySet());
      }
    }
    return new HeardSwitches(List.copyOf(started.values()), others);
  }

  /** One part of the report that counts, for those of the switches that a replica reports on. */
  public <T> Int2ObjectMap<T> reportsOn(IntCollection switches, Function<SeatReport, T> part) {
    var found = new Int2ObjectOpenHashMap<T>();
    switches.forEach(
        (int switchKey) -> {
          Word word = wordOn(switchKey);
          if (word != null && word.said != null) {
            found.put(switchKey, part.apply(word.said));
          }
        });
    return found;
  }

  /** One pass serves all the replicas that have come or gone together. */
  private void reconsiderRecords() {
    toReconsider.forEach(
        (count, shards) ->
            log.switches().stream()
                .filter(new Shards(count, shards)::own)
                .forEach(this::wordChanged));
    toReconsider.clear();
  }

  private List<Replica> owners(int switchKey) {
    List<Replica> owners = new ArrayList<>(2);
    byShard.forEach(
        (count, tier) -> owners.addAll(tier.getOrDefault(Shard.of(switchKey, count), List.of())));
    return owners;
  }

  /**
   * A replica that has started and says nothing of a switch has lost sight of it. One whose release
   * is being replaced does not count as a driver.
   */
  private @Nullable Word wordOn(int switchKey) {
    Word best = null;
    Word lost = null;
    int highest = 0;
    int ofBest = -1;
    for (Replica replica : owners(switchKey)) {
      if (replica.speaksOf != 0 && !replica.standing.outranked(switchKey)) {
        int rank = replica.rank.applyAsInt(switchKey);
        highest = Math.max(highest, rank);
        Word word = replica.words.get(switchKey);
        if (replica.sight.apply(switchKey) == Sight.WRONG) {
          word = new Word(replica, cluster, true, IntSet.of(), word == null ? 0 : word.order);
        }
        if (word != null && word.cluster == cluster) {
          best = rank > ofBest || (rank == ofBest && WEIGHT.compare(word, best) > 0) ? word : best;
          ofBest = Math.max(ofBest, rank);
        } else if (ticks >= replica.startedAt) {
          lost = new Word(replica, cluster, false, IntSet.of(), 0);
        }
      }
    }
    return best == null
        ? lost
        : ofBest < highest ? new Word(best.from, cluster, false, best.taken, 0) : best;
  }

  /** The word on a switch, if there is one and the record differs. */
  private @Nullable Word difference(int switchKey) {
    Word word = wordOn(switchKey);
    if (word != null && !word.taken.equals(log.seatsOn(switchKey))) {
      return word;
    }
    differing.remove(switchKey);
    return null;
  }

  private void wordChanged(int switchKey) {
    Word word = difference(switchKey);
    if (word != null && (word.driven || lostToAll(switchKey)) && log.leads()) {
      due.putIfAbsent(switchKey, ++order);
    } else if (word != null) {
      differing.putIfAbsent(switchKey, ticks);
    }
  }

  /** Such a switch may be restarting, and would be back with no rules before patience ran out. */
  private boolean lostToAll(int switchKey) {
    return owners(switchKey).stream()
        .allMatch(each -> each.speaksOf == 0 || each.sight.apply(switchKey) == Sight.LOST);
  }

  private void recordChanged(int switchKey) {
    due.replace(switchKey, ++order);
    Word word = difference(switchKey);
    if (word != null && word.driven) {
      differing.putAndMoveToLast(switchKey, ticks);
    }
  }

  private void record() {
    if (!log.changes(this::recordChanged)) {
      replicas.forEach(Replica::reconsider);
      reconsiderRecords();
      due.replaceAll((_, _) -> ++order);
    }
    if (recording) {
      return;
    }
    Map<Integer, IntSet> news = new HashMap<>();
    int seats = 0;
    for (var each = due.keySet().iterator(); each.hasNext() && seats < seatsLeft; ) {
      int switchKey = each.nextInt();
      Word word = difference(switchKey);
      if (word == null) {
        each.remove();
      } else if (word.from.standsBy(switchKey, word, due.get(switchKey))) {
        each.remove();
        news.put(switchKey, word.taken);
        seats += word.taken.size() + log.seatsOn(switchKey).size();
      }
    }
    if (!news.isEmpty()) {
      recording = true;
      seatsLeft -= Math.max(seats, LEAST_SEATS);
      var _ = log.record(news).whenCompleteAsync((_, cause) -> recorded(news, cause == null), loop);
    }
  }

  private void recorded(Map<Integer, IntSet> news, boolean saved) {
    recording = false;
    seatsLeft = saved ? seatsLeft : 0;
    news.forEach(
        (switchKey, told) -> {
          Word word = wordOn(switchKey);
          // The log ignores a record that another has overtaken, which must not leave ports up.
          boolean ignored = told.isEmpty() && !log.seatsOn(switchKey).isEmpty();
          if (saved && !ignored && word != null && word.taken.equals(told)) {
            recordChanged(switchKey);
          } else {
            wordChanged(switchKey);
          }
        });
    record();
  }

  /** One replica's words, on one link. */
  public final class Replica {
    private final Shard shard;
    private final IntUnaryOperator rank;
    private final LongSupplier loaded;
    private final IntFunction<Sight> sight;
    private final Standing standing;
    private final Runnable askForEcho;
    private final @Nullable IntConsumer askToLook;

    /** By switch, the {@link #order} of the open question, and of the last that was answered. */
    private final Int2LongMap looking = new Int2LongOpenHashMap();

    private final Int2LongMap lookedSince = new Int2LongOpenHashMap();
    private final Int2ObjectMap<Word> words = new Int2ObjectOpenHashMap<>();
    private long speaksOf;
    private boolean current;
    private long startedAt;
    private long asked;
    private long echoed;

    /**
     * @param rank of its release for a switch, where the highest has the say
     * @param loaded gives the cluster that the replica has loaded, or 0
     * @param sight what it says of a switch apart from the seats
     * @param askToLook null for release 0.7.0
     */
    public Replica(
        Shard shard,
        IntUnaryOperator rank,
        LongSupplier loaded,
        IntFunction<Sight> sight,
        Standing standing,
        Runnable askForEcho,
        @Nullable IntConsumer askToLook) {
      this.askToLook = askToLook;
      this.standing = standing;
      this.sight = sight;
      this.shard = shard;
      this.rank = rank;
      this.loaded = loaded;
      this.askForEcho = askForEcho;
      replicas.add(this);
      peers().add(this);
    }

    private List<Replica> peers() {
      return byShard
          .computeIfAbsent(shard.count(), _ -> new HashMap<>())
          .computeIfAbsent(shard.index(), _ -> new ArrayList<>(2));
    }

    public void read(ByteBuf frame) {
      int switchKey = Wire.readVarInt(frame);
      if (frame.isReadable()) {
        SeatReport said = SeatReport.read(frame);
        words.put(
            switchKey, new Word(this, said.cluster(), said.driven(), said.taken(), ++order, said));
      } else {
        words.remove(switchKey);
        lookedSince.remove(switchKey);
      }
      wordChanged(switchKey);
      if (due.containsKey(switchKey)) {
        var _ = standsBy(switchKey, words.get(switchKey), due.get(switchKey));
      }
    }

    public void sightChanged(int switchKey) {
      if (speaksOf != 0) {
        wordChanged(switchKey);
      }
    }

    public void echoed() {
      if (echoed != asked) {
        echoed = asked;
        record();
      }
    }

    public void looked(int switchKey) {
      long question = looking.remove(switchKey);
      if (words.containsKey(switchKey)) {
        lookedSince.put(switchKey, question);
      }
      record();
    }

    public void closed() {
      replicas.remove(this);
      peers().remove(this);
      if (replicas.stream().noneMatch(other -> other.shard.count() == shard.count())) {
        byShard.remove(shard.count());
      }
      reconsider();
    }

    /** Whether its word on the switch, and the view behind it, are that new. If not, it asks. */
    private boolean standsBy(int switchKey, @Nullable Word word, long moment) {
      if (askToLook == null || word == null || word.said == null) {
        return heardSince(moment);
      }
      boolean fresh = lookedSince.get(switchKey) >= moment;
      if (!fresh && !looking.containsKey(switchKey)) {
        looking.put(switchKey, ++order);
        askToLook.accept(switchKey);
      }
      return fresh;
    }

    /** Whether the replica's words are at least that new. If not, it asks for an echo. */
    private boolean heardSince(long moment) {
      if (echoed < moment && echoed == asked) {
        asked = ++order;
        askForEcho.run();
      }
      return echoed >= moment;
    }

    private void reconsider() {
      if (cluster != 0) {
        words.keySet().forEach((int switchKey) -> wordChanged(switchKey));
        toReconsider.computeIfAbsent(shard.count(), _ -> new BitSet()).set(shard.index());
      }
    }
  }
}
