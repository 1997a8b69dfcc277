package dev.tern.agent.map;

import static dev.tern.openflow.MatchField.IN_PORT;
import static dev.tern.openflow.MatchField.XREG7;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.universal.InterfaceMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps rules that were saved and put back from passing anything until the agent has looked at
 * them. They may allow what has been revoked, or map a number that another guest has now.
 *
 * <p>Each packet loses its input port, and gets it back only beyond an empty table. A miss there
 * leads on by a setting that the switch forgets when it restarts, and that nothing saves.
 */
final class SavedRulesLatch {
  static final int EMPTY = 248;
  static final int BEYOND = EMPTY + 1;

  private static final Slice KEPT_PORT = XREG7.slice(0, Integer.SIZE);
  private static final Slice ZERO = XREG7.slice(Integer.SIZE, Integer.SIZE);

  /** In {@link InterfaceMap#FROM}, it leaves a packet from nowhere, which no rule admits. */
  static final Action LOSE_PORT = Action.move(ZERO, IN_PORT.all());

  static final Set<EncodedRule> RULES =
      Set.of(
          Rule.of(
                  InterfaceMap.FROM,
                  1,
                  Match.ANY.with(XREG7, 0),
                  Action.move(IN_PORT.all(), KEPT_PORT),
                  LOSE_PORT,
                  Action.gotoTable(EMPTY))
              .encode(),
          Rule.of(
                  BEYOND,
                  0,
                  Match.ANY,
                  Action.move(KEPT_PORT, IN_PORT.all()),
                  Action.resubmit(InterfaceMap.FROM),
                  Action.set(XREG7, 0))
              .encode());

  /** For rules that are known to be older. A port that is plugged in by number needs no map. */
  static final EncodedRule BOLT = Rule.of(InterfaceMap.FROM, 0xffff, Match.ANY, LOSE_PORT).encode();

  private static final Logger LOG = LoggerFactory.getLogger(SavedRulesLatch.class);

  /** OpenFlow 1.2 is the last that has the setting. */
  private static final int VERSION = 3;

  /** The header: version, type, length and xid. */
  private static final long TABLE_MOD = 0x03_11_0010_00000000L;

  private static final int CONTINUE = 1;

  // A request for every table's description, and where the answer has that setting.
  private static final long STATISTICS = 0x03_12_0010_00000000L;
  private static final long OF_TABLES = 3L << 48;
  private static final int SETTING_AT = 16 + EMPTY * 128 + 100;

  private final LocalSwitch ovs;
  private boolean tried;
  private boolean open;

  /** It is good for one connection to the switch, and takes the latch to be shut. */
  SavedRulesLatch(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  boolean tried() {
    return tried;
  }

  /** None unless it is open, so a switch that refuses the setting still forwards. */
  Set<EncodedRule> rules() {
    return open ? RULES : Set.of();
  }

  /** Whether an agent has opened it since the switch started. */
  boolean foundOpen() {
    try {
      var tables = ovs.ask(VERSION, Unpooled.buffer().writeLong(STATISTICS).writeLong(OF_TABLES));
      return tables.limit() > SETTING_AT && tables.getInt(SETTING_AT) == CONTINUE;
    } catch (IOException _) {
      return false;
    }
  }

  void open() {
    if (!tried) {
      tried = true;
      ByteBuf setting = Unpooled.buffer().writeLong(TABLE_MOD);
      try {
        ovs.tell(VERSION, setting.writeInt(EMPTY << 24).writeInt(CONTINUE));
        open = true;
      } catch (IOException e) {
        LOG.warn("cannot guard against saved rules: {}", e.toString());
      }
    }
  }
}
