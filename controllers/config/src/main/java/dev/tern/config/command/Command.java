package dev.tern.config.command;

import dev.tern.config.command.Caller.Token;
import dev.tern.config.field.Problem;
import dev.tern.config.schema.Access;
import dev.tern.confirm.log.InstalledSpan;
import dev.tern.confirm.log.LostRules;
import dev.tern.confirm.log.Stay;
import dev.tern.node.ArrayBuf;
import dev.tern.node.FeatureLevel;
import dev.tern.node.ProtocolException;
import dev.tern.node.Sha256;
import dev.tern.node.Wire;
import dev.tern.node.map.MapCodec;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.ShardMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the replicated log holds. The first byte gives the type, and changes with its format. A node
 * stops at a type or field that it lacks, so a command must pass {@link #require} to be proposed.
 */
public sealed interface Command {
  /** The {@link FeatureLevel} that brought this type. */
  default int level() {
    return FeatureLevel.FIRST;
  }

  /** Throws a {@code Refusal} if a member at this level might not be able to apply the command. */
  default void require(Levels levels) {
    levels.require(level());
  }

  /** Applies a change. */
  record Submit(Caller caller, Change change) implements Command {
    @Override
    public void require(Levels levels) {
      levels.require(change.ops());
    }
  }

  /** Applies a change of one operation, if its target meets a precondition. */
  record Conditional(Precondition precondition, Submit submit) implements Command {
    static final byte TYPE = 16;

    @Override
    public void require(Levels levels) {
      levels.require(FeatureLevel.IDENTITY);
      submit.require(levels);
    }
  }

  /** Applies a change that puts a tenant back. Its answer has no resources. */
  record Revert(Reverting reverting, Submit submit) implements Command {
    @Override
    public void require(Levels levels) {
      levels.require(reverting.notRestored().isEmpty() ? FeatureLevel.STEADY : FeatureLevel.STRICT);
      submit.require(levels);
    }
  }

  /**
   * Applies a change, unless it would {@code cut off} a running guest.
   *
   * @param change a {@link Submit}, a {@link Conditional} or a {@link Revert}
   * @param onlyEnabled a port that it leaves disabled is not spared
   */
  record Sparing(Command change, boolean onlyEnabled) implements Command {
    static final byte TYPE = 54;
    static final byte ENABLED_TYPE = 55;

    /**
     * Logs may hold these, which go by {@code migrating_to} alone: see {@code GuestCutoff.reason}.
     */
    static final byte BLIND_TYPE = 51;

    static final byte BLIND_ENABLED_TYPE = 53;

    @Override
    public void require(Levels levels) {
      levels.require(FeatureLevel.MENDED);
      change.require(levels);
    }
  }

  /**
   * A request with an idempotency key, and when it came. One that lay at a paused member must not
   * be taken for new once its twin's answer has expired.
   *
   * @param clock that of the kept answers, when the request came or earlier
   * @param request a {@link Submit}, a {@link Conditional}, a {@link Sparing} or an {@link
   *     OnBehalf}
   */
  record Dated(long clock, Command request) implements Command {
    static final byte TYPE = 52;

    @Override
    public void require(Levels levels) {
      levels.require(FeatureLevel.MENDED);
      request.require(levels);
    }
  }

  /**
   * Gives a change's idempotency key this answer, unless it has one. It applies nothing.
   *
   * @param change a {@link Submit} or a {@link Conditional}
   */
  record Refuse(Problem problem, Command change) implements Command {
    static final byte TYPE = 17;

    @Override
    public int level() {
      return FeatureLevel.IDENTITY;
    }
  }

  /**
   * Records that every switch but the listed ones has confirmed everything through a group, so that
   * numbers released until then may be used again.
   *
   * @param lagging switch keys, tombstones included
   * @param confirmed for some of those, an earlier group through which they have confirmed
   */
  record Settle(long group, List<Integer> lagging, Map<Integer, Long> confirmed)
      implements Command {
    /** One with anything in {@link #confirmed}. */
    static final byte TYPE = 86;

    public Settle(long group, List<Integer> lagging) {
      this(group, lagging, Map.of());
    }

    @Override
    public int level() {
      return confirmed.isEmpty() ? FeatureLevel.FIRST : FeatureLevel.SOUND;
    }

    private void write(ByteBuf out) {
      out.writeByte(confirmed.isEmpty() ? 3 : TYPE).writeLong(group);
      Wire.writeList(out, lagging, (to, key) -> Wire.writeVarLong(to, key));
      if (!confirmed.isEmpty()) {
        lagging.forEach(key -> Wire.writeVarLong(out, confirmed.getOrDefault(key, 0L)));
      }
    }

    private static Settle read(ByteBuf in) {
      var settle = new Settle(in.readLong(), Wire.readList(in, Wire::readVarInt), new HashMap<>());
      for (int i = 0; in.isReadable(); i++) {
        settle.confirmed.put(settle.lagging.get(i), Wire.readVarLong(in));
      }
      settle.confirmed.values().removeIf(group -> group == 0);
      return settle;
    }
  }

  /** Records as installed every change through a group, and those of the spans. */
  record Installed(long through, List<InstalledSpan> spans) implements Command {
    public static final byte TYPE = 85;

    @Override
    public int level() {
      return FeatureLevel.REGION;
    }
  }

  /** Replaces the {@link LostRules} of some switches. */
  record Lost(Map<Integer, List<Stay>> stays) implements Command {
    static final byte TYPE = 87;

    @Override
    public int level() {
      return FeatureLevel.STEADY;
    }
  }

  /**
   * Tells of tunnel addresses in tables that were replaced. One that a lost history's table had,
   * and that no switch has, holds outside addresses back.
   *
   * @param groups by address, as in {@link dev.tern.confirm.report.NamedTunnels}
   */
  record NameTunnels(Map<Integer, Long> groups) implements Command {
    static final byte TYPE = 88;

    @Override
    public int level() {
      return FeatureLevel.STRICT;
    }

    private static NameTunnels read(ByteBuf in) {
      Map<Integer, Long> groups = new TreeMap<>();
      for (int left = in.readInt(); left > 0; left--) {
        groups.put(in.readInt(), in.readLong());
      }
      return new NameTunnels(groups);
    }
  }

  /**
   * Drops the tombstones of that name, on an operator's word that their datapaths are gone for
   * good. The numbers that they may hold rules for can then be used again.
   */
  record Forget(String name) implements Command {
    static final byte TYPE = 20;

    @Override
    public int level() {
      return FeatureLevel.IDENTITY;
    }
  }

  /** Lets a token act as a tenant. The API takes this from operators only. */
  record IssueToken(String tenant, Token token) implements Command {}

  /**
   * Issues a token in any role, once for each request. The API takes this from operators only.
   *
   * @param name the tenant, or the name of an operator or a compute service
   * @see Grant
   */
  record GrantToken(Access.Role role, String name, Token token, long request, long salt)
      implements Command {
    static final byte TYPE = 30;

    @Override
    public int level() {
      return FeatureLevel.GUESTS;
    }
  }

  /**
   * Ends a token, given by {@link Token#id}. The API takes this from operators only.
   *
   * @param tenant empty for an operator's or a compute service's
   */
  record RevokeToken(String tenant, String id) implements Command {
    @Override
    public int level() {
      return tenant.isEmpty() ? FeatureLevel.GUESTS : FeatureLevel.FIRST;
    }
  }

  /**
   * An operator's call that is not a change. Its caller is checked when it is applied, and its
   * answer is kept under its key as a change's is.
   *
   * @param call a {@link GrantToken}, a {@link RevokeToken} or a {@link Forget}
   * @param apart see {@link #APART_TYPE}
   */
  record OnBehalf(Caller caller, @Nullable String idempotencyKey, Command call, boolean apart)
      implements Command {
    static final byte TYPE = 56;

    /** Logs may hold these, whose keys are apart from those of changes and of other calls. */
    static final byte APART_TYPE = 50;

    public OnBehalf(Caller caller, @Nullable String idempotencyKey, Command call) {
      this(caller, idempotencyKey, call, false);
    }

    @Override
    public int level() {
      return FeatureLevel.MENDED;
    }

    /** The same for every try, though each try to issue draws another token. */
    public Answers.Key key(Access access, String key) {
      if (call instanceof GrantToken grant) {
        return Answers.Key.of(access, apart ? key + "\n" : key, grant.request());
      }
      String request = HexFormat.of().formatHex(call.encode());
      return apart
          ? Answers.Key.of(access, key + "\n" + request, 0)
          : Answers.Key.of(access, key, Sha256.of(request).getLong());
    }
  }

  /** From here on, a change that would add and remove more rules than this is refused. */
  record LimitRules(long perChange) implements Command {}

  /** From here on, this member has so much room for kept answers: see {@link AnswerRooms}. */
  record LimitAnswers(String member, long bytes) implements Command {
    static final byte TYPE = 57;

    @Override
    public int level() {
      return FeatureLevel.MENDED;
    }
  }

  /**
   * Raises the {@link FeatureLevel}, from the start of the entry that holds this. Whoever proposes
   * it must know that every member can work at that level.
   */
  record RaiseLevel(int to) implements Command {
    public static final byte TYPE = 7;
  }

  /**
   * For some switches by key, all the seats whose ports are up. It feeds {@link UpPorts}.
   *
   * @param seen how many events its sender knew of. It does nothing to a switch that a later report
   *     has changed
   */
  record ReportUp(Map<Integer, IntSet> seats, long seen) implements Command {
    static final byte TYPE = 21;
    private static final long ALL = Long.MAX_VALUE;

    /** One that always takes effect, as below {@link FeatureLevel#HISTORY}. */
    public ReportUp(Map<Integer, IntSet> seats) {
      this(seats, ALL);
    }

    @Override
    public int level() {
      return seen == ALL ? FeatureLevel.IDENTITY : FeatureLevel.HISTORY;
    }
  }

  /** What input controllers of release 0.3.0 told each other. It is passed over unread. */
  record ReportUsage() implements Command {
    static final byte TYPE = 10;

    @Override
    public int level() {
      return FeatureLevel.IDENTITY;
    }
  }

  /** Replaces the map of who runs what, if this one has the next number. */
  record Remap(ShardMap map) implements Command {
    static final byte TYPE = 70;

    @Override
    public int level() {
      return FeatureLevel.REGION;
    }
  }

  /** Replaces the rollout of new rules, unless that has gone past the step which its maker saw. */
  record Roll(long seenBegan, int seenStep, Rollout next) implements Command {
    static final byte TYPE = 90;

    @Override
    public int level() {
      return FeatureLevel.STEADY;
    }
  }

  /** From here on, large changes are counted against this budget. */
  record Allow(Budget budget) implements Command {
    @Override
    public int level() {
      return FeatureLevel.GUESTS;
    }
  }

  /** What one input controller tells the others. The state machine passes over it. */
  record TellRefused(List<FirstSending> changes) implements Command {
    public static final byte TYPE = 95;

    @Override
    public int level() {
      return FeatureLevel.STEADY;
    }
  }

  /**
   * Tells the other input controllers of deferred changes that will not use their turns. The state
   * machine passes over it.
   */
  record Withdraw(List<Long> tickets) implements Command {
    public static final byte TYPE = 42;

    @Override
    public int level() {
      return FeatureLevel.STRICT;
    }
  }

  /**
   * A change that was {@link Result.Deferred deferred}, and has been given its turn.
   *
   * @param change a {@link Submit} or a {@link Conditional}
   */
  record Resubmit(long ticket, Command change) implements Command {
    static final byte TYPE = 41;

    /** The ticket of a change that a controller makes itself. It is counted, but never deferred. */
    public static final long AT_ONCE = -1;

    /** The same as {@link #encode}, for a change that is encoded already. */
    public static byte[] encode(long ticket, byte[] change) {
      return Wire.toBytes(out -> out.writeByte(TYPE).writeLong(ticket).writeBytes(change));
    }

    @Override
    public int level() {
      return FeatureLevel.GUESTS;
    }
  }

  default byte[] encode() {
    return Wire.toBytes(
        out -> {
          switch (this) {
            case Submit(Caller caller, Change change) ->
                Change.encode(writeSubmitter(out, caller), change);
            case OnBehalf(Caller caller, String key, Command call, boolean apart) -> {
              out.writeByte(apart ? OnBehalf.APART_TYPE : OnBehalf.TYPE);
              Wire.writeString(writeSubmitter(out, caller), Objects.toString(key, ""));
              out.writeBytes(call.encode());
            }
            case Conditional(Precondition precondition, Submit submit) -> {
              precondition.write(out.writeByte(Conditional.TYPE));
              out.writeBytes(submit.encode());
            }
            case Revert(Reverting reverting, Submit submit) -> {
              reverting.write(out);
              out.writeBytes(submit.encode());
            }
            case Sparing(Command change, boolean onlyEnabled) ->
                out.writeByte(onlyEnabled ? Sparing.ENABLED_TYPE : Sparing.TYPE)
                    .writeBytes(change.encode());
            case Dated(long clock, Command request) ->
                out.writeByte(Dated.TYPE).writeLong(clock).writeBytes(request.encode());
            case Refuse(Problem problem, Command change) -> {
              AnswerCodec.writeProblem(out.writeByte(Refuse.TYPE), problem);
              out.writeBytes(change.encode());
            }
            case Settle settle -> settle.write(out);
            case NameTunnels(var groups) -> {
              out.writeByte(NameTunnels.TYPE).writeInt(groups.size());
              new TreeMap<>(groups).forEach((ip, group) -> out.writeInt(ip).writeLong(group));
            }
            case Lost(var stays) -> LostRules.write(out.writeByte(Lost.TYPE), stays);
            case Installed(long through, var spans) ->
                Wire.writeList(
                    out.writeByte(Installed.TYPE).writeLong(through), spans, InstalledSpan::write);
            case IssueToken(String tenant, Token token) -> {
              Wire.writeString(out.writeByte(4), tenant);
              out.writeLong(token.high()).writeLong(token.low());
            }
            case GrantToken(var role, String name, Token token, long request, long salt) -> {
              Wire.writeString(out.writeByte(GrantToken.TYPE).writeByte(role.id()), name);
              out.writeLong(token.high()).writeLong(token.low()).writeLong(request).writeLong(salt);
            }
            case RevokeToken(String tenant, String id) -> {
              Wire.writeString(out.writeByte(5), tenant);
              Wire.writeString(out, id);
            }
            case Forget(String name) -> Wire.writeString(out.writeByte(Forget.TYPE), name);
            case LimitRules(long perChange) -> out.writeByte(6).writeLong(perChange);
            case LimitAnswers(String member, long bytes) -> {
              Wire.writeString(out.writeByte(LimitAnswers.TYPE), member);
              out.writeLong(bytes);
            }
            case Remap(ShardMap map) -> MapCodec.write(out.writeByte(Remap.TYPE), map);
            case Roll(long began, int step, Rollout next) ->
                next.write(out.writeByte(Roll.TYPE).writeLong(began).writeInt(step));
            case ReportUsage() -> out.writeByte(ReportUsage.TYPE);
            case Allow(Budget budget) -> budget.write(out.writeByte(Budget.TYPE));
            case Withdraw(var tickets) ->
                Wire.writeList(out.writeByte(Withdraw.TYPE), tickets, ByteBuf::writeLong);
            case TellRefused(var changes) ->
                Wire.writeList(out.writeByte(TellRefused.TYPE), changes, FirstSending::write);
            case Resubmit(long ticket, Command change) ->
                out.writeBytes(Resubmit.encode(ticket, change.encode()));
            case RaiseLevel(int to) -> out.writeByte(RaiseLevel.TYPE).writeInt(to);
            case ReportUp(var seats, long seen) when seen == ReportUp.ALL ->
                UpPorts.writeSeats(out.writeByte(8), seats);
            case ReportUp(var seats, long seen) -> {
              UpPorts.writeSeats(out.writeByte(ReportUp.TYPE), seats);
              out.writeLong(seen);
            }
          }
        });
  }

  private static ByteBuf writeSubmitter(ByteBuf out, Caller caller) {
    return caller instanceof Token token
        ? out.writeByte(2).writeLong(token.high()).writeLong(token.low())
        : out.writeByte(1);
  }

  /** Reads up to a submit's change, and gives its caller; or null for any other command. */
  static @Nullable Caller readSubmitter(ByteBuf in) {
    return switch (in.readByte()) {
      case 1 -> Caller.OPERATOR;
      case 2 -> new Token(in.readLong(), in.readLong());
      default -> null;
    };
  }

  static Command decode(byte[] bytes) {
    ByteBuf in = ArrayBuf.of(bytes);
    Caller caller = readSubmitter(in);
    if (caller != null) {
      return new Submit(caller, Change.decode(in));
    }
    int type = bytes[0];
    return switch (type) {
      case 3, Settle.TYPE -> Settle.read(in);
      case NameTunnels.TYPE -> NameTunnels.read(in);
      case Lost.TYPE -> new Lost(LostRules.read(in));
      case Installed.TYPE -> new Installed(in.readLong(), Wire.readList(in, InstalledSpan::read));
      case 4 -> new IssueToken(Wire.readString(in), new Token(in.readLong(), in.readLong()));
      case 5 -> new RevokeToken(Wire.readString(in), Wire.readString(in));
      case GrantToken.TYPE ->
          new GrantToken(
              Access.Role.BY_ID.read(in),
              Wire.readString(in),
              new Token(in.readLong(), in.readLong()),
              in.readLong(),
              in.readLong());
      case 6 -> new LimitRules(in.readLong());
      case LimitAnswers.TYPE -> new LimitAnswers(Wire.readString(in), in.readLong());
      case Remap.TYPE -> new Remap(MapCodec.read(in));
      case Roll.TYPE -> new Roll(in.readLong(), in.readInt(), Rollout.read(in));
      case ReportUsage.TYPE -> new ReportUsage();
      case Budget.TYPE -> new Allow(Budget.read(in));
      case Withdraw.TYPE -> new Withdraw(Wire.readList(in, ByteBuf::readLong));
      case TellRefused.TYPE -> new TellRefused(Wire.readList(in, FirstSending::read));
      case Resubmit.TYPE -> new Resubmit(in.readLong(), decode(ByteBufUtil.getBytes(in)));
      case OnBehalf.TYPE, OnBehalf.APART_TYPE ->
          new OnBehalf(
              Objects.requireNonNull(readSubmitter(in)),
              AnswerCodec.optional(in),
              decode(ByteBufUtil.getBytes(in)),
              type == OnBehalf.APART_TYPE);
      case Sparing.TYPE, Sparing.ENABLED_TYPE, Sparing.BLIND_TYPE, Sparing.BLIND_ENABLED_TYPE ->
          new Sparing(
              decode(ByteBufUtil.getBytes(in)),
              type == Sparing.ENABLED_TYPE || type == Sparing.BLIND_ENABLED_TYPE);
      case Dated.TYPE -> new Dated(in.readLong(), decode(ByteBufUtil.getBytes(in)));
      case Forget.TYPE -> new Forget(Wire.readString(in));
      case RaiseLevel.TYPE -> new RaiseLevel(in.readInt());
      case 8 -> new ReportUp(UpPorts.readSeats(in));
      case ReportUp.TYPE -> new ReportUp(UpPorts.readSeats(in), in.readLong());
      case Conditional.TYPE ->
          new Conditional(Precondition.read(in), (Submit) decode(ByteBufUtil.getBytes(in)));
      case Reverting.TYPE, Reverting.NAMING_TYPE ->
          new Revert(Reverting.read(type, in), (Submit) decode(ByteBufUtil.getBytes(in)));
      case Refuse.TYPE -> new Refuse(AnswerCodec.readProblem(in), decode(ByteBufUtil.getBytes(in)));
      default ->
          throw new ProtocolException(
              "the log holds a command of type " + type + ", which needs a newer version of Tern");
    };
  }
}
