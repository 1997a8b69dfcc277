package dev.tern.input.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Command;
import dev.tern.confirm.log.InstalledSpan;
import dev.tern.consensus.StateMachine;
import dev.tern.input.Groups;
import dev.tern.input.admission.ApplyTimer;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.RecentGroups;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.input.trail.AuditTrail;
import dev.tern.input.trail.PastTrail;
import dev.tern.node.Endpoint;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppliedStateTest {
  @SuppressWarnings("NullAway") // What is left out has no part in applying.
  private static AppliedState started(Path dir) {
    var machine = new ConfigMachine();
    var history = new GroupHistory(1 << 20, () -> 0);
    var publisher =
        new GroupPublisher(
            new SimWorld(1).host("input").newLoop("never run"),
            new Endpoint("input", 1, false),
            Tuning.DEFAULTS,
            machine,
            Runnable::run,
            Runnable::run,
            () -> true);
    var recent = new RecentGroups(dir.resolve("recent"), history, machine::upPorts, () -> 1L << 40);
    var meter = new ApplyTimer(null, () -> false);
    var state =
        new AppliedState(
            machine,
            publisher,
            () -> true,
            history,
            recent,
            new AuditTrail(
                dir.resolve("audit"),
                history,
                machine::groupTimes,
                Tuning.DEFAULTS,
                () -> 0,
                () -> 1L << 40),
            new PastTrail(
                dir.resolve("past"),
                Tuning.DEFAULTS,
                () -> 0,
                () -> 0,
                () -> 1L << 40,
                machine::catalog),
            _ -> {},
            () -> {},
            meter,
            () -> 0,
            null,
            null);
    return state;
  }

  @Test
  void aMemberThatNobodyAskedHasTheDatesAlsoAfterARestart(@TempDir Path dir) throws IOException {
    AppliedState state = started(dir);
    state.found(1);
    state.begin(FeatureLevel.TOP);
    state.enters(10);
    state.apply(0, IntStream.range(0, 5000).mapToObj(n -> Groups.command("t" + n, "")).toList());
    long group = state.group();

    state.enters(12);
    var installed = new Command.Installed(0, List.of(new InstalledSpan(7, group, group)));
    state.apply(2000, List.of(installed.encode()));
    var change = new ChangeScope(group, List.of(7), List.of());
    assertThat(state.history().dates().of(change)).isEqualTo(12);

    var image = new ByteArrayOutputStream();
    StateMachine.Image captured = state.capture();
    captured.writeTo(image);
    for (StateMachine.Part part : captured.parts()) {
      part.content().writeTo(image);
    }
    AppliedState restarted = started(dir);
    restarted.enters(12);
    restarted.restore(new ByteArrayInputStream(image.toByteArray()));
    assertThat(restarted.history().dates().of(change)).isEqualTo(12);
  }
}
