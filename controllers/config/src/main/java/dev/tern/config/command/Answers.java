package dev.tern.config.command;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.table.TaggedIndex;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Feature;
import dev.tern.node.Sha256;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first answer to each recent idempotency key. There are millions, so they are appended to
 * pages of bytes that expire whole and that snapshots share, and found through many small tables,
 * none of which takes long to grow. An entry is:
 *
 * <pre>
 * hash of caller and key (16) | hash of the operations (8) | tenant | length | {@link AnswerCodec}
 * </pre>
 *
 * <p>From feature level 7 on, no other caller's answers keep one from taking access away. If the
 * shared room has no place for such a change's answer, that is given and kept without its
 * resources. It still counts in full against its caller's own room.
 */
public final class Answers {
  /** Ten minutes, and a margin for steps of the clock. */
  static final long KEPT_MILLIS = 630_000;

  /** That margin. A retry that came in time and is no older than this still finds its answer. */
  static final long OLDEST_REQUEST_MILLIS = 30_000;

  /**
   * The most that one log entry moves the clock, so a leader with a wrong clock expires nothing.
   */
  static final long LONGEST_STEP_MILLIS = 10_000;

  /** The room, unless {@link AnswerRooms} has less. */
  static final long MOST_BYTES = 1L << 30;

  private static final long MOST_BYTES_PER_TENANT = 16L << 20;

  /** From feature level 8 on, a longer answer is given and kept without its resources. */
  private static final int LONGEST_BYTES = 32 << 20;

  /** In a small room, a tenant's long answers get no more than one part in so many. */
  private static final int TENANT_PARTS = 16;

  /** Each tenant may use one part in so many of the room, also when the others have filled it. */
  private static final int RESERVE_PARTS = 16_384;

  private static final int PAGE_BYTES = 64 << 10;
  private static final int TABLE_BITS = 10;
  private static final int PLACE_BITS = 38;

  private static final int PAGE_NUMBERS = (1 << (PLACE_BITS - Short.SIZE)) - 1;

  /** From feature level 5 on, so much of each entry is not counted: see {@link #isFull}. */
  private static final int ORDINARY_BYTES = 96;

  /** Enough for a change that disables a port, or takes a rule from a small group. */
  static final int SHORT_BYTES = 256;

  /** A little less than the entry of a change to one port. */
  private static final int USUAL_BYTES = 56;

  private static final int HASH_BYTES = 24;

  /** About what an entry has before its answer. */
  private static final int HEAD_BYTES = HASH_BYTES + 4;

  /** Entries that no longer change, with the time of the last. */
  public record Page(byte[] entries, long writtenAt) {}

  /** The hashes of a caller with its idempotency key, and of the operations. */
  public record Key(int caller, long high, long low, long ops) {
    static Key of(Access caller, String key, long ops) {
      ByteBuffer hash = Sha256.of(caller.keyScope() + " " + key);
      return new Key(caller.key(), hash.getLong(), hash.getLong(), ops);
    }
  }

  /** All that a snapshot needs. The last page is the open one, and may be empty. */
  public record Captured(long clock, long logTime, long openedAt, List<Page> pages) {}

  /** From the first bytes of an entry to its {@link #place}. */
  private final TaggedIndex[] tables =
      Stream.generate(() -> new TaggedIndex(PLACE_BITS))
          .limit(1 << TABLE_BITS)
          .toArray(TaggedIndex[]::new);

  private final ArrayDeque<Page> closed = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<byte[]> closedByNumber = new Long2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap bytesByTenant = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap excessByTenant = new Int2LongOpenHashMap();
  private final ByteBuf open = ArrayBuf.empty(PAGE_BYTES);
  private final ArrayBuf scratch = ArrayBuf.empty(256);
  private long mostBytes;
  private long openNumber = 1;
  private long openedAt;
  private long writtenAt;

  /** Any thread may read it. */
  private volatile long clock;

  private long logTime;
  private long bytes;
  private int level;

  /** What is beyond {@link #ORDINARY_BYTES}, in all entries and in those of tenants. */
  private long excess;

  private long tenantsExcess;

  /** Keeps the compiler from dropping the reads that fetch memory. */
  long touched;

  public Answers() {
    this(MOST_BYTES);
  }

  Answers(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** One that has only the accounts. */
  private Answers(long mostBytes, int level, long bytes, long excess, long tenantsExcess) {
    this(mostBytes);
    this.level = level;
    this.bytes = bytes;
    this.excess = excess;
    this.tenantsExcess = tenantsExcess;
  }

  /**
   * Moves the clock to a log entry's time, and forgets a little of what has expired. It steps back
   * as far as forward, so a leader's clock that is wrong and then set right does not hurry it.
   */
  public void tick(long timeMillis, int level) {
    this.level = level;
    long back = Feature.ANSWERS_CLOCK_GOES_BACK.at(level) ? -LONGEST_STEP_MILLIS : 0;
    long next = clock + Math.clamp(timeMillis - logTime, back, LONGEST_STEP_MILLIS);
    clock = next;
    logTime = timeMillis;
    if (open.isReadable() && clock - openedAt >= LONGEST_STEP_MILLIS) {
      closePage();
    }
    for (int i = 0;
        i < 2 && !closed.isEmpty() && clock - closed.getFirst().writtenAt > KEPT_MILLIS;
        i++) {
      long number = openNumber - closed.size();
      closedByNumber.remove(number % PAGE_NUMBERS);
      var entries = new LongArrayList();
      count(closed.removeFirst(), number, -1, (high, place) -> addPair(entries, high, place));
      for (int at = 0; at < entries.size(); at += 2) {
        touched += touch(entries.getLong(at));
      }
      for (int at = 0; at < entries.size(); at += 2) {
        table(entries.getLong(at)).remove(tag(entries.getLong(at)), entries.getLong(at + 1));
      }
    }
  }

  /** What is kept already stays until it expires. */
  void limitTo(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Takes a new leader's time without a step, or clocks that disagree could hurry it in turns. */
  public void countFrom(long timeMillis) {
    logTime = timeMillis;
  }

  /**
   * The answer that the key got before, or else a new one, which is remembered unless it is
   * temporary or has yet to be explained.
   *
   * @param apply is told the caller's room, and must keep to it
   */
  public Result answer(
      Access caller, Key key, List<Operation> ops, Function<AnswerSpace, Result> apply) {
    long high = key.high;
    long low = key.low;
    long body = key.ops;
    ByteBuf entry = find(key);
    if (entry != null) {
      if (entry.readLong() != body) {
        throw reused(AnswerCodec.groupOf(skipToAnswer(entry)));
      }
      return AnswerCodec.read(skipToAnswer(entry), ops);
    }
    AnswerSpace room = room(caller);
    Result result = apply.apply(room);
    if (!(result instanceof Result.Refused(Problem problem) && !problem.lasts())) {
      long longest = Feature.LONGEST_ANSWER.at(level) ? LONGEST_BYTES : Long.MAX_VALUE;
      AnswerCodec.write(scratch.clear(), ops, result, longest);
      int length = scratch.readableBytes();
      boolean crowded =
          Feature.ANSWER_ROOM_BY_SIZE.at(level)
              && HEAD_BYTES + length > Math.max(room.bytes(), SHORT_BYTES)
              && !holdsUnder(caller, 4);
      if ((crowded || length > longest) && result instanceof Result.Accepted whole) {
        // One that no room would hold counts as it is kept, or it alone would fill its caller's.
        result = AnswerCodec.writeAbridged(scratch.clear(), whole, length > longest ? 0 : length);
      }
      append(high, low, body, caller.key(), scratch);
      clearAndShrink(scratch);
    }
    return result;
  }

  /** Whether the caller has used the key, for whatever request. */
  public boolean has(Access caller, String key) {
    return find(Key.of(caller, key, 0)) != null;
  }

  /** The answer that this very request got, or null. It changes nothing. */
  public @Nullable Result kept(Key key, List<Operation> ops) {
    ByteBuf entry = find(key);
    return entry == null || entry.readLong() != key.ops
        ? null
        : AnswerCodec.read(skipToAnswer(entry), ops);
  }

  /** The key's entry, read up to the hash of its operations. */
  private @Nullable ByteBuf find(Key key) {
    TaggedIndex table = table(key.high);
    long tag = tag(key.high);
    for (int slot = table.first(tag); slot != TaggedIndex.END; slot = table.next(tag, slot)) {
      ByteBuf entry = entry(table.value(slot));
      if (entry.readLong() == key.high && entry.readLong() == key.low) {
        return entry;
      }
    }
    return null;
  }

  private static ByteBuf skipToAnswer(ByteBuf entry) {
    Wire.readVarInt(entry);
    Wire.readVarInt(entry);
    return entry;
  }

  /** For a {@code LookAhead}. It takes the first bytes of a key. */
  public long touch(long high) {
    return table(high).touch(tag(high));
  }

  public long clock() {
    return clock;
  }

  /** Call for a request whose key has no answer, before applying it. */
  public void checkAge(long cameAt) {
    if (cameAt < clock - OLDEST_REQUEST_MILLIS) {
      throw new Refusal(
          Code.LATE,
          "the request took too long to reach the log, and this copy of it was not applied; retry");
    }
  }

  public long bytes() {
    return bytes;
  }

  public Captured capture() {
    List<Page> pages = new ArrayList<>(closed);
    pages.add(openPage());
    return new Captured(clock, logTime, openedAt, pages);
  }

  /**
   * Fills an empty store, and keeps the pages. Entries are first sorted by table, so that each
   * table is sized once and filled while it is in the processor's cache.
   */
  public void restore(Captured captured) {
    long total = captured.pages.stream().mapToLong(page -> page.entries.length).sum();
    int likelyPairs = (int) (total / USUAL_BYTES / tables.length);
    List<LongArrayList> byTable =
        Stream.generate(() -> new LongArrayList(2 * likelyPairs)).limit(tables.length).toList();
    for (int i = 0; i < captured.pages.size(); i++) {
      Page page = captured.pages.get(i);
      count(page, openNumber, 1, (high, at) -> addPair(byTable.get(tableNumber(high)), high, at));
      if (i < captured.pages.size() - 1) {
        addClosed(page);
      } else {
        open.writeBytes(page.entries);
        writtenAt = page.writtenAt;
      }
    }
    IntStream.range(0, tables.length).forEach(i -> fill(tables[i], byTable.get(i)));
    clock = captured.clock;
    logTime = captured.logTime;
    openedAt = captured.openedAt;
  }

  private static void addPair(LongArrayList pairs, long high, long place) {
    pairs.add(high);
    pairs.add(place);
  }

  private static void fill(TaggedIndex table, LongArrayList pairs) {
    table.resize(pairs.size() / 2 + pairs.size() / 16);
    long[] words = pairs.elements();
    for (int i = 0, end = pairs.size(); i < end; i += 2) {
      table.add(tag(words[i]), words[i + 1]);
    }
  }

  private AnswerSpace room(Access caller) {
    if (!isFull(caller)) {
      return AnswerSpace.ENOUGH;
    }
    if (!Feature.ANSWER_ROOM_BY_SIZE.at(level)) {
      boolean mended = Feature.ROOM_FOR_REFUSALS.at(level);
      return new AnswerSpace(0, mended && holdsUnder(caller, 3), !mended || holdsUnder(caller, 4));
    }
    if (caller.isOperator()) {
      return new AnswerSpace(ORDINARY_BYTES, operatorsUnder(3) || holdsUnder(caller, 3), true);
    }
    long reserve =
        tenantsExcess < mostBytes + mostBytes / 8
            ? Math.max(0, mostBytes / RESERVE_PARTS - excessByTenant.get(caller.key()))
            : 0;
    return new AnswerSpace(
        ownUnder(caller, 2) ? ORDINARY_BYTES + reserve : 0,
        holdsUnder(caller, 3) || (reserve > 0 && ownUnder(caller, 3)),
        ownUnder(caller, 4));
  }

  /**
   * Tenants get half of the room at most, so they cannot lock operators out. The room bounds long
   * answers. Ordinary ones are bounded by how fast changes are applied, and must not cap that rate.
   */
  private boolean isFull(Access caller) {
    boolean all = !Feature.ONLY_LONG_ANSWERS_COUNT.at(level);
    if (caller.isOperator()) {
      return (all ? bytes : excess) >= mostBytes
          && (!Feature.ANSWER_ROOM_BY_SIZE.at(level) || !operatorsUnder(2));
    }
    return (all ? bytes - bytesByTenant.get(Access.OPERATOR.key()) : tenantsExcess) >= mostBytes / 2
        || !ownUnder(caller, 2);
  }

  private boolean operatorsUnder(int halfRooms) {
    return excess - tenantsExcess < mostBytes * halfRooms / 4;
  }

  private boolean ownUnder(Access tenant, int halfRooms) {
    return bytesByTenant.get(tenant.key()) < MOST_BYTES_PER_TENANT * halfRooms / 2
        && excessByTenant.get(tenant.key()) < mostBytes / TENANT_PARTS * halfRooms / 2;
  }

  /**
   * Tells how long it is until enough has expired for the caller's room not to be full. What it
   * returns reads the oldest pages, on any thread.
   */
  public Supplier<Duration> untilRoom(Access caller) {
    Captured then = capture();
    int levelThen = level;
    long room = mostBytes;
    long[] sums = {bytes, excess, tenantsExcess};
    var byTenant = bytesByTenant.clone();
    long ownExcess = excessByTenant.get(caller.key());
    return () -> {
      var rest = new Answers(room, levelThen, sums[0], sums[1], sums[2]);
      rest.bytesByTenant.putAll(byTenant);
      rest.excessByTenant.put(caller.key(), ownExcess);
      long expiry = then.clock;
      for (int i = 0; i < then.pages.size() && rest.isFull(caller); i++) {
        rest.count(then.pages.get(i), 0, -1, (_, _) -> {});
        expiry = then.pages.get(i).writtenAt + KEPT_MILLIS + 1;
      }
      return Duration.ofMillis(expiry - then.clock);
    };
  }

  /** Whether the answer's entry would have more than about so many bytes. */
  static boolean isLonger(List<Operation> ops, Result.Accepted answer, long bytes) {
    return HEAD_BYTES + Wire.toBytes(out -> AnswerCodec.write(out, ops, answer, bytes)).length
        > bytes;
  }

  /**
   * As judged below level 7. The request counts too, since the answer does not show its labels
   * before they are saved.
   */
  public static boolean isShort(List<Operation> ops, Result.Accepted answer) {
    return answer.resources().isEmpty()
        || Wire.toBytes(
                    out -> {
                      AnswerCodec.write(out, ops, answer, SHORT_BYTES);
                      ops.forEach(op -> op.fields().encode(out));
                    })
                .length
            <= SHORT_BYTES;
  }

  /**
   * Refusals have half as much room again, since a caller needs them in order to delete what is
   * left. Changes that take access away have the whole room again. What they take can be given back
   * without a key, so nothing else bounds them.
   */
  private boolean holdsUnder(Access caller, int halfRooms) {
    return caller.isOperator()
        ? excess < mostBytes * halfRooms / 2
        : tenantsExcess < mostBytes * halfRooms / 4 && ownUnder(caller, halfRooms);
  }

  /** It gives the group of the key's first change, if that was saved. */
  private static Refusal reused(long group) {
    var refusal = new Refusal(Code.KEY_REUSED, "this Idempotency-Key was used for another request");
    return group == 0 ? refusal : new Refusal(refusal.problem().with("group", group));
  }

  public static Refusal full(String otherWay) {
    return new Refusal(
        Code.OVERLOADED,
        "too many idempotency keys were used in the last ten minutes; retry later" + otherWay);
  }

  private void append(long high, long low, long body, int tenant, ByteBuf answer) {
    int start = open.writerIndex();
    if (start == 0) {
      openedAt = clock;
    }
    writtenAt = clock;
    Wire.writeVarLong(open.writeLong(high).writeLong(low).writeLong(body), tenant);
    Wire.writeVarLong(open, answer.readableBytes());
    open.writeBytes(answer, 0, answer.readableBytes());
    charge(tenant, open.writerIndex() - start, AnswerCodec.readLeftOut(answer), 1);
    table(high).add(tag(high), place(openNumber, start));
    if (open.writerIndex() >= PAGE_BYTES) {
      closePage();
    }
  }

  private void closePage() {
    addClosed(openPage());
    clearAndShrink(open);
  }

  private static void clearAndShrink(ByteBuf buffer) {
    if (buffer.clear().capacity() > 4 * PAGE_BYTES) {
      buffer.capacity(PAGE_BYTES);
    }
  }

  private void addClosed(Page page) {
    closed.addLast(page);
    closedByNumber.put(openNumber++ % PAGE_NUMBERS, page.entries);
  }

  private Page openPage() {
    return new Page(Arrays.copyOf(open.array(), open.writerIndex()), writtenAt);
  }

  /** Accounts for the entries' bytes, and gives each one's first eight bytes and place. */
  private void count(Page page, long number, int sign, LongLongBiConsumer each) {
    ByteBuf in = ArrayBuf.of(page.entries);
    while (in.isReadable()) {
      int start = in.readerIndex();
      long high = in.getLong(start);
      int tenant = Wire.readVarInt(in.skipBytes(HASH_BYTES));
      int end = Wire.readCount(in) + in.readerIndex();
      charge(tenant, end - start, AnswerCodec.readLeftOut(in), sign);
      in.readerIndex(end);
      each.accept(high, place(number, start));
    }
  }

  private void charge(int tenant, long length, long leftOut, int sign) {
    long size = sign * length;
    long beyond = sign * Math.max(0, length - ORDINARY_BYTES);
    bytes += size;
    excess += beyond;
    tenantsExcess += tenant == Access.OPERATOR.key() ? 0 : beyond;
    size += sign * leftOut;
    beyond += sign * leftOut;
    if (bytesByTenant.addTo(tenant, size) + size == 0) {
      bytesByTenant.remove(tenant);
    }
    if (beyond != 0 && excessByTenant.addTo(tenant, beyond) + beyond == 0) {
      excessByTenant.remove(tenant);
    }
  }

  /** An entry starts within its page's first {@link #PAGE_BYTES}. No place is 0. */
  private static long place(long page, int start) {
    return (1 + page % PAGE_NUMBERS) << Short.SIZE | start;
  }

  private ByteBuf entry(long place) {
    long number = (place >>> Short.SIZE) - 1;
    ByteBuf page =
        number == openNumber % PAGE_NUMBERS
            ? open.duplicate()
            : ArrayBuf.of(closedByNumber.get(number));
    return page.readerIndex((char) place);
  }

  private TaggedIndex table(long high) {
    return tables[tableNumber(high)];
  }

  private static long tag(long high) {
    return high << TABLE_BITS;
  }

  private static int tableNumber(long high) {
    return (int) (high >>> (Long.SIZE - TABLE_BITS));
  }
}
