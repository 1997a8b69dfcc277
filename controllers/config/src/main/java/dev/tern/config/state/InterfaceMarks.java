package dev.tern.config.state;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.table.SmallMap;
import dev.tern.config.table.StoredTable;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.node.Digests;
import dev.tern.node.Sha256;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two ports from having interface ids with one {@link Sha256#mark}, which rules could not
 * tell apart. A search finds two such ids in minutes, but none to match an id that Tern drew. So
 * this holds only the ids that callers have chosen, from {@link FeatureLevel#MENDED} on.
 *
 * @param ids by mark, another hash of the id
 */
public record InterfaceMarks(StoredTable ids) {
  /** Throws a {@link Refusal} if a port is given an id whose mark another id has. */
  public void check(List<Draft> ports) {
    var given = new SmallMap();
    for (int i = 0; i < ports.size(); i++) {
      String id = chosen(ports.get(i));
      if (id != null) {
        long mark = Sha256.mark(id);
        long other = ids.get(mark);
        if ((other != 0 && other != hash(id)) || given.containsKey(mark)) {
          throw ports
              .get(i)
              .blame(
                  new Refusal(
                          Problem.Code.CONFLICT,
                          "switches could not tell it from another port's id; choose another")
                      .in(PortSchema.IFACE_ID));
        }
        given.put(mark, 0);
      }
    }
  }

  public void commit(List<Draft> ports) {
    for (int i = 0; !ids.isEmpty() && i < ports.size(); i++) {
      String had = idOf(ports.get(i).before);
      if (had != null && !had.equals(idOf(ports.get(i).after))) {
        ids.set(Sha256.mark(had), 0);
      }
    }
    for (int i = 0; i < ports.size(); i++) {
      String id = chosen(ports.get(i));
      if (id != null) {
        ids.set(Sha256.mark(id), hash(id));
      }
    }
  }

  /** The id that the change has given the port in place of its own, if any. */
  private static @Nullable String chosen(Draft port) {
    String given = port.live ? port.fields().get(PortSchema.IFACE_ID) : null;
    return Objects.equals(given, idOf(port.before)) ? null : given;
  }

  private static @Nullable String idOf(@Nullable Resource resource) {
    return resource instanceof Port port ? port.ifaceId() : null;
  }

  private static long hash(String id) {
    return Digests.HASH.hashCharsToLong(id) | 1;
  }

  InterfaceMarks copy() {
    return new InterfaceMarks(ids.copy());
  }
}
