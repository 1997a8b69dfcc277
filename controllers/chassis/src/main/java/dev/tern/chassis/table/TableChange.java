package dev.tern.chassis.table;

import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.UniversalRule;
import org.jspecify.annotations.Nullable;

/** One thing that a group does to one switch. */
sealed interface TableChange permits Update, TableChange.Registration {
  int tenant();

  /** The switch's new record, or none if it is dropped. */
  record Registration(@Nullable SwitchPut record) implements TableChange {
    @Override
    public int tenant() {
      return UniversalRule.SYSTEM_TENANT;
    }
  }
}
