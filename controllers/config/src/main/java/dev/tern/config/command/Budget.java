package dev.tern.config.command;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What large changes may still spend, as one input controller has worked it out. {@code
 * BudgetSpending} counts against the latest. Every number is in here, so none is frozen into the
 * replay of a log.
 *
 * @param seen the last {@link Footprint#number} that it accounts for
 * @param resources how many the later changes may reach together, before the next is deferred
 * @param full a switch that owes this many rules takes no large change
 * @param owed the rules that switches have yet to write, where those are many
 * @param owedInAll the same for all switches together
 * @param mostInAll the bound on that
 * @param queueing whether reaching many resources takes a ticket
 * @param reserved switches on which writing many rules takes a ticket
 */
public record Budget(
    long seen,
    int resources,
    long full,
    Int2LongMap owed,
    long owedInAll,
    long mostInAll,
    boolean queueing,
    IntSet reserved,
    Notice notice) {
  static final byte TYPE = 40;

  /**
   * What the author tells the other input controllers. The state machine passes over it.
   *
   * @param deaf whether the author has stopped hearing of the switches' progress
   * @param written the group through which it knows the switches to be written
   */
  public record Notice(String author, boolean deaf, long written, List<Verdict> verdicts) {}

  /**
   * The end of a deferred change's wait.
   *
   * @param retryMillis 0 if it may be sent again now. Otherwise it is refused, and there will be
   *     room in this time
   */
  public record Verdict(long ticket, long retryMillis) {}

  /** The budget in an encoded {@link Command}, or null if it is another command. */
  public static @Nullable Budget in(byte[] command) {
    return command[0] == TYPE ? read(Unpooled.wrappedBuffer(command).skipBytes(1)) : null;
  }

  public void write(ByteBuf out) {
    writeRules(out.writeLong(seen).writeInt(resources).writeLong(full), owed);
    out.writeLong(owedInAll).writeLong(mostInAll).writeBoolean(queueing);
    Wire.writeList(out, new IntAVLTreeSet(reserved), ByteBuf::writeInt);
    Wire.writeString(out, notice.author);
    Wire.writeList(
        out.writeBoolean(notice.deaf).writeLong(notice.written),
        notice.verdicts,
        (to, verdict) -> Wire.writeVarLong(to.writeLong(verdict.ticket), verdict.retryMillis));
  }

  public static Budget read(ByteBuf in) {
    return new Budget(
        in.readLong(),
        in.readInt(),
        in.readLong(),
        readRules(in),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        new IntOpenHashSet(Wire.readList(in, ByteBuf::readInt)),
        new Notice(
            Wire.readString(in),
            in.readBoolean(),
            in.readLong(),
            Wire.readList(in, from -> new Verdict(from.readLong(), Wire.readVarLong(from)))));
  }

  public static void writeRules(ByteBuf out, Int2LongMap bySwitch) {
    Wire.writeList(
        out,
        new Int2LongAVLTreeMap(bySwitch).int2LongEntrySet(),
        (to, at) -> Wire.writeVarLong(to.writeInt(at.getIntKey()), at.getLongValue()));
  }

  public static Int2LongMap readRules(ByteBuf in) {
    var bySwitch = new Int2LongOpenHashMap();
    for (int left = Wire.readCount(in); left > 0; left--) {
      bySwitch.put(in.readInt(), Wire.readVarLong(in));
    }
    return bySwitch;
  }
}
