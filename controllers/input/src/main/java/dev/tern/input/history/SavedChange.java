package dev.tern.input.history;

import dev.tern.config.command.Altered;
import dev.tern.config.command.Change;
import dev.tern.config.command.SavedForm;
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
 * event feed skips most changes. {@link SavedForm} writes it. A group's changes are followed by its
 * {@link TokenAct}s.
 *
 * @param index its place in its group
 * @param idle whether it left everything as it was
 * @param placed see {@link Altered#placed}. It is null in the audit trail, and if release 0.5.0
 *     saved the change
 * @param encoded the {@code AuditTrail} stores these bytes, so their form cannot change
 */
public record SavedChange(
    int index, ChangeScope reach, boolean idle, @Nullable PlacedSteps placed, ByteBuf encoded) {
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

  static SavedChange read(ByteBuf in, long group, int index) {
    List<Integer> tenants = Wire.readList(in, Wire::readVarInt);
    List<Integer> switches = Wire.readList(in, Wire::readVarInt);
    int flags = in.readByte();
    var reach = new ChangeScope(group, tenants, switches, group, (flags & SavedForm.IDLE) == 0);
    reach = (flags & SavedForm.TAKES_AWAY) == 0 ? reach : reach.takingAway();
    PlacedSteps placed = (flags & SavedForm.PLACED) == 0 ? null : PlacedSteps.read(in);
    return new SavedChange(
        index, reach, (flags & SavedForm.IDLE) != 0, placed, in.readSlice(in.readInt()));
  }
}
