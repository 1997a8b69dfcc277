package dev.tern.chassis.table;

import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.UniversalRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thing that a group does to one switch. */
sealed interface TableChange {
  int tenant();

  /**
   * An {@link Update} that does not yet know its place among the switch's others.
   *
   * @param moved by how much it moves the table's digest
   */
  record Rules(int tenant, long moved, List<RuleEdit> edits, int width, boolean leaves)
      implements TableChange {}

  /** The switch's new record, or none if it is dropped. */
  record Registration(@Nullable SwitchPut record) implements TableChange {
    @Override
    public int tenant() {
      return UniversalRule.SYSTEM_TENANT;
    }
  }
}
