package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.Stay;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A switch that is late or in trouble, as one chassis replica sees it.
 *
 * @param lacks in order of their ends; empty if the switch is in trouble but has confirmed every
 *     update
 * @param foreignCluster the id of the other cluster whose rules it holds, or 0
 * @param deleted whether it is a deleted switch that has yet to be emptied
 * @param driven whether the reporter is the replica that writes to it
 * @param spoiled the tenants that it carries or has gone back to, if its table is known to be
 *     wrong. Their changes are not installed, whatever it once confirmed
 * @param addressedAt a replica that lacks this group does not know where the switch is
 * @param arrivals if its table is known to be wrong, the tenants that have only just come to it
 */
public record LaggingSwitch(
    int key,
    String name,
    String reason,
    List<UnconfirmedRange> lacks,
    long foreignCluster,
    boolean deleted,
    boolean driven,
    List<Integer> spoiled,
    Condition condition,
    Contact contact,
    long datapathId,
    long addressedAt,
    List<Arrival> arrivals) {
  /** Every release gives this reason for a switch that it is not to take back. */
  public static final String NEWER_RULES = "holds the rules of a newer release";

  public static final String OLDER_RULES = "holds the rules of an older release; being taken over";
  public static final String WITHDRAWN_RULES =
      "holds rules that were rolled back; being taken over";

  /** Starts the reason of a switch that does not take the reporter's rules. */
  public static final String REFUSED = "refused a bundle: ";

  /** Starts the reason of a switch that is deleted. */
  public static final String DELETED = "deleted, but ";

  /** Whether the reporter can reach the switch. */
  public enum Contact {
    /** The switch answers it. */
    REACHED,
    /** It is dialing. */
    UNSURE,
    /** A dial has failed, or the switch has been silent for longer than any work explains. */
    LOST,
    /** It hears its twin, which has lost the switch too. */
    LOST_BY_BOTH,
    /** An answer is late but may still come. */
    LATE,
    /** It has lost the switch, but its twin has not. */
    BY_TWIN;

    /** Whether some replica has a connection whose time has not run out. */
    public boolean open() {
      return this == REACHED || this == LATE || this == BY_TWIN;
    }

    public boolean lost() {
      return this == LOST || this == LOST_BY_BOTH;
    }
  }

  private static final List<Contact> CONTACTS = List.of(Contact.values());

  /** What is known of the table as it is now. */
  public enum Condition {
    /** It is right, but for what the switch lacks. */
    SOUND,
    /** It is wrong or unchecked, but the switch takes updates. */
    MENDING,
    /** It is wrong, or the replica cannot see it, and updates may not get there. */
    DOUBTFUL,
    /** The switch is deleted, and another datapath has its address. It holds up no change. */
    GONE
  }

  /** What an entry says of the switch's ports. */
  public enum Sight {
    /** Nothing against them. */
    CLEAR,
    /** The replica cannot see the switch, or cannot write to it. */
    LOST,
    /** The replica drives it, and knows its table to be empty or wrong. */
    WRONG;

    static Sight of(@Nullable LaggingSwitch entry) {
      if (entry == null) {
        return CLEAR;
      }
      return entry.driven && !entry.spoiled.isEmpty()
          ? WRONG
          : entry.condition == Condition.DOUBTFUL ? LOST : CLEAR;
    }
  }

  public LaggingSwitch {
    lacks = lacks.stream().sorted(Comparator.comparingLong(UnconfirmedRange::through)).toList();
  }

  /** With no arrivals. */
  public LaggingSwitch(
      int key,
      String name,
      String reason,
      List<UnconfirmedRange> lacks,
      long foreignCluster,
      boolean deleted,
      boolean driven,
      List<Integer> spoiled,
      Condition condition,
      Contact contact,
      long datapathId,
      long addressedAt) {
    this(
        key,
        name,
        reason,
        lacks,
        foreignCluster,
        deleted,
        driven,
        spoiled,
        condition,
        contact,
        datapathId,
        addressedAt,
        List.of());
  }

  /** Of a switch that answers, with no datapath id. */
  public LaggingSwitch(
      int key,
      String name,
      String reason,
      List<UnconfirmedRange> lacks,
      long foreignCluster,
      boolean deleted,
      boolean driven,
      List<Integer> spoiled,
      Condition condition) {
    this(
        key,
        name,
        reason,
        lacks,
        foreignCluster,
        deleted,
        driven,
        spoiled,
        condition,
        Contact.REACHED,
        0,
        0);
  }

  /** Whether the reporter has found another release's rules on the switch. */
  public static boolean ofAnotherRelease(@Nullable LaggingSwitch entry) {
    return entry != null
        && (entry.reason.endsWith(OLDER_RULES)
            || entry.reason.endsWith(NEWER_RULES)
            || entry.reason.endsWith(WITHDRAWN_RULES));
  }

  public boolean gone() {
    return condition == Condition.GONE;
  }

  /** The first group that the switch may lack, or {@link Long#MAX_VALUE} if it lacks none. */
  public long firstLacking() {
    long first = Long.MAX_VALUE;
    for (UnconfirmedRange lack : lacks) {
      first = Math.min(first, lack.from());
    }
    return first;
  }

  /** The last group of which the reporter cannot tell whose changes the switch lacks, or 0. */
  long blindThrough() {
    return lacks.stream()
        .filter(lack -> lack.tenant() == UnconfirmedRange.ANY_TENANT)
        .mapToLong(UnconfirmedRange::through)
        .max()
        .orElse(0);
  }

  /** The group that the reporter loaded, if it has seen nothing confirmed since. */
  public long confirmedNothingAfter() {
    return lacks.stream()
            .anyMatch(lack -> lack.tenant() == UnconfirmedRange.ANY_TENANT && lack.from() == 0)
        ? blindThrough()
        : UnconfirmedRange.OPEN;
  }

  /** Whether a wrong table bears on the change: not if the tenant had left, or had yet to come. */
  public boolean spoils(int tenant, AwaitedChange change) {
    List<UnconfirmedRange> stays = lacks.stream().filter(lack -> lack.tenant() == tenant).toList();
    if (cameAfter(tenant, change.group())
        && lacks.stream()
            .filter(lack -> lack.tenant() == tenant || lack.tenant() == UnconfirmedRange.ANY_TENANT)
            .noneMatch(lack -> cameAfter(tenant, lack.from()))) {
      return false;
    }
    if (stays.isEmpty() || change.reachesBackTo(stays.getFirst().through())) {
      return true;
    }
    boolean cameBackLater = stays.getLast().from() > change.group();
    return (!cameBackLater && spoiled.contains(tenant))
        || stays.stream().anyMatch(lack -> lack.covers(tenant, change));
  }

  /**
   * Adds the stays of those tenants that had left when the reporter loaded, so that it cannot name
   * them, as long as the switch has not confirmed that far.
   */
  public LaggingSwitch recalling(List<Stay> stays) {
    long loaded = blindThrough();
    if (loaded == 0 || stays.isEmpty()) {
      return this;
    }
    IntSet named = new IntOpenHashSet(spoiled);
    lacks.forEach(lack -> named.add(lack.tenant()));
    List<UnconfirmedRange> all = new ArrayList<>(lacks);
    for (Stay stay : stays) {
      if (!named.contains(stay.tenant())) {
        long from = stay.from() == UnconfirmedRange.OPEN ? loaded : stay.from();
        all.add(new UnconfirmedRange(stay.tenant(), from, Math.min(stay.through(), loaded)));
      }
    }
    return new LaggingSwitch(
        key,
        name,
        reason,
        all,
        foreignCluster,
        deleted,
        driven,
        spoiled,
        condition,
        contact,
        datapathId,
        addressedAt,
        arrivals);
  }

  private boolean cameAfter(int tenant, long group) {
    return arrivals.stream().anyMatch(came -> came.tenant() == tenant && came.group() > group);
  }

  /** Whether it is working on what it lacks, so that more work would queue behind that. */
  public boolean busy() {
    return condition == Condition.SOUND || condition == Condition.MENDING;
  }

  /** Whether the switch has yet to confirm its part of the change. */
  public boolean holdsUp(AwaitedChange change, Departures departures) {
    if (gone()) {
      return false;
    }
    // A switch that is long away has hundreds of lacks that have ended, which a new change skips.
    for (int i = lacks.size() - 1; i >= 0 && change.reachesBackTo(lacks.get(i).through()); i--) {
      UnconfirmedRange lack = lacks.get(i);
      for (int tenant : change.tenants()) {
        if (lack.covers(tenant, change)
            && (lack.tenant() == tenant || mayHaveCarried(tenant, lack.through(), departures))) {
          return true;
        }
      }
    }
    return writtenBy(change) && firstLacking() <= change.group();
  }

  private boolean mayHaveCarried(int tenant, long through, Departures departures) {
    for (UnconfirmedRange lack : lacks) {
      if (lack.tenant() == tenant) {
        return true;
      }
    }
    return tenant == AwaitedChange.SYSTEM_TENANT || departures.mayHaveLeft(tenant, key, through);
  }

  /** Whether the reporter knows that nothing is wrong with the table, or that none is left. */
  public boolean clearsTable() {
    return gone() || (driven && spoiled.isEmpty() && condition == Condition.SOUND);
  }

  private boolean writtenBy(AwaitedChange change) {
    return Arrays.stream(change.switches()).anyMatch(written -> written == key);
  }

  /** For a frame of its own. */
  void write(ByteBuf out) {
    writeStored(out);
    Wire.writeVarLong(out, addressedAt);
    Wire.writeList(
        out,
        arrivals,
        (to, came) -> {
          Wire.writeVarLong(to, came.tenant());
          Wire.writeVarLong(to, came.group());
        });
  }

  /** For a file, in which entries have no length. So this layout cannot grow. */
  void writeStored(ByteBuf out) {
    Wire.writeVarLong(out, key);
    Wire.writeString(out, name);
    Wire.writeString(out, reason);
    Wire.writeVarLong(out, lacks.size());
    for (UnconfirmedRange lack : lacks) {
      Wire.writeVarLong(out, lack.tenant());
      Wire.writeVarLong(out, lack.from());
      Wire.writeVarLong(out, lack.through());
    }
    out.writeLong(foreignCluster).writeBoolean(deleted).writeBoolean(driven);
    Wire.writeList(out, spoiled, (to, tenant) -> Wire.writeVarLong(to, tenant));
    boolean mending = condition == Condition.MENDING;
    out.writeBoolean(mending || condition == Condition.DOUBTFUL).writeBoolean(gone());
    out.writeBoolean(mending).writeByte(CONTACTS.indexOf(contact)).writeLong(datapathId);
  }

  /** Release 0.7.0 ends before the arrivals. */
  static LaggingSwitch read(ByteBuf in) {
    return read(in, true);
  }

  static LaggingSwitch readStored(ByteBuf in) {
    return read(in, false);
  }

  private static LaggingSwitch read(ByteBuf in, boolean framed) {
    return new LaggingSwitch(
        Wire.readVarInt(in),
        Wire.readString(in),
        Wire.readString(in),
        Wire.readList(
            in,
            i ->
                new UnconfirmedRange(Wire.readVarInt(i), Wire.readVarLong(i), Wire.readVarLong(i))),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean(),
        Wire.readList(in, Wire::readVarInt),
        readCondition(in),
        readContact(in),
        in.readLong(),
        framed ? Wire.readVarLong(in) : 0,
        framed && in.isReadable()
            ? Wire.readList(in, i -> new Arrival(Wire.readVarInt(i), Wire.readVarLong(i)))
            : List.of());
  }

  private static Contact readContact(ByteBuf in) {
    int index = in.readUnsignedByte();
    return index < CONTACTS.size() ? CONTACTS.get(index) : Contact.UNSURE;
  }

  private static Condition readCondition(ByteBuf in) {
    boolean doubtful = in.readBoolean();
    boolean gone = in.readBoolean();
    if (in.readBoolean()) {
      return Condition.MENDING;
    }
    return gone ? Condition.GONE : doubtful ? Condition.DOUBTFUL : Condition.SOUND;
  }
}
