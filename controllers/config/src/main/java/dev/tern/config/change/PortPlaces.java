package dev.tern.config.change;

import dev.tern.config.command.Altered;
import dev.tern.config.command.Altered.Placed;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells on which switches the ports were that a change altered, and where they are now. */
final class PortPlaces {
  private PortPlaces() {}

  /**
   * Call while the store holds the change. A port that a subnet carried has no draft.
   *
   * @param last the drafts of the last steps
   */
  static Altered addTo(
      Altered altered, List<Operation> ops, Drafts drafts, List<Draft> last, Store store) {
    List<Placed> placed = new ArrayList<>(2);
    List<Altered.Step> steps =
        altered.idle().isEmpty() && altered.others().isEmpty() ? null : altered.steps(ops);
    int count = steps == null ? ops.size() : steps.size();
    int named = count - last.size();
    for (int i = 0; i < count; i++) {
      ResourceName name = steps == null ? ops.get(i).target() : steps.get(i).target();
      if (name.kind() == Kind.PORT) {
        Draft draft = i < named ? drafts.find(name) : last.get(i - named);
        add(placed, i, draft == null ? store.find(name) : draft.after);
        add(placed, i, draft == null ? null : draft.before);
      }
    }
    return new Altered(altered.revision(), altered.idle(), altered.others(), placed);
  }

  private static void add(List<Placed> placed, int step, @Nullable Resource resource) {
    List<Port.Binding> bindings = resource instanceof Port port ? port.bindings() : List.of();
    for (int i = 0; i < bindings.size(); i++) {
      var each = new Placed(step, bindings.get(i).switchKey());
      if (placed.isEmpty() || !placed.getLast().equals(each)) {
        placed.add(each);
      }
    }
  }
}
