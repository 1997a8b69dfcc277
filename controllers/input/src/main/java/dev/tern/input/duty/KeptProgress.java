package dev.tern.input.duty;

import dev.tern.confirm.Installs;
import dev.tern.input.clock.Duties;
import dev.tern.input.history.PendingMarks;
import dev.tern.input.history.RecollectionFile;
import dev.tern.input.replica.AppliedState;
import java.util.concurrent.TimeUnit;

/** Keeps on disk what a restart must not forget of the switches' progress. */
public record KeptProgress(
    AppliedState state, Installs installs, RecollectionFile beyond, PendingMarks pending) {
  public void addTo(Duties duties) {
    duties.every(TimeUnit.MILLISECONDS.toNanos(250), this::keep);
  }

  private void keep() {
    beyond.keep();
    pending.keep(state.cluster(), installs.installedOnAll(), installs.lastApplied());
  }
}
