package dev.tern.agent.services;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.universal.CheckResults;
import dev.tern.universal.MemberCheck;
import dev.tern.universal.ServedPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Runs the checks that the switch's rules name, and keeps their results in the switch. Its thread
 * must be in the namespace of the {@link ServiceDevice}.
 */
final class HealthChecker {
  private static final Duration STEP = Duration.ofSeconds(1).dividedBy(MemberProbes.STEPS);
  private static final int STEPS_OF_A_TURN = MemberProbes.STEPS / 10;
  private static final int IDLE_MILLIS = 1000;
  private static final int XID = 1;

  private final LocalSwitch ovs;
  private List<EncodedRule> written = List.of();
  private volatile int leftOut;

  HealthChecker(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  /** Empty if there is none. */
  String trouble() {
    return leftOut == 0
        ? ""
        : "it has more than " + CheckResults.MOST + " health checks, and runs no others";
  }

  /** Returns once the switch is lost. What was found until then is forgotten. */
  void serve() {
    try (SwitchLink link = ovs.openFlow();
        var probes = new MemberProbes()) {
      var checks =
          new TableWatch(
              link.out(),
              ServedPort.TABLE,
              (rules, _) ->
                  leftOut =
                      probes.replace(
                          rules.stream().flatMap(rule -> MemberCheck.in(rule).stream()).toList()));
      var results =
          new TableWatch(
              link.out(),
              CheckResults.TABLE,
              (rules, _) -> written = rules.stream().filter(CheckResults::areIn).toList());
      while (true) {
        for (Reply reply = link.receive(probes.isEmpty() ? IDLE_MILLIS : 0);
            reply != null;
            reply = link.receive(1)) {
          checks.handle(reply, 0);
          results.handle(reply, 0);
        }
        checks.tick();
        results.tick();
        link.flush();
        for (int step = 0; step < STEPS_OF_A_TURN; step++) {
          probes.step(STEP);
        }
        write(probes.results(), link);
      }
    } catch (IOException _) {
      Pause.sleep(STEP.multipliedBy(STEPS_OF_A_TURN));
    }
  }

  private void write(int[] results, SwitchLink link) {
    EncodedRule rule = CheckResults.rule(results);
    if (results.length == 0) {
      written.forEach(old -> Messages.flowMod(link.out(), XID, FlowCommand.DELETE_STRICT, old));
      written = List.of();
    } else if (!written.contains(rule)) {
      Messages.flowMod(link.out(), XID, FlowCommand.ADD, rule);
      written = List.of(rule);
    }
  }
}
