package dev.tern.config.command;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.store.Store;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Says that a change puts a tenant back. An input controller has worked its operations out, so they
 * may set what the caller could not, and they are right only for the state that it saw.
 *
 * @param earlierKey its key in the state that is put back
 * @param request a hash of what was asked. A retry has the same, though its operations differ
 * @param stamp the {@link Store#stampOf} the tenant, as they were worked out
 * @param notRestored is kept with the answer
 */
public record Reverting(
    String tenant, int earlierKey, long request, long stamp, List<Shortfall> notRestored) {
  static final byte TYPE = 96;

  /** One with anything in {@link #notRestored}. */
  static final byte NAMING_TYPE = 97;

  public Reverting(String tenant, int earlierKey, long request, long stamp) {
    this(tenant, earlierKey, request, stamp, List.of());
  }

  public Reverting naming(List<Shortfall> shortfalls) {
    return new Reverting(tenant, earlierKey, request, stamp, shortfalls);
  }

  /** Throws a {@link Refusal} if the tenant has changed since. */
  public void check(Store store) {
    if (store.stampOf(tenant) != stamp) {
      throw new Refusal(
          Code.OVERTAKEN, "tenant " + tenant + " changed while its revert was worked out; retry");
    }
  }

  /**
   * A plan also rests on what the stamp does not cover: that an ofport is free, and that an
   * external network is as it was read. Another plan can do without either.
   */
  public static Refusal orOvertaken(Refusal refusal) {
    Problem problem = refusal.problem();
    return problem.code() == Code.REVISION
            || (problem.code() == Code.CONFLICT && PortSchema.OFPORT.name().equals(problem.field()))
        ? new Refusal(Code.OVERTAKEN, problem.detail() + "; retry")
        : refusal;
  }

  /** It begins with the command's type. */
  void write(ByteBuf out) {
    Wire.writeString(out.writeByte(notRestored.isEmpty() ? TYPE : NAMING_TYPE), tenant);
    out.writeInt(earlierKey).writeLong(request).writeLong(stamp);
    if (!notRestored.isEmpty()) {
      Wire.writeList(out, notRestored, Shortfall::write);
    }
  }

  /** Reads what follows the type. */
  static Reverting read(int type, ByteBuf in) {
    return new Reverting(
        Wire.readString(in),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        type == TYPE ? List.of() : Wire.readList(in, Shortfall::read));
  }
}
