package dev.tern.config.command;

import dev.tern.config.field.Problem;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command of the log beside its bytes, so that nothing in it has to be encoded again. The methods
 * that speak of a change are for a {@link Command.Submit} only.
 */
public final class Logged {
  /** Never a command that wraps a submit: it is the submit inside. */
  public final Command command;

  public final @Nullable Precondition precondition;
  public final @Nullable Reverting reverting;

  /** What the change is to be refused with, untried. */
  public final @Nullable Problem refusal;

  /** That of a {@link Command.Resubmit}, or 0. */
  public final long ticket;

  /** The clock of its {@link Command.Dated}, or the end of time. */
  public final long cameAt;

  /** Null unless it came in a {@link Command.Sparing}. */
  public final @Nullable Spared spared;

  /** What there is for its answer. */
  public AnswerSpace room = AnswerSpace.ENOUGH;

  /** They end with the change, as {@link Change#encode} writes it. */
  public final byte[] bytes;

  public final int changeFrom;

  private Answers.@Nullable Key key;
  private @Nullable Access keyed;
  private final long preconditionHash;
  private final int opsUntil;

  public Logged(byte[] bytes) {
    this.bytes = bytes;
    ByteBuf in = ArrayBuf.of(bytes);
    refusal = bytes[0] == Command.Refuse.TYPE ? AnswerCodec.readProblem(in.skipBytes(1)) : null;
    ticket = bytes[0] == Command.Resubmit.TYPE ? in.skipBytes(1).readLong() : 0;
    cameAt =
        bytes[in.readerIndex()] == Command.Dated.TYPE ? in.skipBytes(1).readLong() : Long.MAX_VALUE;
    byte type = bytes[in.readerIndex()];
    boolean blindly =
        type == Command.Sparing.BLIND_TYPE || type == Command.Sparing.BLIND_ENABLED_TYPE;
    boolean onlyEnabled =
        type == Command.Sparing.ENABLED_TYPE || type == Command.Sparing.BLIND_ENABLED_TYPE;
    boolean sparing = blindly || onlyEnabled || type == Command.Sparing.TYPE;
    spared = sparing ? new Spared(onlyEnabled, blindly) : null;
    int from = in.skipBytes(sparing ? 1 : 0).readerIndex();
    precondition =
        bytes[from] == Command.Conditional.TYPE ? Precondition.read(in.skipBytes(1)) : null;
    preconditionHash =
        precondition == null
            ? 0
            : Digests.HASH.hashBytesToLong(bytes, from, in.readerIndex() - from);
    reverting =
        bytes[from] == Reverting.TYPE || bytes[from] == Reverting.NAMING_TYPE
            ? Reverting.read(in.readByte(), in)
            : null;
    Caller caller = Command.readSubmitter(in);
    changeFrom = in.readerIndex();
    List<Operation> ops = caller == null ? List.of() : Wire.readList(in, Operation::decode);
    opsUntil = in.readerIndex();
    command =
        caller == null
            ? Command.decode(Arrays.copyOfRange(bytes, from, bytes.length))
            : new Command.Submit(caller, Change.decodeAfter(ops, in));
  }

  /** What the change is remembered by, if this is its caller; or null if it has no key. */
  public Answers.@Nullable Key key(Access caller) {
    String text = ((Command.Submit) command).change().idempotencyKey();
    if (text == null) {
      return null;
    }
    if (!caller.equals(keyed)) {
      long ops = Digests.HASH.hashBytesToLong(bytes, changeFrom, opsUntil - changeFrom);
      key =
          Answers.Key.of(
              caller, text, reverting == null ? ops ^ preconditionHash : reverting.request());
      keyed = caller;
    }
    return key;
  }
}
