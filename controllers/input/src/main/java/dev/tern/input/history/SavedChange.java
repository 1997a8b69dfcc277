package dev.tern.input.history;

import dev.tern.config.command.Altered;
import dev.tern.config.command.Change;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.command.TokenAct;
import dev.tern.config.schema.Access;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One change in the history of groups. Its operations are decoded only on demand, since a tenant's
 * event feed skips most changes. A group's changes are followed by its {@link TokenAct}s.
 *
 * @param index its place in its group
 * @param idle whether it left everything as it was
 * @param placed see {@link Altered#placed}. It is null in the audit trail, and if release 0.5.0
 *     saved the change
 * @param encoded the {@code AuditTrail} stores these bytes, so their form cannot change
 */
public record SavedChange(
    int index, ChangeScope reach, boolean idle, @Nullable PlacedSteps placed, ByteBuf encoded) {
  private static final int IDLE = 1;
  private static final int PLACED = 2;
  private static final int TAKES_AWAY = 4;

  public Change change() {
    return Change.decode(encoded.duplicate().skipBytes(Integer.BYTES));
  }

  /** When the leader saved it, and who sent it. */
  public record Origin(long timeMillis, Access.Role role, String who) {
    public void writeTo(JsonGenerator json, Access reader) {
      json.writeStringProperty("time", Instant.ofEpochMilli(timeMillis).toString());
      json.writeStringProperty(
          "caller", reader.isOperator() || role == Access.Role.TENANT ? who : role.toString());
    }
  }

  public Origin origin() {
    ByteBuf in = encoded.duplicate();
    var _ = Altered.read(in.skipBytes(in.readInt()));
    long timeMillis = Wire.readVarLong(in);
    Access caller = Access.read(in);
    return new Origin(timeMillis, caller.role(), caller.who());
  }

  public Altered altered() {
    ByteBuf in = encoded.duplicate();
    return Altered.read(in.skipBytes(in.readInt()));
  }

  /** What it records, if it is no change. */
  public @Nullable TokenAct tokenAct() {
    ByteBuf in = encoded.duplicate();
    var _ = Altered.read(in.skipBytes(in.readInt()));
    Wire.readVarLong(in);
    Access caller = Access.read(in);
    return in.isReadable() ? TokenAct.read(caller, in) : null;
  }

  /** Writes an idle change with no operations, which is all that an older release sees of it. */
  static void write(ByteBuf out, TokenAct act, long timeMillis) {
    Wire.writeVarLong(out, 0);
    Wire.writeVarLong(out, 0);
    byte[] change = Wire.toBytes(to -> Change.encode(to, new Change(List.of(), null)));
    byte[] encoded =
        Wire.toBytes(
            to -> {
              new Altered(0, List.of(), List.of())
                  .write(to.writeInt(change.length).writeBytes(change));
              Wire.writeVarLong(to, timeMillis);
              act.caller().write(to);
              act.write(to);
            });
    out.writeBoolean(true).writeInt(encoded.length).writeBytes(encoded);
  }

  static void write(ByteBuf out, Group group, int index, long timeMillis) {
    Result.Accepted answer = group.answers().get(index);
    Altered altered = group.altered().get(index);
    byte[] change = group.encodedChanges().get(index);
    Wire.writeNumbers(out, answer.tenants());
    Wire.writeNumbers(out, answer.switches());
    int flags = PLACED | (group.takingAway().get(index) ? TAKES_AWAY : 0);
    out.writeByte(flags | (altered.isNothing(group.changes().get(index).ops().size()) ? IDLE : 0));
    PlacedSteps.write(out, altered.placed());
    out.writeInt(0);
    int start = out.writerIndex();
    altered.write(out.writeInt(change.length).writeBytes(change));
    Wire.writeVarLong(out, timeMillis);
    group.callers().get(index).write(out);
    out.setInt(start - Integer.BYTES, out.writerIndex() - start);
  }

  static SavedChange read(ByteBuf in, long group, int index) {
    List<Integer> tenants = Wire.readList(in, Wire::readVarInt);
    List<Integer> switches = Wire.readList(in, Wire::readVarInt);
    int flags = in.readByte();
    var reach = new ChangeScope(group, tenants, switches, group, (flags & IDLE) == 0);
    reach = (flags & TAKES_AWAY) == 0 ? reach : reach.takingAway();
    PlacedSteps placed = (flags & PLACED) == 0 ? null : PlacedSteps.read(in);
    return new SavedChange(index, reach, (flags & IDLE) != 0, placed, in.readSlice(in.readInt()));
  }
}
