package dev.tern.input.waits;

import dev.tern.config.command.Group;
import dev.tern.confirm.Installs;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.SavedChange;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.List;

/** Tells {@link Installs} of each group: its place in the history, and what its changes need. */
public record GroupNews(Installs installs, GroupHistory history) {
  public void applied(Group group) {
    long number = group.position().group();
    installs.applied(number, group.position().chain());
    for (int i : group.revoking()) {
      installs.revoking(number, group.answers().get(i).tenants());
      if (group.changes().get(i).ops().stream()
          .anyMatch(op -> op.target().kind() == Kind.EXTERNAL_NETWORK)) {
        installs.revoking(number, List.of(Resource.SYSTEM_TENANT));
      }
    }
    for (int i = 0; i < group.answers().size(); i++) {
      if (group.altered().get(i).isNothing(group.changes().get(i).ops().size())) {
        installs.unchanged(number, group.answers().get(i).tenants());
      }
    }
  }

  /** After a snapshot, which stands for groups that were never applied here. */
  public void skipped() {
    installs.skippedTo(history.newest(), history.oldest());
    for (GroupHistory.Entry entry : history.after(0)) {
      entry.changes().stream()
          .filter(SavedChange::idle)
          .forEach(change -> installs.unchanged(entry.group(), change.reach().tenants()));
    }
  }
}
