package dev.tern.config.command;

import dev.tern.config.field.Fields;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.View;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An answer as few bytes. A retry brings its operations again, so each resource is stored as the
 * operation that wrote it and the fields in which it differs.
 */
final class AnswerCodec {
  private static final int REFUSED = 0;
  private static final int ACCEPTED = 1;
  private static final int DONE = 2;
  private static final int GRANTED = 3;

  /** What was left out of the answer, in bytes. The rest of it follows. */
  private static final int ABRIDGED = 4;

  private static final int EFFECTIVE = 5;
  private static final int REVOKING = 6;

  /** An accepted answer follows, and then what its revert has not restored. */
  private static final int NAMING = 7;

  private AnswerCodec() {}

  /** It leaves resources out once it is past so many bytes. What it then wrote cannot be read. */
  static void write(ByteBuf out, List<Operation> ops, Result result, long mostBytes) {
    switch (result) {
      case Result.Accepted accepted when !accepted.notRestored().isEmpty() -> {
        write(out.writeByte(NAMING), ops, accepted.naming(List.of()), mostBytes);
        Wire.writeList(out, accepted.notRestored(), Shortfall::write);
      }
      case Result.Accepted accepted ->
          writeAccepted(out.writeByte(typeOf(accepted)), ops, accepted, mostBytes);
      case Result.Refused(Problem problem) -> writeProblem(out.writeByte(REFUSED), problem);
      case Result.Done _ -> out.writeByte(DONE);
      case Result.Granted(Grant grant) -> Grant.write(out.writeByte(GRANTED), grant);
      case Result.Deferred _ -> throw new IllegalArgumentException("not a lasting answer");
    }
  }

  private static int typeOf(Result.Accepted answer) {
    return answer.revokes() ? REVOKING : answer.effective() ? EFFECTIVE : ACCEPTED;
  }

  /**
   * Writes the answer without its resources, to be counted as so much longer. It returns that
   * answer.
   */
  static Result writeAbridged(ByteBuf out, Result.Accepted whole, int length) {
    var rest = whole.withoutResources();
    Wire.writeVarLong(out.writeByte(ABRIDGED), length);
    write(out, List.of(), rest, Long.MAX_VALUE);
    return rest;
  }

  /** Reads how long an abridged answer would have been. It is 0 for any other. */
  static int readLeftOut(ByteBuf in) {
    return in.getByte(in.readerIndex()) == ABRIDGED ? Wire.readVarInt(in.skipBytes(1)) : 0;
  }

  static Result read(ByteBuf in, List<Operation> ops) {
    var _ = readLeftOut(in);
    return switch (in.readByte()) {
      case REFUSED -> new Result.Refused(readProblem(in));
      case DONE -> new Result.Done();
      case GRANTED -> new Result.Granted(Grant.read(in));
      case NAMING -> ((Result.Accepted) read(in, ops)).naming(Wire.readList(in, Shortfall::read));
      case EFFECTIVE -> readAccepted(in, ops).asEffective(false);
      case REVOKING -> readAccepted(in, ops).asEffective(true);
      default -> readAccepted(in, ops);
    };
  }

  /** The group that an answer gives, or 0 if it is not that of a saved change. */
  static long groupOf(ByteBuf in) {
    var _ = readLeftOut(in);
    int type = in.readByte();
    if (type == NAMING) {
      return groupOf(in);
    }
    return type == ACCEPTED || type == EFFECTIVE || type == REVOKING ? Wire.readVarLong(in) : 0;
  }

  private static Result.Accepted readAccepted(ByteBuf in, List<Operation> ops) {
    return new Result.Accepted(
        Wire.readVarLong(in),
        Wire.readList(
            in,
            from -> {
              Operation op = ops.get(Wire.readVarInt(from));
              return new View(
                  op.target(),
                  Wire.readVarLong(from),
                  op.fields()
                      .withChanges(Fields.decode(from, Schema.of(op.target().kind()).fields)));
            }),
        Wire.readList(in, Wire::readVarInt),
        Wire.readList(in, Wire::readVarInt));
  }

  static void writeProblem(ByteBuf out, Problem problem) {
    Wire.writeString(out, problem.code().name());
    Wire.writeString(out, problem.reason());
    Wire.writeVarLong(out, problem.op() + 1L);
    Wire.writeString(out, Objects.toString(problem.subject(), ""));
    Wire.writeString(out, Objects.toString(problem.field(), ""));
  }

  static Problem readProblem(ByteBuf in) {
    return new Problem(
        Code.valueOf(Wire.readString(in)),
        Wire.readString(in),
        Wire.readVarInt(in) - 1,
        optional(in),
        optional(in));
  }

  private static void writeAccepted(
      ByteBuf out, List<Operation> ops, Result.Accepted accepted, long mostBytes) {
    // What no later operation wrote was written by the first; most changes have only that one.
    Map<ResourceName, Integer> lastWrite =
        ops.size() == 1 ? Map.of() : HashMap.newHashMap(ops.size());
    for (int i = 1; i < ops.size(); i++) {
      lastWrite.put(ops.get(i).target(), i);
    }
    Wire.writeVarLong(out, accepted.group());
    List<View> views = accepted.resources();
    Wire.writeVarLong(out, views.size());
    for (int i = 0; i < views.size() && out.readableBytes() <= mostBytes; i++) {
      View view = views.get(i);
      int index = ops.size() == 1 ? 0 : lastWrite.getOrDefault(view.id(), 0);
      Wire.writeVarLong(out, index);
      Wire.writeVarLong(out, view.revision());
      ops.get(index).fields().encodeChangesTo(view.fields(), out);
    }
    Wire.writeNumbers(out, accepted.tenants());
    Wire.writeNumbers(out, accepted.switches());
  }

  /** Reads text that is empty for null. */
  static @Nullable String optional(ByteBuf in) {
    String text = Wire.readString(in);
    return text.isEmpty() ? null : text;
  }
}
