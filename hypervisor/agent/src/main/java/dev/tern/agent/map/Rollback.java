package dev.tern.agent.map;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The thread that notices when a restarted switch gets back older rules than it had, as from {@code
 * ovs-ctl restart}. Those may allow what has been revoked, so no interface is mapped meanwhile.
 */
public final class Rollback implements Runnable {
  private static final String TOPIC = "rollback";
  private static final Duration REDIAL = Duration.ofMillis(20);
  private static final long IDLE_MILLIS = 60_000;

  /** Between two readings. It is less than {@code ovs-ctl} takes from saving to stopping. */
  private static final Duration REST = Duration.ofMillis(100);

  /** After a restart, since the switch forwards again a few milliseconds after it has its rules. */
  private static final Duration SHORT_REST = Duration.ofMillis(1);

  private final LocalSwitch ovs;
  private final Complaints complaints;
  private @Nullable Match newest;
  private boolean caughtUp;
  private volatile boolean behind;

  public Rollback(LocalSwitch ovs, Complaints complaints) {
    this.ovs = ovs;
    this.complaints = complaints;
  }

  /** Any thread may ask. The complaints change whenever this has. */
  public boolean behind() {
    return behind;
  }

  @Override
  public void run() {
    while (true) {
      caughtUp = false;
      try (SwitchLink link = ovs.openFlow()) {
        follow(link);
      } catch (IOException _) {
        Pause.sleep(REDIAL);
      }
    }
  }

  private void follow(SwitchLink link) throws IOException {
    var table = new TableWatch(link.out(), InterfaceMap.VERSION, (rules, _) -> tableHas(rules));
    while (true) {
      for (Reply reply = link.receive(IDLE_MILLIS); reply != null; reply = link.receive(0)) {
        table.handle(reply, 0);
      }
      if (table.busy()) {
        Pause.sleep(caughtUp ? REST : SHORT_REST);
        table.tick();
      }
    }
  }

  private void tableHas(List<EncodedRule> rules) {
    Match version =
        rules.size() == 1 ? rules.getFirst().decode().map(Rule::match).orElse(null) : null;
    if (version != null) {
      behind = !caughtUp && newest != null && undoes(version, newest);
      if (!behind) {
        caughtUp = true;
        newest = version;
      }
      complaints.set(
          TOPIC,
          behind ? "it has restarted with older rules, so its guests wait for new ones" : null);
    }
  }

  /** Whether it is of the same cluster and an earlier group, with other rules. */
  private static boolean undoes(Match version, Match other) {
    return version.value(MatchField.XREG1) == other.value(MatchField.XREG1)
        && version.value(MatchField.METADATA) < other.value(MatchField.METADATA)
        && version.value(MatchField.XREG0) != other.value(MatchField.XREG0);
  }
}
